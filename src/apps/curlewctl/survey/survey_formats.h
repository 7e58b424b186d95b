#pragma once

#include <cstdint>
#include <string>

#include "apps/curlewctl/survey/survey_report.h"

namespace curlew {

enum class SurveyTables : std::uint8_t {
  kComplete,      ///< They replace the [[server]] tables of the configuration.
  kDeclarations,  ///< They have only names and delays, for a file that the configuration includes.
};

[[nodiscard]] std::string format_survey_toml(const DaemonConfig& config, const SurveyReport& report,
                                             SurveyTables tables);

[[nodiscard]] std::string format_survey_json(const DaemonConfig& config,
                                             const SurveyReport& report);

/// Returns one table of an included file.
[[nodiscard]] std::string format_declaration_table(const std::string& server_name,
                                                   MinDelays delays);

}  // namespace curlew
