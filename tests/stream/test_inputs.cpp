#include "stream/test_inputs.h"

#include <fmt/format.h>

#include "stream/disorder_tracker.h"
#include "stream/record_stamp_format.h"
#include "support/stamp_file_codec.h"

namespace curlew {
namespace {

/// The counter of a backdated event is its time less this.
constexpr std::int64_t kCounterOffsetNs = 123'456;

/// One of a writer's files.
struct FilePart {
  std::span<const TestEvent> events;
  std::uint64_t index = 0;
  bool is_last = true;
  bool has_clock_reads = false;
};

void append_object(std::string& bytes, const auto& object) {
  bytes.append(reinterpret_cast<const char*>(&object), sizeof object);
}

/// Keeps what the unsynchronized records of version 2 repeat.
class RecordEncoder {
 public:
  std::string encode_file(std::uint32_t version, const FilePart& part, const InputLayout& layout) {
    StampFileMetadata metadata{.page_id = part.has_clock_reads ? kTestClockId : 0, .boot_id = {1}};
    DisorderTracker disorder;
    std::string records;
    for (const TestEvent& event : part.events) {
      StampRecord record{0, StampRecord::kUnsynchronized, 0, event.event_id};
      if (const auto& stamp = event.stamp) {
        record = {stamp->time_ns, static_cast<std::uint32_t>(stamp->time_ns - stamp->earliest_ns),
                  static_cast<std::uint32_t>(stamp->latest_ns - stamp->time_ns), event.event_id};
        metadata.max_distance_ns = std::max(
            {metadata.max_distance_ns, record.earliest_distance_ns, record.latest_distance_ns});
        previous_time_ns_ = stamp->time_ns;
        ++synchronized_count_;
      } else if (version > 1) {
        record.time_ns = previous_time_ns_;
        record.latest_distance_ns = synchronized_count_;
      }
      disorder.add_time(record.time_ns);
      append_object(records, record);
    }
    metadata.max_disorder_ns = disorder.get_max_disorder_ns();
    metadata.host_name.back() = part.is_last ? '\0' : StampFileMetadata::kSeriesContinues;
    std::string bytes;
    append_object(bytes, StampFileHeader{.version = version});
    StampRecord end{0, StampRecord::kEnd, 0, part.events.size()};
    if (version > 1) {
      append_object(bytes, metadata);
      const std::uint64_t ordinal = layout.file_event_count == 0 ? 0 : part.index + 1;
      end.time_ns = static_cast<std::int64_t>(layout.writer_id << 28 | ordinal);
      end.latest_distance_ns = metadata.get_checksum();
    }
    append_object(bytes += records, end);
    return bytes;
  }

 private:
  std::int64_t previous_time_ns_ = TimeSlice::kMinNs;
  std::uint32_t synchronized_count_ = 0;
};

bool is_backdated(const TestEvent& event) {
  return event.estimate_kind >= EstimateKind::kBackdated;
}

stamp_format::RecordedEvent convert_event(const TestEvent& event) {
  using stamp_format::EventKind;
  if (event.stamp || event.estimate_kind == EstimateKind::kProved) {
    return {event.stamp.value_or(event.estimate), event.event_id,
            event.stamp ? EventKind::kSynchronized : EventKind::kWideInterval};
  }
  const std::int64_t time_ns =
      event.estimate.time_ns - (is_backdated(event) ? kCounterOffsetNs : 0);
  // The other kinds have equal values in both enumerations.
  return {{time_ns, time_ns, time_ns},
          event.event_id,
          event.estimate_kind == EstimateKind::kNone ? EventKind::kAppendCounter
                                                     : static_cast<EventKind>(event.estimate_kind)};
}

std::string encode_blocks(const FilePart& part, const InputLayout& layout, bool has_reference) {
  stamp_format::FileHeader header{.writer_id = layout.writer_id, .file_index = part.index};
  header.boot_id = {static_cast<std::uint8_t>(part.has_clock_reads ? 1 : 1 + layout.writer_id)};
  header.file_number =
      layout.file_event_count == 0 ? header.file_number : layout.first_file_number + part.index;
  header.series_id = layout.series_id;
  stamp_format::FileEncoder file(header);
  std::vector<stamp_format::RecordedEvent> events;
  std::ranges::transform(part.events, std::back_inserter(events), convert_event);
  append_events(file, events, layout.block_event_count, part.has_clock_reads ? kTestClockId : 0);
  if (has_reference && part.is_last) {
    file.set_reference({.counter_ns = 0, .time_ns = kCounterOffsetNs});
  }
  using enum stamp_format::BlockKind;
  file.append_block({}, part.is_last ? kEndOfSeries : kEndOfFile);
  return take_text(file);
}

}  // namespace

std::string format_stamp_fields(const TestEvent& event) {
  return event.stamp ? fmt::format("{},{},{},{}", event.stamp->time_ns, event.stamp->earliest_ns,
                                   event.stamp->latest_ns, event.event_id)
                     : fmt::format(",,,{}", event.event_id);
}

std::string format_estimate_fields(const TestEvent& event) {
  if (event.estimate_kind == EstimateKind::kNone) {
    return ",,,,";
  }
  const auto [time_ns, earliest_ns, latest_ns] = event.estimate;
  return fmt::format(",{},{},{}", time_ns,
                     event.estimate_kind == EstimateKind::kProved
                         ? fmt::format("{},{}", earliest_ns, latest_ns)
                         : ",",
                     get_estimate_kind_name(event.estimate_kind));
}

std::vector<std::string> encode_input(InputFormat format, std::span<const TestEvent> events,
                                      const InputLayout& layout) {
  if (format == InputFormat::kCsv) {
    std::string text = fmt::format("time_ns,earliest_ns,latest_ns,event_id,{}\n",
                                   fmt::join(kEstimateColumns, ","));
    for (const TestEvent& event : events) {
      text += format_stamp_fields(event) + format_estimate_fields(event) + '\n';
    }
    return {text};
  }
  const bool is_rotated = layout.file_event_count != 0 && format != InputFormat::kVersion1;
  const bool has_reference = std::ranges::any_of(events, is_backdated);
  const bool has_clock_reads = !events.empty() && events[0].is_clock_read;
  std::vector<std::string> files;
  RecordEncoder records;
  do {
    const std::size_t count =
        is_rotated ? std::min(layout.file_event_count, events.size()) : events.size();
    const FilePart part{events.first(count), files.size(), count == events.size(), has_clock_reads};
    files.push_back(format == InputFormat::kVersion3
                        ? encode_blocks(part, layout, has_reference)
                        : records.encode_file(static_cast<std::uint32_t>(format), part, layout));
    events = events.subspan(count);
  } while (!events.empty());
  return files;
}

}  // namespace curlew
