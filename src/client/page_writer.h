#pragma once

#include <algorithm>
#include <cstdint>
#include <functional>
#include <optional>
#include <utility>

#include "client/clock_sample.h"
#include "client/counter_description.h"
#include "client/page_reader.h"
#include "client/publication.h"
#include "client/recorded_time.h"
#include "client/segment_builder.h"
#include "curlew/clock_page.h"

namespace curlew {

/// The only writer of a page. Served time stays monotonic if the writer is paused or killed at any
/// instruction; docs/reference/clock-page.md describes the protocol. Not thread-safe.
///
/// A segment replaces one that is still answering 1 ms after its publication, and any other at
/// once. The functions that publish return the page's newest segment.
template <typename Memory>
class BasicPageWriter {
 public:
  /// Reads the counter after every earlier load.
  using ReadTicks = std::function<std::uint64_t()>;

  /// `page` may hold anything, and must outlive the writer. A page of the same counter keeps
  /// answering. Any other becomes unsynchronized. `max_counter` is set if the counter has jumped
  /// backward since the previous writer, and has the effect of end_counter_run().
  BasicPageWriter(ClockPage& page, const CounterDescription& counter, ReadTicks read_ticks,
                  std::optional<std::uint64_t> max_counter = std::nullopt)
      : page_(&page),
        counter_(counter),
        nominal_ns_per_tick_(1e9 / static_cast<double>(counter.ticks_per_second)),
        read_ticks_(std::move(read_ticks)) {
    const std::uint64_t now = read_ticks_();
    if (!is_intact() || page.counter_key != compute_counter_key(counter.kind, counter.boot_id) ||
        page.counter_kind != counter.kind) {
      reset_page(now);
    } else if (is_counter_before(now, page.publish_counter)) {
      reset_page(now, max_counter);
    } else if (page.head % 2 == 1) {
      // The previous writer died while committing. Repeating its last segment withdraws the end.
      const std::uint64_t end_counter = page.get_segment(get_sequence() + 1).start_counter;
      prepare_successor(get_newest_segment());
      commit_successor();
      record_stall(end_counter);
    }
    Memory::store(page.ticks_per_second, counter.ticks_per_second);
    if (max_counter) {
      end_counter_run(*max_counter);
    }
  }

  /// `publication.counter` must not be in the future.
  const Segment& publish(const Publication& publication) {
    return replace_segment(true, [&](const SegmentStart& start) {
      return build_segment(start, publication, nominal_ns_per_tick_);
    });
  }

  /// Ends the answers and the wide interval, and continues the estimate. Adds no segment if the
  /// newest has neither.
  const Segment& publish_unsynchronized() {
    const Segment& newest = get_newest_segment();
    if (newest.span_ticks == 0 && !has_wide_interval(newest) && !has_counter_gone_back()) {
      return newest;
    }
    return replace_segment(false, build_unsynchronized_segment);
  }

  /// Also ends the estimate, because the counter has missed or gained an unknown time. No later
  /// answer is below `served_time_ns`.
  const Segment& end_estimate(std::int64_t served_time_ns = -kMaxTimeNs) {
    if (!has_estimate(get_newest_segment()) && !has_counter_gone_back()) {
      return get_newest_segment();
    }
    return replace_segment(false, [served_time_ns](const SegmentStart& start) {
      return build_unsynchronized_segment(
          {.counter = start.counter, .min_time_ns = std::max(start.min_time_ns, served_time_ns)});
    });
  }

  /// Ends the estimate after a backward jump of the counter. Readers may have had answers up to
  /// `max_counter`, a value from before the jump, so no later answer is below those.
  const Segment& end_counter_run(std::uint64_t max_counter) {
    return end_estimate(find_served_time(max_counter));
  }

  /// Takes back every estimate from the past value `begin_counter` on, where the counter may have
  /// been disrupted. Call it after end_estimate().
  const Segment& end_estimate_since(std::uint64_t begin_counter) {
    return replace_segment(false, [begin_counter](const SegmentStart& start) {
      return build_unsynchronized_segment(
          {.counter =
               is_counter_before(begin_counter, start.counter) ? begin_counter : start.counter,
           .min_time_ns = start.min_time_ns});
    });
  }

