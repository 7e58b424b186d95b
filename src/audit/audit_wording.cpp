#include "audit/audit_wording.h"

#include <fmt/core.h>

#include <array>

#include "fleet/incident.h"

namespace curlew {
namespace {

constexpr auto kGradeSentences = std::to_array<std::string_view>(
    {"", "", "The bound was above the tolerance.", "The answers may be wrong.",
     "The clock gave no answer.", "There is no record."});
static_assert(kGradeSentences.size() == kGradeCount);

constexpr auto kLimitSentences = std::to_array<std::string_view>({
    "",
    "",  // FailureCause::kDistantServers describes it.
    "The host ran on its own oscillator, without enough recent replies.",
    "Too few servers answered and agreed.",
    "Long round trips, or servers that disagreed, kept the bound above 1 ms.",
    "The host was acquiring time again after its servers had contradicted its clock.",
    "The host was waiting for its earlier answers to be in the past.",
    "The servers were behind time that the host had already served.",
    "The host refused a forward jump of its servers' time.",
    "A leap second was in progress.",
    "The host refused an implausible date.",
    "The errors that the servers advertised kept the bound above 1 ms.",
});
static_assert(kLimitSentences.size() == kServiceLimitCount);

constexpr auto kAlarmSentences = std::to_array<std::string_view>({
    "The servers contradicted the host's clock.",
    "The host refused a forward jump of its servers' time.",
    "The servers were behind time that the host had already served.",
    "The machine was suspended, or its counter restarted.",
    "Too few servers answered and agreed.",
    "The calibration could not be saved.",
    "Saving the calibration stalled.",
    "A saved calibration was unusable.",
    "An operator accepted a jump of time.",
    "The host refused an implausible date.",
    "Measurements contradicted a declared network delay, which the host then ignored.",
    "Two configured servers may have been one machine, and counted once.",
});
static_assert(kAlarmSentences.size() == kAlarmKindCount);

constexpr auto kVerdictSentences = std::to_array<std::string_view>({
    "",
    "It did not answer.",
    "Its time differed slightly from the other servers'.",
    "Its time was wrong.",
    "Its time jumped.",
    "Its replies were invalid, or it reported no time.",
    "It refused requests.",
    "It was another configured server under a second name.",
});
static_assert(kVerdictSentences.size() == kServerVerdictCount);

template <std::size_t kCount>
void append_sentences(const std::bitset<kCount>& values, const auto& get_sentence,
                      std::string& text) {
  for (std::size_t index = 0; index < kCount; ++index) {
    if (values[index]) {
      text.append(text.empty() ? "" : " ").append(get_sentence(index));
    }
  }
}

}  // namespace

std::string describe_failure(const FailedPeriod& failed) {
  std::string text;
  append_sentences(
      failed.grades, [](std::size_t index) { return kGradeSentences[index]; }, text);
  // The daemon reports no limit while the bound is within 50 us, and the width of the paths is no
  // news beside another cause of a brief failure.
  const FailureCauses server_causes =
      to_causes(FailureCause::kUnavailableServer) | to_causes(FailureCause::kWrongServer);
  std::bitset<kServiceLimitCount> limits = failed.limits;
  limits.reset(static_cast<std::size_t>(ServiceLimit::kDistantQuorum));
  FailureCauses causes = failed.causes;
  if (limits.none() && failed.grades[static_cast<std::size_t>(Grade::kAboveTolerance)] &&
      (causes & ~server_causes).none()) {
    causes |= to_causes(FailureCause::kDistantServers);
  }
  append_sentences(
      causes, [](std::size_t index) { return get_description(static_cast<FailureCause>(index)); },
      text);
  append_sentences(
      limits, [](std::size_t index) { return kLimitSentences[index]; }, text);
  std::vector<std::string> numbers;
  numbers.reserve(failed.incident_indexes.size());
  for (const std::size_t index : failed.incident_indexes) {
    numbers.push_back(std::to_string(index + 1));
  }
  if (!numbers.empty()) {
    text += fmt::format(" See incident{} {}.", numbers.size() == 1 ? "" : "s",
                        format_name_list(numbers, kMaxFailedPeriodCount));
  }
  return text;
}

std::string_view describe_alarm(AlarmKind kind) {
  return kAlarmSentences.at(static_cast<std::size_t>(kind));
}

std::string describe_rejections(const std::bitset<kServerVerdictCount>& verdicts) {
  std::string text;
  append_sentences(
      verdicts, [](std::size_t index) { return kVerdictSentences[index]; }, text);
  return text;
}

}  // namespace curlew
