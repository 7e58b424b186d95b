#include "history/block_payload.h"

#include <algorithm>
#include <array>
#include <cstring>

#include "common/field_codec.h"

namespace curlew {
namespace {

template <typename Element>
void write_list(ByteWriter& writer, const std::vector<Element>& list, const auto& write_element) {
  writer.write_number(static_cast<std::uint32_t>(list.size()));
  std::ranges::for_each(list, write_element);
}

/// `read_element` must overwrite its argument, which may be an element of the previous block.
template <typename Element>
void read_list(ByteReader& reader, std::vector<Element>& list, const auto& read_element) {
  const auto element_count = reader.read_number<std::uint32_t>();
  std::size_t index = 0;
  for (; index < element_count && !reader.has_failed(); ++index) {
    read_element(index < list.size() ? list[index] : list.emplace_back());
  }
  list.resize(index);
}

template <typename Enumeration>
Enumeration read_enumeration(ByteReader& reader, std::size_t value_count) {
  const auto value = reader.read_number<std::uint8_t>();
  reader.require_valid(value < value_count);
  return static_cast<Enumeration>(value);
}

/// As read_list(), for elements of `element_size` bytes. `read_element` gets a reader of exactly
/// that size, so that the compiler removes its bounds checks.
template <typename Element>
void read_fixed_size_list(ByteReader& reader, std::size_t element_size, std::vector<Element>& list,
                          const auto& read_element) {
  ByteView bytes = reader.read_bytes(reader.read_number<std::uint32_t>() * element_size);
  list.resize(bytes.size() / element_size);
  bool is_valid = true;
  for (Element& element : list) {
    ByteReader element_reader(bytes.first(element_size));
    read_element(element_reader, element);
    is_valid &= !element_reader.has_failed();
    bytes = bytes.subspan(element_size);
  }
  reader.require_valid(is_valid);
}

void read_text(ByteReader& reader, std::string& text) {
  update_text(text, view_as_text(reader.read_sized_bytes()));
}

/// Reads a number of nanoseconds, whose sums and differences cannot overflow.
Duration read_limited_duration(ByteReader& reader) {
  const Duration duration{reader.read_number<std::int64_t>()};
  reader.require_valid(duration >= Duration::zero() && duration < kTimestampLimit);
  return duration;
}

void write_version_1_fields(ByteWriter& writer, const HistoryBlock& block) {
  const auto write_byte = [&](auto value) {
    writer.write_number(static_cast<std::uint8_t>(value));
  };
  writer.write_number(block.run_id);
  writer.write_number(block.end_counter);
  writer.write_number(block.system_time.time_since_epoch().count());
  FieldEncoder{writer}(block.counter_identity);
  write_list(writer, block.servers,
             [&](const ServerRecord& server) { writer.write_string(server.name); });
  write_list(writer, block.spans, [&](const ServedSpan& span) {
    writer.write_number(span.begin_counter);
    writer.write_number(span.end_counter);
    writer.write_bytes(std::bit_cast<std::array<std::uint8_t, sizeof(Segment)>>(span.segment));
  });
  write_list(writer, block.statuses, [&](const StatusRecord& status) {
    writer.write_number(status.counter);
    write_byte(status.limit);
    write_list(writer, status.verdicts, write_byte);
  });
  write_list(writer, block.alarms, [&](const AlarmRecord& record) {
    writer.write_number(record.counter);
    write_byte(record.alarm.kind);
    write_byte(record.alarm.is_active);
    writer.write_string(record.alarm.message);
  });
}

void read_version_1_fields(ByteReader& reader, HistoryBlock& block) {
  block.run_id = reader.read_number<std::uint64_t>();
  block.end_counter = reader.read_number<CounterTicks>();
  block.system_time = UnixTime{Duration{reader.read_number<std::int64_t>()}};
  CounterIdentity& identity = block.counter_identity;
  read_text(reader, identity.machine_id);
  read_text(reader, identity.boot_id);
  read_text(reader, identity.source_name);
  identity.nominal_ticks_per_second = reader.read_number<std::uint64_t>();
  reader.require_valid(identity.nominal_ticks_per_second != 0);
  read_list(reader, block.servers, [&](ServerRecord& server) { read_text(reader, server.name); });
  read_fixed_size_list(reader, 2 * sizeof(CounterTicks) + sizeof(Segment), block.spans,
                       [](ByteReader& fields, ServedSpan& span) {
                         span.begin_counter = fields.read_number<CounterTicks>();
                         span.end_counter = fields.read_number<CounterTicks>();
                         std::memcpy(&span.segment, fields.read_bytes(sizeof(Segment)).data(),
                                     sizeof(Segment));
                         span.undeclared_margins.reset();
                         fields.require_valid(span.begin_counter < span.end_counter);
                       });
  read_list(reader, block.statuses, [&](StatusRecord& status) {
    status.counter = reader.read_number<CounterTicks>();
    status.limit = read_enumeration<ServiceLimit>(reader, kServiceLimitCount);
    read_fixed_size_list(reader, 1, status.verdicts,
                         [](ByteReader& fields, ServerVerdict& verdict) {
                           verdict = read_enumeration<ServerVerdict>(fields, kServerVerdictCount);
                         });
    reader.require_valid(status.verdicts.size() == block.servers.size());
  });
  read_list(reader, block.alarms, [&](AlarmRecord& record) {
    record.counter = reader.read_number<CounterTicks>();
    record.alarm.kind = read_enumeration<AlarmKind>(reader, kAlarmKindCount);
    record.alarm.is_active = reader.read_number<std::uint8_t>() != 0;
    record.alarm.message = reader.read_string();
  });
}

void write_version_2_fields(ByteWriter& writer, const HistoryBlock& block) {
  writer.write_string(block.host_name);
  writer.write_number<std::uint8_t>(block.declarations ? 1 : 0);
  if (block.declarations) {
    writer.write_number(block.declarations->tolerated_liar_count);
    writer.write_number(block.declarations->max_nominal_error.ppb);
    writer.write_number(block.declarations->max_baseline_deviation.ppb);
    writer.write_number(block.declarations->rate_change_limit_ppb_per_s);
  }
  for (const ServerRecord& server : block.servers) {
    writer.write_string(server.address);
    writer.write_number(server.stratum);
    writer.write_number(server.reference_id);
    writer.write_number(server.declarations.min_delays.forward.count());
    writer.write_number(server.declarations.min_delays.reverse.count());
    writer.write_number<std::uint8_t>(server.is_declaration_disproved ? 1 : 0);
    writer.write_number<std::uint8_t>(server.declarations.max_error ? 1 : 0);
    if (server.declarations.max_error) {
      writer.write_number(server.declarations.max_error->count());
    }
  }
  write_list(writer, block.clock_samples, [&](const ClockSample& sample) {
    writer.write_number(sample.counter.earliest);
    writer.write_number(sample.counter.latest);
    writer.write_number(sample.system_time_ns);
    writer.write_number(sample.monotonic_time_ns);
  });
}

void read_version_2_fields(ByteReader& reader, HistoryBlock& block) {
  const auto read_flag = [&reader] { return reader.read_number<std::uint8_t>() != 0; };
  read_text(reader, block.host_name);
  block.declarations.reset();
  if (read_flag()) {
    block.declarations = {reader.read_number<std::uint32_t>(), Rate{reader.read_number<double>()},
                          Rate{reader.read_number<double>()}, reader.read_number<double>()};
  }
  for (ServerRecord& server : block.servers) {
    read_text(reader, server.address);
    server.stratum = reader.read_number<std::uint8_t>();
    server.reference_id = reader.read_number<std::uint32_t>();
    server.declarations = {{read_limited_duration(reader), read_limited_duration(reader)}};
    server.is_declaration_disproved = read_flag();
    if (read_flag()) {
      server.declarations.max_error = read_limited_duration(reader);
    }
  }
  read_fixed_size_list(
      reader, 4 * sizeof(std::int64_t), block.clock_samples,
      [](ByteReader& fields, ClockSample& sample) {
        sample = {{fields.read_number<CounterTicks>(), fields.read_number<CounterTicks>()},
                  read_limited_duration(fields).count(),
                  read_limited_duration(fields).count()};
        fields.require_valid(sample.counter.earliest <= sample.counter.latest);
      });
}

void write_version_3_fields(ByteWriter& writer, const HistoryBlock& block) {
  FieldEncoder{writer}(block.max_slew_ppm);
  for (const ServerRecord& server : block.servers) {
    FieldEncoder{writer}(server.group, server.route_change_time);
  }
}

void read_version_3_fields(ByteReader& reader, HistoryBlock& block) {
  FieldDecoder{reader}(block.max_slew_ppm);
  for (ServerRecord& server : block.servers) {
    read_text(reader, server.group);
    FieldDecoder{reader}(server.route_change_time);
  }
}

void write_version_4_fields(ByteWriter& writer, const HistoryBlock& block) {
  for (const ServerRecord& server : block.servers) {
    FieldEncoder{writer}(server.min_round_trip);
  }
  write_list(writer, block.stalled_commits, [&](const CounterRange& range) {
    FieldEncoder{writer}(range.earliest, range.latest);
  });
}

void read_version_4_fields(ByteReader& reader, HistoryBlock& block) {
  for (ServerRecord& server : block.servers) {
    FieldDecoder{reader}(server.min_round_trip);
  }
  read_list(reader, block.stalled_commits, [&](CounterRange& range) {
    FieldDecoder{reader}(range.earliest, range.latest);
    reader.require_valid(range.earliest <= range.latest);
  });
}

struct Version5Format : FixedWidthFormat {};

void visit_fields(MaybeConst<UndeclaredMargins> auto& margins, auto& visitor) {
  visitor(margins.lower_ns, margins.upper_ns);
}

void visit_fields(MaybeConst<HealthyState> auto& state, auto& visitor) {
  visitor(state.root_distance, state.stratum, state.max_reference_age, state.reference_id);
}

void visit_version_5_fields(MaybeConst<HistoryBlock> auto& block, auto visitor) {
  for (auto& span : block.spans) {
    visitor(span.undeclared_margins);
  }
  for (auto& server : block.servers) {
    visitor(server.declarations.healthy_state);
  }
  visitor(block.is_freeze_detectable);
}

void visit_fields(MaybeConst<CounterRange> auto& range, auto& visitor) {
  visitor(range.earliest, range.latest);
}

void visit_version_6_fields(MaybeConst<HistoryBlock> auto& block, auto visitor) {
  visitor(block.withdrawals);
}

void visit_version_7_fields(MaybeConst<HistoryBlock> auto& block, auto visitor) {
  visitor(block.site);
  for (auto& server : block.servers) {
    visitor(server.delay_faults);
  }
}

void read_version_7_fields(ByteReader& reader, HistoryBlock& block) {
  visit_version_7_fields(block, FieldDecoder<PathFaultFormat>{reader});
  const auto is_in_range = [](Duration value) {
    return value >= Duration::zero() && value < kTimestampLimit;
  };
  for (const ServerRecord& server : block.servers) {
    for (const PathFault& fault : server.delay_faults) {
      reader.require_valid(is_stored_in_history(fault.kind) && is_in_range(fault.delay_increase) &&
                           is_in_range(fault.age));
    }
  }
}

/// Clears what `block` has kept from an earlier block, in the fields of version 3 and later.
void clear_later_fields(HistoryBlock& block) {
  block.max_slew_ppm.reset();
  block.stalled_commits.clear();
  block.is_continued = false;
  block.is_freeze_detectable.reset();
  block.withdrawals.reset();
  block.site.clear();
  for (ServerRecord& server : block.servers) {
    server.group.clear();
    server.route_change_time.reset();
    server.min_round_trip.reset();
    server.delay_faults.clear();
  }
}

}  // namespace

Bytes encode_block_payload(const HistoryBlock& block, std::uint32_t version) {
  Bytes payload;
  ByteWriter writer(payload);
  write_version_1_fields(writer, block);
  if (version >= 2) {
    write_version_2_fields(writer, block);
  }
  if (version >= 3) {
    write_version_3_fields(writer, block);
  }
  if (version >= 4) {
    write_version_4_fields(writer, block);
  }
  if (version >= 5) {
    visit_version_5_fields(block, FieldEncoder<Version5Format>{writer});
  }
  if (version >= 6) {
    visit_version_6_fields(block, FieldEncoder<Version5Format>{writer});
  }
  if (version >= 7) {
    visit_version_7_fields(block, FieldEncoder<PathFaultFormat>{writer});
  }
  if (version >= 4) {
    FieldEncoder{writer}(block.is_continued);
  }
  return payload;
}

[[gnu::flatten]] bool decode_block_payload(ByteView payload, std::uint32_t version,
                                           HistoryBlock& block) {
  ByteReader reader(payload);
  if (version == 1) {
    block = {.spans = std::move(block.spans), .statuses = std::move(block.statuses)};
  }
  read_version_1_fields(reader, block);
  clear_later_fields(block);
  if (version >= 2) {
    read_version_2_fields(reader, block);
  }
  if (version >= 3) {
    read_version_3_fields(reader, block);
  }
  if (version >= 4) {
    read_version_4_fields(reader, block);
  }
  if (version >= 5) {
    visit_version_5_fields(block, FieldDecoder<Version5Format>{reader});
  }
  if (version >= 6) {
    visit_version_6_fields(block, FieldDecoder<Version5Format>{reader});
  }
  if (version >= 7) {
    read_version_7_fields(reader, block);
  }
  if (version >= 4) {
    FieldDecoder{reader}(block.is_continued);
  }
  return !reader.has_failed() && reader.get_remaining_size() == 0;
}

}  // namespace curlew
