#include "audit/relay_evidence.h"

#include <algorithm>
#include <charconv>
#include <tuple>
#include <utility>

#include "audit/fleet_evidence.h"
#include "client/relay_state.h"
#include "estimator/bound/fault_model.h"
#include "host/counter_identification.h"
#include "host/identity/server_identity.h"
#include "ntp/relay_identity.h"

namespace curlew {
namespace {

std::optional<BootId> parse_hex_boot_id(const std::string& text) {
  BootId boot_id{};
  if (text.size() != 2 * boot_id.size()) {
    return std::nullopt;
  }
  for (std::size_t index = 0; index < boot_id.size(); ++index) {
    std::from_chars(&text[2 * index], &text[2 * index + 2], boot_id[index], 16);
  }
  return boot_id;
}

std::optional<std::uint32_t> find_relay_tag(const ServerRecord& server) {
  const auto identity = decode_relay_identity(server.stratum, server.reference_id);
  return identity ? std::optional{identity->tag} : std::nullopt;
}

/// Returns the times that are in more than `max_count` of the sets, and in `required_periods`.
PeriodSet find_common_periods(const std::map<std::string, PeriodSet>& sets, std::size_t max_count,
                              const PeriodSet& required_periods) {
  std::map<UnixTime, std::ptrdiff_t> count_changes;
  const auto add_changes = [&](const PeriodSet& set, std::ptrdiff_t weight) {
    set.visit_periods([&](const Period& period) {
      count_changes[period.begin] += weight;
      count_changes[period.end] -= weight;
    });
  };
  add_changes(required_periods, 0);
  for (const auto& entry : sets) {
    add_changes(entry.second, 1);
  }
  PeriodSet common;
  std::ptrdiff_t count = 0;
  UnixTime begin;
  for (const auto& [time, change] : count_changes) {
    if (std::cmp_greater(count, max_count) && required_periods.contains(begin)) {
      common.add_period({begin, time});
    }
    count += change;
    begin = time;
  }
  return common;
}

}  // namespace

void RelayTracker::add_own_tags(const CounterIdentity& identity) {
  using enum CounterKind;
  const std::optional<BootId> boot_id = parse_hex_boot_id(identity.boot_id);
  // Two kinds have the same name.
  for (const CounterKind kind : {kTsc, kMonotonicRaw, kExternal, kNamespacedMonotonicRaw}) {
    if (boot_id && get_name(kind) == identity.source_name) {
      own_tags_.insert(get_relay_tag(compute_counter_key(kind, *boot_id)));
    }
  }
}

void RelayTracker::add_block(const HistoryBlock& block, const Period& period) {
  if (std::ranges::any_of(block.spans, [](const ServedSpan& span) {
        return load_relay_state(span.segment).has_value();
      })) {
    add_own_tags(block.counter_identity);
  }
  if (!block.declarations || std::ranges::none_of(block.servers, [](const ServerRecord& server) {
        return find_relay_tag(server).has_value();
      })) {
    return;
  }
  const auto get_key = [](const SourceUse& use) {
    return std::tie(use.vote, use.address, use.relay_tag, use.is_falseticker,
                    use.trusted_round_trip, use.liar_count);
  };
  use_indexes_.resize(block.servers.size(), SIZE_MAX);
  for (std::size_t index = 0; index < block.servers.size(); ++index) {
    const ServerRecord& server = block.servers[index];
    SourceUse use{.vote = server.group.empty() ? "server " + server.name : "group " + server.group,
                  .address = server.address,
                  .relay_tag = find_relay_tag(server),
                  .is_falseticker = has_wrong_verdict(block, index),
                  .trusted_round_trip = server.is_declaration_disproved
                                            ? Duration{}
                                            : get_declared_round_trip(server),
                  .liar_count = block.declarations->tolerated_liar_count,
                  .period = period};
    SourceUse* const last =
        use_indexes_[index] < uses_.size() ? &uses_[use_indexes_[index]] : nullptr;
    if (last != nullptr && get_key(*last) == get_key(use) &&
        period.begin <= last->period.end + kLiarWindow && period.end >= last->period.begin) {
      last->period = last->period.extend_over(period);
      continue;
    }
    // A block names only the last tag, and the previous one may have lasted into it.
    if (last != nullptr && last->relay_tag != use.relay_tag &&
        period.begin <= last->period.end + kLiarWindow) {
      last->period.end = std::max(last->period.end, period.end);
    }
    use_indexes_[index] = uses_.size();
    uses_.push_back(std::move(use));
  }
}

void RelayEvidence::add_relay(const HostEvidence& relay) {
  for (const std::uint32_t tag : relay.relay_tags) {
    for (const auto& entry : relay.contradicted_periods) {
      entry.second.visit_periods([&](const Period& period) {
        contradictions_by_tag_[tag][entry.first].add_period(period);
      });
    }
  }
  for (const ServerStep& step : relay.steps) {
    for (const std::string& address : step.servers.addresses) {
      // Each host has a hardware clock of its own at such a path.
      if (!is_device_address(address)) {
        steps_by_address_[address].add_period(step.doubted_period);
      }
    }
  }
}

PeriodSet RelayEvidence::find_excess_faults(std::span<const SourceUse> uses,
                                            bool includes_declarations) const {
  std::map<std::string, PeriodSet> faults_by_vote;
  // By the host's f at the time.
  std::map<std::uint32_t, PeriodSet> relay_faults;
  for (const SourceUse& use : uses) {
    const auto add_fault = [&use](const Period& fault, PeriodSet& faults) {
      if (const Period part = fault.intersect_with(use.period); !part.is_empty()) {
        faults.add_period({part.begin, part.end + kLiarWindow});
      }
    };
    PeriodSet& vote_faults = faults_by_vote[use.vote];
    if (use.is_falseticker || (includes_declarations && use.has_false_declaration)) {
      add_fault(use.period, vote_faults);
    }
    if (const auto steps = steps_by_address_.find(use.address); steps != steps_by_address_.end()) {
      steps->second.visit_periods([&](const Period& period) { add_fault(period, vote_faults); });
    }
    if (!use.relay_tag || !contradictions_by_tag_.contains(*use.relay_tag)) {
      continue;
    }
    for (const auto& [cause, periods] : contradictions_by_tag_.at(*use.relay_tag)) {
      if (includes_declarations || cause != FailureCause::kFalseDeclarations) {
        periods.visit_periods([&](const Period& period) {
          add_fault(period, vote_faults);
          add_fault(period, relay_faults[use.liar_count]);
        });
      }
    }
  }
  PeriodSet excess;
  for (const auto& [liar_count, periods] : relay_faults) {
    find_common_periods(faults_by_vote, liar_count, periods)
        .visit_periods([&](const Period& period) { excess.add_period(period); });
  }
  return excess;
}

PeriodsByCause RelayEvidence::find_doubted_periods(std::span<const SourceUse> uses) const {
  const PeriodSet all_periods = find_excess_faults(uses, true);
  if (all_periods.is_empty()) {
    return {};
  }
  PeriodsByCause doubted{{FailureCause::kFaultyRelay, find_excess_faults(uses, false)}};
  const PeriodSet& faulty = doubted.at(FailureCause::kFaultyRelay);
  all_periods.visit_periods([&](Period remainder) {
    while (!remainder.is_empty()) {
      const Period next =
          faulty.find_next_period(remainder.begin).value_or(Period{remainder.end, remainder.end});
      doubted[FailureCause::kFalseDeclarations].add_period(
          {remainder.begin, std::min(next.begin, remainder.end)});
      remainder.begin = next.end;
    }
  });
  return doubted;
}

}  // namespace curlew
