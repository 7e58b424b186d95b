#pragma once

#include <array>
#include <bitset>
#include <filesystem>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "history/history_block.h"

#include "audit/timeline.h"

namespace curlew {

/// The time that a host, or a fleet, spent in each grade.
class GradeDurations {
 public:
  /// 4,000 hosts overflow 64 bits of nanoseconds in 27 days.
  using Total = std::chrono::duration<__int128_t, std::nano>;

  void add_duration(Grade grade, Total duration) {
    totals_[static_cast<std::size_t>(grade)] += duration;
  }
  /// Adds `duration` of `part`.
  void add_part(const GradedPeriod& part, Total duration);
  /// Notes that later proofs make `duration` of the time with `grade` proved.
  void add_refined_duration(Grade grade, Total duration) {
    (grade == Grade::kAboveTolerance ? refined_wide_total_ : refined_carried_total_) += duration;
  }
  void add_durations(const GradeDurations& other);

  [[nodiscard]] Total get_duration(Grade grade) const {
    return totals_[static_cast<std::size_t>(grade)];
  }
  [[nodiscard]] Total get_within_tolerance() const {
    return get_duration(Grade::kProved) + get_duration(Grade::kRouteCompensated);
  }
  /// The part of the proved time that is also within the tolerance without any declaration.
  [[nodiscard]] Total get_proved_without_declarations() const { return undeclared_total_; }
  /// Returns the durations by the grades of the refined bounds.
  [[nodiscard]] GradeDurations get_refined_durations() const;
  [[nodiscard]] Total get_total() const;
  [[nodiscard]] bool is_compliant() const { return get_within_tolerance() == get_total(); }
  /// Returns 1 only if `part` is the whole total.
  [[nodiscard]] double get_share(Total part) const;
  [[nodiscard]] double get_share_within_tolerance() const {
    return get_share(get_within_tolerance());
  }

 private:
  std::array<Total, kGradeCount> totals_{};
  Total undeclared_total_{};
  Total refined_wide_total_{};
  Total refined_carried_total_{};
};

/// Returns the name of each `Enumeration` value whose bit is set.
template <typename Enumeration, std::size_t kValueCount>
[[nodiscard]] std::vector<std::string_view> list_names(const std::bitset<kValueCount>& values) {
  std::vector<std::string_view> names;
  for (std::size_t index = 0; index < kValueCount; ++index) {
    if (values[index]) {
      names.push_back(get_name(static_cast<Enumeration>(index)));
    }
  }
  return names;
}

/// One or more violations and gaps, and the time between them.
struct FailedPeriod {
  Period period;
  /// The part of `period` that was not within the tolerance.
  Duration failed_duration{};
  /// Indexed by Grade.
  std::bitset<kGradeCount> grades;
  Duration max_bound{};
  std::bitset<kServiceLimitCount> limits;
  FailureCauses causes;
  /// Into FleetReport::incidents: those of the host that overlap `period`.
  std::set<std::size_t> incident_indexes;
};

[[nodiscard]] FailedPeriod to_failed_period(const GradedPeriod& part);

inline constexpr std::size_t kMaxFailedPeriodCount = 20;

/// Joins the closest neighbors in the ascending `periods` until at most `max_count` remain.
void join_failed_periods(std::vector<FailedPeriod>& periods, std::size_t max_count);

/// The source of a server's time, as its replies name it.
struct ServerReference {
  std::uint8_t stratum = 0;
  std::uint32_t id = 0;

  auto operator<=>(const ServerReference&) const = default;
};

/// Returns the ASCII name of a stratum 1 source, and any other ID in the form of an IPv4 address.
[[nodiscard]] std::string format_reference(const ServerReference& reference);

/// A server for as long as it kept its name, address, group and declarations.
struct ServerSummary {
  std::string name;
  std::string address;
  std::string group;
  ServerDeclarations declarations;
  /// From its first to its last record.
  Period period;
  bool is_declaration_disproved = false;
  std::vector<ServerReference> references;
  Duration rejected_duration{};
  /// Of its rejections, indexed by ServerVerdict.
  std::bitset<kServerVerdictCount> verdicts;
};

/// A time in which a host found one fault with one server, or with the path to it.
struct FaultPeriod {
  Period period;
  /// Into AuditedHost::servers.
  std::size_t server_index = 0;
  PathFaultKind kind{};
  PathDirection direction{};
  Duration delay_increase{};
};

/// A host keeps about this many of its longest fault periods, and its first reboots.
inline constexpr std::size_t kMaxFaultPeriodCount = 256;

/// Served time minus system time: positive when the system clock is behind.
struct OffsetRange {
  Duration min{};
  Duration max{};
};

struct SystemClockSummary {
  std::optional<OffsetRange> offset;
  /// The largest sum of the offset's magnitude and the bound; zero without a sample.
  Duration max_error{};
  /// They omit the seconds before the first sample and after the last.
  GradeDurations durations;
};

/// The occurrences of one kind of event.
struct EventSummary {
  std::size_t count = 0;
  /// From the start of the first to the end of the last.
  Period period;

