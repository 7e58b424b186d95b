#pragma once

#include <memory_resource>

namespace curlew {

/// Returns a thread-safe pool in transparent huge pages, for buffers that a merge allocates and
/// frees all the time. The merge visits thousands of them in turn, and with ordinary pages 3 to 5
/// ns an event go to page faults and TLB misses. The pool keeps freed buffers for the process's
/// later merges.
[[nodiscard]] std::pmr::memory_resource* get_huge_page_pool();

}  // namespace curlew
