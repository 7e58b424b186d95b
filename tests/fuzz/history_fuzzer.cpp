#include "audit/audit_format.h"
#include "audit/restamper.h"
#include "common/checksum.h"
#include "common/json.h"
#include "fuzz/require_invariant.h"
#include "history/evidence_filter.h"

// The input is a history block without its checksum.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  curlew::Bytes bytes(data, data + size);
  curlew::ByteWriter(bytes).write_number(curlew::compute_crc32(bytes));
  curlew::Auditor auditor({});
  std::ignore = curlew::decode_history_blocks(bytes, [&auditor](const curlew::HistoryBlock& block) {
    auditor.add_block(block);
    curlew::EvidenceFilter([](curlew::ByteView) {}).add_block(block, {});
    curlew::SystemTimeRestamper restamper({}, curlew::UnixTime::max(), 10);
    restamper.add_block(block);
    for (const curlew::ClockSample& sample : block.clock_samples) {
      const curlew::Reading reading = restamper.convert_system_time(
          curlew::UnixTime{curlew::Duration{sample.system_time_ns + 1}});
      curlew::require_invariant(reading.get_bound_ns() <= curlew::kMaxBoundNs);
    }
  });
  std::ignore = curlew::decode_legacy_checkpoint(bytes);
  std::ignore = curlew::decode_quiet_periods(bytes);
  if (const auto report = auditor.finish_report()) {
    const double share = report->host.durations.get_share_within_tolerance();
    curlew::require_invariant(share >= 0 && share <= 1);
    std::string text;
    const auto append_text = [&text](std::string_view part) { text += part; };
    curlew::write_audit_json(*report, append_text);
    curlew::require_invariant(curlew::Json::accept(text));
    curlew::write_audit_text(*report, append_text);
    curlew::require_invariant(text.ends_with('\n'));
  }
  return 0;
}
