#pragma once

#include <filesystem>

#include "daemon/published_page.h"

namespace curlew {

/// Keeps `page.ended_page` in the runtime directory, so that a kill after the reset of the page
/// does not lose its answers. Sets it to the copy that such a kill has left. Call before the reset.
void preserve_ended_page(const DaemonConfig& config, PublishedPage& page);

/// Call before the history gets any block that follows the ended page.
void remove_ended_page_file(const std::filesystem::path& runtime_directory);

}  // namespace curlew
