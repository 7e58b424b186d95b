#pragma once

#include <string_view>

#include "bench/advise/deployment.h"

namespace curlew::advise {

/// Whether `text` looks like an output of `curlewctl survey`, and so is no scenario.
[[nodiscard]] bool is_survey(std::string_view text);

/// Builds a valid scenario of one site from the output of `curlewctl survey --json`. An error names
/// `file_name` and the key.
[[nodiscard]] Result<Deployment> model_survey(std::string_view text, std::string_view file_name);

}  // namespace curlew::advise
