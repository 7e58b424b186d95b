#pragma once

#include <bitset>
#include <string>
#include <string_view>

#include "audit/audit_report.h"

// Sentences for a reader of the audit, who need not know Curlew or its identifiers.
namespace curlew {

/// Says what the clock did in `failed`, and then why.
[[nodiscard]] std::string describe_failure(const FailedPeriod& failed);

[[nodiscard]] std::string_view describe_alarm(AlarmKind kind);

/// `verdicts` is indexed by ServerVerdict.
[[nodiscard]] std::string describe_rejections(const std::bitset<kServerVerdictCount>& verdicts);

}  // namespace curlew