  void add_event(const Period& event_period) {
    period = ++count == 1 ? event_period : period.extend_over(event_period);
  }
};

/// The audit of one host. Its size does not depend on the number of violations.
struct AuditedHost {
  /// The first, if it has several.
  std::filesystem::path state_directory;
  std::string machine_id;
  /// The newest; empty in a version 1 history.
  std::string host_name;
  /// The newest; empty before version 7.
  std::string site;
  /// Whether another host of the fleet has the same name.
  bool is_name_shared = false;
  /// Identifies the first block in the period. Two copies of one history have the same value.
  std::string first_block_id;
  Period period;
  /// They add up to the duration of `period`.
  GradeDurations durations;
  /// By UTC day, without the gaps.
  std::map<std::chrono::sys_days, GradeDurations> recorded_days;
  /// Zero if the host never answered.
  Duration max_bound{};
  /// The answered time in which more declarations were disproved than servers may lie.
  Duration doubted_declaration_duration{};
  /// False if it was so in any block of the period. Unset in a history before version 5.
  std::optional<bool> is_freeze_detectable;
  SystemClockSummary system_clock;
  /// From the first to the last time at which more servers than may lie had only a local clock.
  std::optional<Period> untraceable_period;
  /// At most kMaxFailedPeriodCount. The host was within the tolerance at every other time.
  std::vector<FailedPeriod> failed_periods;
  /// Likewise for the refined bounds. They have only the periods, failed durations and grades.
  std::vector<FailedPeriod> refined_failed_periods;
  std::size_t violation_count = 0;
  std::vector<ServerSummary> servers;
  /// The evidence for the incidents of a fleet.
  std::vector<FaultPeriod> fault_periods;
  std::vector<Period> reboot_periods;
  std::vector<HostDeclarations> declarations;
  /// When each kind of alarm was raised.
  std::map<AlarmKind, EventSummary> alarms;
  /// Reboots, and restarts and pauses of the daemon.
  std::map<FailureCause, EventSummary> interruptions;
  /// Parts of the history that could not be read, or that belong to another machine.
  std::vector<std::string> defects;
  /// Whether unreadable records may have contradicted an answer of the period.
  bool has_damaged_end = false;

  /// `part` must start at the end of `period`.
  void add_period(const GradedPeriod& part);
  /// Adds what refinement changes in `part`. Parts come in ascending order.
  void add_refined_period(const GradedPeriod& part);
  /// `days` is a part of `period` that starts and ends at midnight or at an end of `period`.
  [[nodiscard]] GradeDurations sum_days(const Period& days) const;
  /// Returns `days` without the time outside `period`.
  [[nodiscard]] Period clip_days(const Period& days) const;
  /// Returns the host name, with the state directory if the name is empty or shared.
  [[nodiscard]] std::string get_label() const;
};

struct ServerRejection {
  Period period;
  /// Into AuditedHost::servers.
  std::size_t server_index = 0;
  ServerVerdict verdict{};
};

struct AlarmEvent {
  UnixTime time;
  AlarmKind kind{};
  bool is_active = false;
  /// The position of the message in AuditReport::alarm_messages.
  std::size_t message_offset = 0;
  std::size_t message_size = 0;
};

/// The audit of one host, with every event.
struct AuditReport {
  Duration tolerance{};
  AuditedHost host;
  SpillVector<GradedPeriod> violations;
  SpillVector<GradedPeriod> gaps;
  /// In the order in which they ended.
  SpillVector<ServerRejection> rejections;
  SpillVector<AlarmEvent> alarms;
  SpillVector<char> alarm_messages;

  [[nodiscard]] std::string get_message(const AlarmEvent& alarm) const {
    const auto text = alarm_messages.read_elements(alarm.message_offset, alarm.message_size);
    return {text.begin(), text.end()};
  }
};

}  // namespace curlew