  /// Ends the newest segment's answers and interval at `end_counter`, or now if that has passed.
  /// Readers keep their answers until then, during the call too.
  const Segment& shorten_segment(std::uint64_t end_counter) {
    const Segment previous = get_newest_segment();
    const Segment shortened = build_shortened_segment(previous, end_counter);
    if (shortened == previous) {
      return get_newest_segment();
    }
    // The copy starts in the past, so an open commit of it would end the answers at once. A segment
    // without answers first fixes the end, after which the copy changes nothing for a reader.
    const std::uint64_t fence_counter = is_counter_before(previous.start_counter, end_counter)
                                            ? end_counter
                                            : previous.start_counter + 1;
    prepare_successor(build_unsynchronized_segment(find_successor_start(previous, fence_counter)));
    Memory::store_and_fence(page_->head, page_->head + 1);
    if (const std::uint64_t now = read_ticks_(); !is_counter_before(now, fence_counter)) {
      prepare_successor(build_shortened_segment(previous, now + 1));
      commit_successor();
      return get_newest_segment();
    }
    commit_successor();
    prepare_successor(shortened);
    commit_successor();
    // No reader selects the first segment any more, and it must not count as an interruption.
    store_segment(get_sequence() - 1, shortened);
    return get_newest_segment();
  }

  /// Lets the newest segment answer up to a later ceiling, if it still answers and only a ceiling
  /// has ended it. No answer changes, so the commit needs no lead.
  const Segment& extend_segment(std::int64_t ceiling_ns) {
    const Segment& previous = get_newest_segment();
    if (const Segment extended = build_extended_segment(previous, ceiling_ns);
        extended != previous && read_ticks_() - previous.start_counter < previous.span_ticks) {
      prepare_successor(extended);
      commit_successor();
    }
    return get_newest_segment();
  }

  /// Stops answering, and allows the next publication to go below the times already served. Call it
  /// only with the operator's consent.
  const Segment& forget_served_time() {
    return replace_segment(false, [](const SegmentStart& start) {
      return build_unsynchronized_segment({.counter = start.counter});
    });
  }

  /// Returns, once, the counter values at which the last stalled or abandoned commit left readers
  /// without an answer.
  [[nodiscard]] std::optional<CounterRange> take_stalled_commit() {
    return std::exchange(stalled_commit_, std::nullopt);
  }

  /// Increases by one with each segment.
  [[nodiscard]] std::uint64_t get_sequence() const { return page_->head / 2; }

  [[nodiscard]] const Segment& get_newest_segment() const {
    return page_->get_segment(get_sequence());
  }

  /// Returns the latest time that the page has served up to `max_counter`.
  [[nodiscard]] std::int64_t find_served_time(std::uint64_t max_counter) const {
    const Segment& last = get_newest_segment();
    const bool has_started = !is_counter_before(max_counter, last.start_counter);
    return find_successor_start(last, has_started ? max_counter : last.start_counter).min_time_ns;
  }

  /// Returns the newest readable segment of this counter that satisfies `predicate`, or nullptr.
  template <typename Predicate>
  [[nodiscard]] const Segment* find_newest_segment(const Predicate& predicate) const {
    const std::uint64_t max_age = get_sequence() - page_->first_sequence;
    for (std::uint64_t age = 0; age <= max_age && age < kSegmentRingSize - 1; ++age) {
      if (const Segment& segment = page_->get_segment(get_sequence() - age); predicate(segment)) {
        return &segment;
      }
    }
    return nullptr;
  }

 private:
  [[nodiscard]] std::uint64_t get_millisecond_ticks() const {
    return counter_.ticks_per_second / 1000;
  }

  [[nodiscard]] bool has_counter_gone_back() const {
    return is_counter_before(read_ticks_(), page_->publish_counter);
  }

  [[nodiscard]] bool is_intact() const {
    return page_->magic == kClockPageMagic && page_->version == kClockPageVersion &&
           get_newest_segment().checksum == compute_segment_checksum(get_newest_segment());
  }

