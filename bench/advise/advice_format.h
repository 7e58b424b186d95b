#pragma once

#include <string>

#include "bench/advise/advisor.h"

// Each result ends with a line feed. bench/docs/advise.md describes them.
namespace curlew::advise {

[[nodiscard]] std::string format_advice_text(const Advice& advice);
[[nodiscard]] std::string format_advice_json(const Advice& advice);

/// Returns the scenario file with the recommended changes.
[[nodiscard]] std::string format_advised_scenario(const Advice& advice);

}  // namespace curlew::advise
