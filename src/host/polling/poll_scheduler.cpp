#include "host/polling/poll_scheduler.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <numbers>
#include <span>

#include "estimator/bound/fault_model.h"

namespace curlew {
namespace {

/// Twice the time in which a server with a 5 us service time answers 4,000 hosts, so that a fleet
/// that starts in one instant builds no queue. Each later round of a burst is twice as long.
constexpr Duration kFirstBurstRoundDuration = std::chrono::milliseconds{40};
/// Rounds are a tenth longer until the burst is compensated, which takes about a minute.
constexpr std::int64_t kCompensationDivisor = 10;
/// A poll moves by at most this fraction of a slot. With independent jitter, a network that
/// releases requests once a second would often merge two polls of one server.
constexpr double kMaxPhaseStep = 0.02;
/// A pause of this many poll intervals has saved more requests than a burst adds.
constexpr std::int64_t kBurstPauseIntervalCount = 8;
/// A schedule that is this many poll intervals ahead gets no short round, so that repeated
/// contradictions do not raise the mean request rate.
constexpr std::int64_t kMaxLeadIntervalCount = 32;

}  // namespace

PollScheduler::PollScheduler(std::size_t server_count, Duration poll_interval, std::uint64_t seed,
                             CounterTime now)
    : server_count_(static_cast<std::int64_t>(server_count)), poll_interval_(poll_interval) {
  std::seed_seq seed_sequence{seed, seed >> 32};
  random_engine_.seed(seed_sequence);
  order_index_ = static_cast<std::int64_t>(random_engine_() % server_count);
  // Gives hosts that start together independent phases.
  schedule_lead_ = round_to_duration(draw_fraction() * to_nanoseconds(poll_interval));
  poll_parities_ = schedule_lead_.count();
  slot_phase_ = draw_fraction();
  for (std::size_t index = 0; index < server_count; ++index) {
    // The low bits of the lead are random, and the golden ratio spreads the servers.
    const auto key = static_cast<double>(schedule_lead_.count() % 65'536 + index);
    gates_[index] = RequestGate(std::fmod(key * std::numbers::phi, 1.0));
  }
  start_burst(now);
}

Duration PollScheduler::get_poll_interval(std::size_t server_index) const {
  const PollPlan& plan = plans_[server_index];
  const double rate = gates_[server_index].get_limit().rate;
  const auto interval_count = rate < 1 ? static_cast<std::int64_t>(std::ceil(1 / rate)) : 1;
  const Duration interval = poll_interval_ * interval_count * (plan.is_halved ? 2 : 1);
  return plan.poll_count == 1 ? interval : interval / plan.poll_count;
}

void PollScheduler::record_disagreement(std::size_t server_index, CounterTime now) {
  if (now >= std::exchange(disagreement_expiries_[server_index], now + kLiarWindow) &&
      now >= next_confirmation_) {
    confirmation_mask_ = ((1U << server_count_) - 1) & ~(1U << server_index);
    follow_up_due_ = confirmation_mask_ != 0 ? now : follow_up_due_;
    next_confirmation_ = now + poll_interval_;
  }
}

DuePoll PollScheduler::take_due_poll(CounterTime now) {
  if ((follow_up_mask_ | confirmation_mask_) != 0) {
    const bool is_follow_up = follow_up_mask_ != 0;
    std::uint32_t& mask = is_follow_up ? follow_up_mask_ : confirmation_mask_;
    const std::size_t server_index = std::countr_zero(mask);
    mask &= mask - 1;
    follow_up_due_ =
        (follow_up_mask_ | confirmation_mask_) == 0 ? CounterTime::max() : follow_up_due_;
    return {server_index, is_follow_up ? RequestKind::kFollowUp : RequestKind::kConfirmation,
            !is_follow_up};
  }
  if (next_extra_due_ < next_due_) {
    const std::size_t server_index =
        std::ranges::find(extra_due_times_, next_extra_due_) - extra_due_times_.begin();
    schedule_extra_poll(server_index, now);
    return {server_index, RequestKind::kExtra};
  }
  const std::size_t server_index = take_slot(now);
  const bool is_permitted = gates_[server_index].start_interval(now);
  const PollPlan& plan = plans_[server_index] =
      requested_plans_[server_index].limit_requests(is_permitted ? get_allowance(server_index) : 0);
  const DuePoll poll{
      server_index, is_permitted ? RequestKind::kRegular : RequestKind::kSkipped,
      (plan.is_halved && !plan.is_paired) || is_burst_round_ || short_slot_count_ > 0};
  if (plan.poll_count > 1) {
    schedule_extra_poll(server_index, now);
  }

  if (const Duration delay = now - next_due_; delay > kBurstPauseIntervalCount * poll_interval_) {
    schedule_lead_ = std::max(schedule_lead_, Duration::zero()) - delay;
    start_burst(now);
    return poll;
  }
  schedule_next_slot(now);
  // A slot without a poll needs no wake-up.
  while (plans_[get_slot_server_index()].is_halved && !poll_parities_[get_slot_server_index()]) {
    static_cast<void>(take_slot(next_due_));
    schedule_next_slot(now);
  }
  return poll;
}

std::size_t PollScheduler::get_slot_server_index() const {
  // Even indexes come first. Adjacent servers, which usually share a site, are half a round apart.
  const std::int64_t modulus = (server_count_ - 1) | 1;
  return 2 * order_index_ - (2 * order_index_ >= modulus ? modulus : 0);
}

std::size_t PollScheduler::take_slot(CounterTime time) {
  const std::size_t server_index = get_slot_server_index();
  order_index_ = order_index_ + 1 == server_count_ ? 0 : order_index_ + 1;
  regular_poll_times_[server_index] = time;
  poll_parities_[server_index].flip();
  return server_index;
}

void PollScheduler::schedule_next_slot(CounterTime now) {
  if (--remaining_slot_count_ == 0) {
    start_round();
  }
  schedule_slot(std::max(slot_end_, now));
  if (short_slot_count_ > 0 && --short_slot_count_ > 0) [[unlikely]] {
    shorten_slot(now);
  }
}

void PollScheduler::start_burst(CounterTime now) {
  plans_ = requested_plans_ = {};
  short_slot_count_ = 0;
  follow_up_mask_ = confirmation_mask_ = 0;
  next_confirmation_ = {};
  disagreement_expiries_ = {};
  follow_up_due_ = CounterTime::max();
  extra_due_times_.fill(next_extra_due_ = CounterTime::max());
  burst_round_duration_ = kFirstBurstRoundDuration;
  start_round();
  schedule_slot(now);
}

void PollScheduler::shorten_round(Duration round_duration, CounterTime now) {
  if (round_duration < poll_interval_ && schedule_lead_ < kMaxLeadIntervalCount * poll_interval_) {
    short_slot_count_ = server_count_;
    short_slot_duration_ = round_duration / server_count_;
    shorten_slot(now);
  }
}

void PollScheduler::shorten_slot(CounterTime now) {
  const Duration advance = std::max(next_due_ - now - short_slot_duration_, Duration::zero());
  next_due_ -= advance;
  slot_end_ -= advance;
  schedule_lead_ += advance;
}

void PollScheduler::schedule_extra_poll(std::size_t server_index, CounterTime now) {
  const CounterTime start = regular_poll_times_[server_index];
  const int poll_count = plans_[server_index].poll_count;
  const Duration interval = poll_interval_ / poll_count;
  const std::int64_t poll_index = (now - start) / interval + 1;
  extra_due_times_[server_index] =
      now >= start && poll_index < poll_count ? start + poll_index * interval : CounterTime::max();
  next_extra_due_ = std::ranges::min(std::span(extra_due_times_).first(server_count_));
}

void PollScheduler::start_round() {
  Duration round_duration = burst_round_duration_;
  is_burst_round_ = round_duration < poll_interval_;
  if (is_burst_round_) {
    burst_round_duration_ *= 2;
  } else {
    schedule_lead_ = std::max(schedule_lead_, Duration::zero());
    round_duration =
        poll_interval_ + std::min(schedule_lead_, poll_interval_ / kCompensationDivisor);
  }
  schedule_lead_ += poll_interval_ - round_duration;
  slot_duration_ = round_duration / server_count_;
  remaining_slot_count_ = server_count_;
}

void PollScheduler::schedule_slot(CounterTime slot_start) {
  // Reflection at both ends keeps the phase uniform over hosts.
  slot_phase_ = std::abs(slot_phase_ + kMaxPhaseStep * (2 * draw_fraction() - 1));
  slot_phase_ = std::min(slot_phase_, 2 - slot_phase_);
  slot_end_ = slot_start + slot_duration_;
  next_due_ = slot_start +
              Duration{static_cast<std::int64_t>(slot_phase_ * to_nanoseconds(slot_duration_))};
}

double PollScheduler::draw_fraction() {
  return static_cast<std::int32_t>(random_engine_()) * (1.0 / std::minstd_rand::modulus);
}

}  // namespace curlew
