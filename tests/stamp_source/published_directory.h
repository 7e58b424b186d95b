#pragma once

#include <gtest/gtest.h>

#include <map>
#include <set>

#include "stamp_source/publisher.h"
#include "stamp_source/source_set.h"
#include "stamp_writer/file_series.h"
#include "support/temporary_directory.h"

namespace curlew {

inline constexpr std::int64_t kSecondNs = 1'000'000'000;
inline constexpr std::int64_t kStartNs = 1'800'000'000 * kSecondNs;
inline constexpr BootId kFirstBootId{1};

constexpr std::int64_t get_time_ns(double seconds) {
  return kStartNs + static_cast<std::int64_t>(seconds * kSecondNs);
}

constexpr StreamInterval get_second(int second) {
  return {get_time_ns(second), get_time_ns(second + 1)};
}

[[nodiscard]] inline SourceSet::Deadline get_distant_deadline() {
  return std::chrono::steady_clock::now() + std::chrono::minutes{2};
}

/// A writer without threads. Its destruction is like the death of its process.
class ManualWriter : public FileSeries {
 public:
  explicit ManualWriter(const std::filesystem::path& path, std::uint64_t max_file_size = 0,
                        const BootId& boot_id = kFirstBootId)
      : FileSeries(
            path.c_str(), {.max_file_size = max_file_size}, [] {}, boot_id) {}

  /// `times_ns` maps event identifiers to times.
  void write_events(const std::map<std::uint64_t, std::int64_t>& times_ns,
                    stamp_format::EventKind kind = stamp_format::EventKind::kSynchronized) {
    std::vector<stamp_format::RecordedEvent> events;
    events.reserve(times_ns.size());
    const std::int64_t bound_ns = has_interval(kind) ? 20'000 : 0;
    for (const auto& [event_id, time_ns] : times_ns) {
      events.push_back({{time_ns, time_ns - bound_ns, time_ns + bound_ns}, event_id, kind});
    }
    write_block(encode_block(events, encoder_));
  }

 private:
  stamp_format::PayloadEncoder encoder_;
};

/// Writes one synced event in the middle of each second, with the second as its identifier.
inline void write_seconds(ManualWriter& writer, int first, int last) {
  for (int second = first; second <= last; ++second) {
    writer.write_events({{second, get_time_ns(second + 0.5)}});
    writer.record_progress(get_time_ns(second + 1.05));
  }
}

/// A stamp directory with its publisher, and a merger's view of it.
class PublishedDirectory : public testing::Test {
 protected:
  PublishedDirectory() { restart_publisher(); }

  [[nodiscard]] std::filesystem::path get_path(std::string_view name = "") const {
    return directory_.get_path() / name;
  }

  void restart_publisher(std::int64_t start_ns = kStartNs) {
    publisher_.reset();
    publisher_ =
        StampPublisher::open(
            get_path(), {start_ns, 0, stamp_format::compute_boot_key(boot_id_), change_detection_})
            .value();
  }

  PublicationReport publish(std::int64_t host_watermark_ns) {
    PublicationReport report;
    do {
      const PublicationReport last =
          publisher_->update_listing(host_watermark_ns, host_reference_).value();
      report.has_backlog = last.has_backlog;
      report.warnings.insert(report.warnings.end(), last.warnings.begin(), last.warnings.end());
    } while (report.has_backlog);
    return report;
  }

  SourceListing list_interval(const StreamInterval& interval) {
    const auto listing =
        sources_->list_sources(std::array{std::size_t{0}}, interval, {}, get_distant_deadline())[0];
    EXPECT_TRUE(listing) << listing.error().message;
    return listing.value_or(SourceListing{});
  }

  /// Returns the identifiers of the listed events that are in `interval`.
  std::multiset<std::uint64_t> fetch_events(const SourceListing& listing,
                                            const StreamInterval& interval) {
    std::multiset<std::uint64_t> event_ids;
    for (const ListedRange& range : listing.ranges) {
      const FetchedRanges fetched = sources_->fetch_ranges(
          std::array{RangeRequest{0, &range}}, range.get_size(), get_distant_deadline());
      for (const auto& event : decode_range(range, fetched.results[0].value())) {
        const std::int64_t time_ns =
            has_estimate(event.kind) ? event.stamp.time_ns
                                     : range.file.reference.convert_counter(event.stamp.time_ns);
        if (interval.overlaps({time_ns, time_ns + 1})) {
          event_ids.insert(event.event_id);
        }
      }
    }
    return event_ids;
  }

  std::multiset<std::uint64_t> fetch_events(const StreamInterval& interval) {
    return fetch_events(list_interval(interval), interval);
  }

  std::vector<stamp_format::RecordedEvent> decode_block(const stamp_format::BlockHeader& header,
                                                        stamp_format::Bytes payload) {
    std::vector<stamp_format::RecordedEvent> events(header.event_count);
    if (stamp_format::OpenBlock block; header.event_count > 0) {
      EXPECT_EQ(decoder_.open_block(header, payload, block), stamp_format::DecodeStatus::kOk);
      EXPECT_EQ(decoder_.decode_next(block, events), stamp_format::DecodeStatus::kOk);
    }
    return events;
  }

  BootId boot_id_ = kFirstBootId;
  ChangeDetection change_detection_ = ChangeDetection::kNotifications;
  stamp_format::ReferencePoint host_reference_;
  TemporaryDirectory directory_;
  std::unique_ptr<StampPublisher> publisher_;
  std::unique_ptr<SourceSet> sources_ = SourceSet::create({get_path()}, {}).value();

 private:
  std::vector<stamp_format::RecordedEvent> decode_range(const ListedRange& range,
                                                        stamp_format::Bytes bytes) {
    constexpr auto kOk = stamp_format::DecodeStatus::kOk;
    std::vector<stamp_format::RecordedEvent> events;
    stamp_format::BlockHeader header;
    for (std::size_t offset = 0; offset < bytes.size(); offset += header.get_block_size()) {
      if (decode_block_header(bytes.subspan(offset), range.file.header, range.begin_offset + offset,
                              header) != kOk) {
        ADD_FAILURE() << range.file.name << " has no block at " << range.begin_offset + offset;
        break;
      }
      std::ranges::copy(decode_block(header, bytes.subspan(offset + sizeof header)),
                        std::back_inserter(events));
    }
    return events;
  }

  stamp_format::PayloadDecoder decoder_;
};

}  // namespace curlew
