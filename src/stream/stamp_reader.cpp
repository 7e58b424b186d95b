#include "stream/stamp_reader.h"

namespace curlew {

void StampReader::append_unsynchronized(EventBatch& batch, const Stamp& estimate,
                                        std::uint64_t payload, EstimateKind kind) {
  count_event(estimate.time_ns);
  ++summary_.unsynchronized_count;
  summary_.estimated_count += kind != EstimateKind::kNone ? 1 : 0;
  StampedEvent& event = batch.events.emplace_back();
  event.stamp = estimate;
  event.payload = payload;
  event.is_uncertain = true;
  event.estimate_kind = kind;
}

bool StampReader::append_sorted(EventBatch& batch,
                                std::span<const stamp_format::RecordedEvent> events,
                                const stamp_format::DecodedSummary& summary) {
  if (events.empty() || events[0].stamp.time_ns < max_time_ns_) {
    return false;
  }
  const std::size_t previous_count = batch.events.size();
  batch.events.resize(previous_count + events.size());
  const std::uint64_t attributes =
      StampedEvent::kSynchronizedBit | (summary_.is_salvaged ? StampedEvent::kUncertainBit : 0);
  for (StampedEvent* output = &batch.events[previous_count]; const auto& event : events) {
    output->stamp = event.stamp;
    output->payload = event.event_id;
    output++->set_attribute_bits(attributes);
  }
  count_sorted_events(events.size(), events.back().stamp.time_ns, summary);
  return true;
}

bool StampReader::can_read_packed_events() const {
  return has_packed_format() && !refiner_ && !options_.salvages && summary_.reordered_count == 0 &&
         get_declared_disorder_ns() == 0;
}

bool StampReader::read_packed_events(stamp_format::PackedEvents& events) {
  const auto summary = can_read_packed_events() ? decode_packed_events(events) : std::nullopt;
  if (summary) {
    count_sorted_events(events.get_count(), events.get_time_ns(events.get_count() - 1), *summary);
  }
  return summary.has_value();
}

void StampReader::count_sorted_events(std::size_t count, std::int64_t last_time_ns,
                                      const stamp_format::DecodedSummary& summary) {
  summary_.event_count += count;
  last_time_ns_ = max_time_ns_ = last_time_ns;
  summary_.max_earliest_distance_ns =
      std::max(summary_.max_earliest_distance_ns, summary.max_earliest_distance_ns);
  summary_.max_latest_distance_ns =
      std::max(summary_.max_latest_distance_ns, summary.max_latest_distance_ns);
}

void StampReader::append_decoded(EventBatch& batch, const StampedEvent& event) {
  if (!event.is_synchronized) {
    append_unsynchronized(batch, event.stamp, event.payload, event.estimate_kind);
  } else if (append_synchronized(batch, event.stamp, event.payload)) {
    batch.events.back().is_uncertain = event.is_uncertain;
  }
}

Result<bool> StampReader::read_refined_events(EventBatch& batch, std::size_t byte_count) {
  const std::size_t previous_count = batch.events.size();
  const std::pair previous_distances{summary_.max_earliest_distance_ns,
                                     summary_.max_latest_distance_ns};
  Result<bool> has_more = read_events(batch, byte_count);
  if (refiner_) {
    const auto events = std::span(batch.events).subspan(previous_count);
    refiner_->refine_events(events, options_, summary_.host_name);
    std::tie(summary_.max_earliest_distance_ns, summary_.max_latest_distance_ns) =
        previous_distances;
    for (const StampedEvent& event : events) {
      if (event.is_synchronized) {
        count_distances(event.stamp);
      }
    }
  }
  return has_more;
}

Result<> StampReader::salvage_after(const Error& defect) {
  if (!options_.salvages || defect.kind != ErrorKind::kBadInput) {
    return tl::unexpected(defect);
  }
  if (summary_.defect.empty() && !file_.is_salvaging()) {
    summary_.defect = defect.message;
  }
  summary_.is_salvaged = true;
  return {};
}

void StampReader::report_problem(MergeProblem problem, const std::string& message) {
  if (const auto index = static_cast<std::size_t>(problem); options_.accepts_problem.at(index)) {
    summary_.warnings.push_back(message);
  } else {
    summary_.errors.push_back(
        fmt::format("{}; {} accepts that", message, kMergeProblemOptions.at(index)));
  }
}

void StampReader::report_unread_truncation() {
  const std::string cause = fmt::format(
      "{}: the end record is missing: the file is truncated or still being written", summary_.name);
  if (options_.slice.last_ns >= find_min_missing_time_ns()) {
    report_problem(MergeProblem::kTruncation, cause + ", so the slice may lack its later events");
  } else {
    summary_.warnings.push_back(cause +
                                ", so the slice lacks any of its events that are appended late");
  }
}

void StampReader::record_end(const std::string& defect) {
  if (refiner_) {
    refiner_->add_warnings(summary_);
    if (const std::uint64_t count = refiner_->get_contradicted_count(); count != 0) {
      report_problem(MergeProblem::kContradiction,
                     fmt::format("{}: the history contradicts {} stamps, so their times and "
                                 "intervals may be wrong",
                                 summary_.name, count));
    }
  }
  if (summary_.refused_event_count != 0) {
    report_problem(MergeProblem::kRefusedEvents,
                   fmt::format("{}: the writer refused {} events because its buffer was full",
                               summary_.name, summary_.refused_event_count));
  }
  if (!defect.empty() && file_.get_defect().empty() && has_reached_truncation() &&
      (options_.accepts_problem.at(static_cast<std::size_t>(MergeProblem::kTruncation)) ||
       options_.slice.last_ns < find_min_missing_time_ns())) {
    summary_.warnings.push_back(defect);
    return;
  }
  // A defect of the compression also ends the decoded bytes early, or damages salvaged ones.
  const bool is_compression_cause =
      !file_.get_defect().empty() &&
      (defect.empty() || file_.get_offset() >= file_.get_verified_size());
  if (summary_.defect.empty()) {
    summary_.defect = is_compression_cause ? file_.get_defect() : defect;
  }
}

std::string StampReader::describe_rejection(Stamp stamp) {
  return fmt::format("{} is not between earliest_ns {} and latest_ns {}", stamp.time_ns,
                     stamp.earliest_ns, stamp.latest_ns);
}

}  // namespace curlew
