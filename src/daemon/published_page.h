#pragma once

#include "client/counter_source.h"
#include "client/page_writer.h"
#include "daemon/daemon_config.h"
#include "platform/mapped_file.h"

namespace curlew {

/// The mapped clock page and the counter on which it is defined.
struct PublishedPage {
  CounterSource counter;
  CounterDescription description;
  MappedFile mapping;

  [[nodiscard]] ClockPage& get_page() {
    return *reinterpret_cast<ClockPage*>(mapping.get_writable_bytes().data());
  }
};

/// Keeps the inode and contents of an existing page, which readers may have mapped. The caller
/// holds the lock of the runtime directory.
[[nodiscard]] Result<PublishedPage> open_published_page(const DaemonConfig& config);

}  // namespace curlew