  template <typename Build>
  const Segment& replace_segment(bool allows_lead, const Build& build, int retry_count = 2) {
    const std::uint64_t now = read_ticks_();
    if (is_counter_before(now, page_->publish_counter)) {
      reset_page(now);
    }
    const Segment& previous = get_newest_segment();
    // Readers do not notice a stall of the commit that is shorter than the lead.
    std::uint64_t start = now + get_millisecond_ticks();
    const bool has_lead = allows_lead && start - previous.start_counter < previous.span_ticks;
    if (!has_lead) {
      start = is_counter_before(now, previous.start_counter) ? previous.start_counter : now;
    }
    prepare_successor(build(find_successor_start(previous, start)));
    Memory::store(page_->publish_counter, now);

    const std::uint64_t open_counter = read_ticks_();
    // A preemption or a page fault has used up the lead, without which readers notice the commit.
    if (has_lead && retry_count > 0 && open_counter - now > get_millisecond_ticks() / 2) {
      return replace_segment(allows_lead, build, retry_count - 1);
    }
    // From here on, readers give no answer at or after `start`. Any read that missed this store
    // took its counter value before `closed_counter`.
    Memory::store_and_fence(page_->head, page_->head + 1);
    if (const std::uint64_t closed_counter = read_ticks_();
        is_counter_before(start, closed_counter)) {
      prepare_successor(build(find_successor_start(previous, closed_counter)));
    }
    commit_successor();
    // Readers had answers until `open_counter`, even if that is after `start`.
    // Without a lead, every commit briefly delays the new answers. That counts if it interrupts
    // earlier answers or is long, because the segment claims answers from its start.
    const std::uint64_t stall_counter =
        is_counter_before(start, open_counter) ? open_counter : start;
    if (has_lead || (get_newest_segment().span_ticks != 0 &&
                     (start - previous.start_counter < previous.span_ticks ||
                      is_counter_before(stall_counter + get_millisecond_ticks(), read_ticks_())))) {
      record_stall(stall_counter);
    }
    return get_newest_segment();
  }

  /// Call after a commit that left readers without an answer from `begin_counter`.
  void record_stall(std::uint64_t begin_counter) {
    if (const std::uint64_t now = read_ticks_(); is_counter_before(begin_counter, now)) {
      stalled_commit_ = {begin_counter, now};
    }
  }

  /// Starts a new ring, for a counter that is unrelated to that of the existing segments.
  void reset_page(std::uint64_t now, std::optional<std::uint64_t> max_counter = std::nullopt) {
    Memory::store_and_fence(page_->counter_key, 0);
    SegmentStart start{.counter = now};
    if (is_intact()) {
      // Times served on the old counter were at most 1 ms ahead of true time and new ones are at
      // most 1 ms behind, so a wait of over 2 ms orders them even without `max_counter`.
      start = {.counter = read_ticks_() + 3 * get_millisecond_ticks(),
               .min_time_ns = max_counter ? find_served_time(*max_counter)
                                          : get_newest_segment().start_time_ns};
    }
    prepare_successor(build_unsynchronized_segment(start));
    commit_successor();
    Memory::store(page_->first_sequence, get_sequence());
    Memory::store(page_->publish_counter, now);
    Memory::store(page_->counter_kind, counter_.kind);
    Memory::store(page_->version, kClockPageVersion);
    Memory::store(page_->magic, kClockPageMagic);
    Memory::store(page_->counter_key, compute_counter_key(counter_.kind, counter_.boot_id));
  }

  void store_segment(std::uint64_t sequence, const Segment& segment) {
    Segment& slot = page_->segments[sequence % kSegmentRingSize];
    visit_segment_fields([&](auto field) { Memory::store(slot.*field, segment.*field); });
  }

  void prepare_successor(const Segment& segment) { store_segment(get_sequence() + 1, segment); }

  void commit_successor() { Memory::store(page_->head, 2 * (get_sequence() + 1)); }

  ClockPage* page_;
  CounterDescription counter_;
  double nominal_ns_per_tick_;
  ReadTicks read_ticks_;
  std::optional<CounterRange> stalled_commit_;
};

using PageWriter = BasicPageWriter<SharedMemory>;

}  // namespace curlew
