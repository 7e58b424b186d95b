#include "curlew/curlew.h"

#include <cerrno>
#include <new>
#include <system_error>

#include "client/c_clock.h"
#include "curlew/system_time_converter.h"

curlew_clock* curlew_open(const char* runtime_dir) {
  try {
    return new curlew_clock(runtime_dir != nullptr ? runtime_dir : CURLEW_DEFAULT_RUNTIME_DIR);
  } catch (const std::bad_alloc&) {
    errno = ENOMEM;
    return nullptr;
  }
}

void curlew_close(curlew_clock* clock) { delete clock; }

int curlew_now(curlew_clock* clock, curlew_stamp* stamp) {
  // A local stamp stays in registers.
  if (curlew_stamp result; clock->try_read_inline(result)) [[likely]] {
    *stamp = result;
    return 0;
  }
  return clock->read_stamp(*stamp);
}

int curlew_read(curlew_clock* clock, curlew_reading* reading) {
  const curlew::Reading answer = clock->read();
  *reading = {.counter = answer.counter,
              .stamp = {answer.time_ns, answer.earliest_ns, answer.latest_ns},
              .rate_ppb = answer.rate_ppb,
              .rate_bound_ppb = answer.rate_bound_ppb,
              .status = static_cast<std::int32_t>(answer.status),
              .route_compensated = answer.route_compensated};
  return answer.has_time() ? 0 : CURLEW_UNSYNCHRONIZED;
}

uint64_t curlew_read_counter(curlew_clock* clock) { return clock->read_counter(); }

size_t curlew_convert_counters(curlew_clock* clock, const uint64_t* counters, size_t count,
                               curlew_stamp* stamps, uint8_t* statuses) {
  return clock->convert_counters({counters, count}, {stamps, count},
                                 {reinterpret_cast<curlew::ClockStatus*>(statuses), count});
}

int curlew_get_commit_timestamp(curlew_clock* clock, int64_t* time_ns) {
  const std::optional<std::int64_t> timestamp_ns = clock->get_commit_timestamp();
  *time_ns = timestamp_ns.value_or(0);
  return timestamp_ns ? 0 : CURLEW_UNSYNCHRONIZED;
}

int curlew_has_passed(curlew_clock* clock, int64_t time_ns) { return clock->has_passed(time_ns); }

int curlew_has_not_arrived(curlew_clock* clock, int64_t time_ns) {
  return clock->has_not_arrived(time_ns);
}

int curlew_wait_until_passed(curlew_clock* clock, int64_t time_ns, int64_t timeout_ns) {
  return clock->wait_until_passed(time_ns, std::chrono::nanoseconds{timeout_ns});
}

struct curlew_converter : curlew::SystemTimeConverter {
  using SystemTimeConverter::SystemTimeConverter;
};

int curlew_create_converter(curlew_clock* clock, curlew_converter** converter) {
  *converter = nullptr;
  try {
    *converter = new curlew_converter(*clock);
    return 0;
  } catch (const std::system_error& error) {
    return error.code().value();
  } catch (const std::bad_alloc&) {
    return ENOMEM;
  }
}

void curlew_close_converter(curlew_converter* converter) { delete converter; }

void curlew_declare_max_slew(curlew_converter* converter, uint32_t max_slew_ppm) {
  converter->declare_max_slew(max_slew_ppm);
}

int curlew_convert_system_time(curlew_converter* converter, int64_t system_time_ns,
                               uint32_t resolution_ns, curlew_stamp* stamp) {
  const curlew::Reading reading = converter->convert_system_time(system_time_ns, resolution_ns);
  *stamp = {reading.time_ns, reading.earliest_ns, reading.latest_ns};
  return reading.has_time() ? 0 : static_cast<int>(reading.status);
}

size_t curlew_convert_system_times(curlew_converter* converter, const int64_t* system_times_ns,
                                   size_t count, uint32_t resolution_ns, curlew_stamp* stamps,
                                   uint8_t* statuses) {
  return converter->convert_system_times({system_times_ns, count}, {stamps, count},
                                         {reinterpret_cast<curlew::ClockStatus*>(statuses), count},
                                         resolution_ns);
}
