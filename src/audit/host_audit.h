#pragma once

#include <filesystem>
#include <span>

#include "audit/auditor.h"

namespace curlew {

/// Audits the union of the histories in `state_directories`, which must not be empty. The blocks of
/// other machines are reported as defects. Sets any `own_evidence`, even if the period is empty.
[[nodiscard]] Result<AuditReport> audit_host(
    std::span<const std::filesystem::path> state_directories, const AuditSettings& settings,
    const ExternalEvidence& external_evidence = {}, HostEvidence* own_evidence = nullptr);

}  // namespace curlew
