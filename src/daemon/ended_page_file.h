#pragma once

#include <filesystem>

#include "daemon/published_page.h"

namespace curlew {

/// Saves `page.ended_pages` in the runtime directory, so that a kill after the reset of the page
/// does not lose their answers. Prepends the copies that such kills have left. Call before the
/// reset.
void preserve_ended_page(const DaemonConfig& config, PublishedPage& page);

/// `path` is an EndedPage::saved_path, or empty for no effect. Call before the history gets any
/// block that follows that page.
void remove_ended_page_file(const std::filesystem::path& path);

}  // namespace curlew
