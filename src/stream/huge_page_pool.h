#pragma once

#include <memory>
#include <memory_resource>

namespace curlew {

/// Returns a thread-safe pool in transparent huge pages, for buffers that a merge allocates and
/// frees all the time. The merge visits thousands of them in turn, and with ordinary pages 3 to 5
/// ns an event go to page faults and TLB misses. The pool keeps freed buffers until it is
/// destroyed, and reuses one only for the same size, so it must not outlast one merge.
[[nodiscard]] std::unique_ptr<std::pmr::memory_resource> make_huge_page_pool();

}  // namespace curlew
