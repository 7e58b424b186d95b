/* The C interface of libcurlew. docs/library.md has examples. */
#pragma once

#include <stddef.h>
#include <stdint.h>

#define CURLEW_EXPORT __attribute__((visibility("default")))

#ifdef __cplusplus
extern "C" {
#endif

#define CURLEW_DEFAULT_RUNTIME_DIR "/run/curlew"

enum curlew_status {
  CURLEW_SYNCHRONIZED = 0,
  CURLEW_HOLDOVER = 1,       /* A valid answer with no fresh quorum. */
  CURLEW_UNSYNCHRONIZED = 2, /* No answer: the error may exceed 1 ms. */
  CURLEW_TOO_OLD = 3,        /* No answer: the page no longer holds the counter's segment. */
  CURLEW_UNKNOWN = 4         /* No answer: a system time matches no unique instant. */
};

/* Unix nanoseconds. [earliest_ns, latest_ns] holds both true time and time_ns. */
typedef struct curlew_stamp {
  int64_t time_ns;
  int64_t earliest_ns;
  int64_t latest_ns;
} curlew_stamp;

/* Without an answer, every field except `counter` and `status` is 0. */
typedef struct curlew_reading {
  uint64_t counter;
  curlew_stamp stamp;
  double rate_ppb; /* Positive when the counter runs fast. */
  double rate_bound_ppb;
  int32_t status; /* enum curlew_status */
  int32_t route_compensated;
} curlew_reading;

/* Any number of threads may use one clock at once, and it stays valid across fork(). */
typedef struct curlew_clock curlew_clock;

/* Opens the clock that curlewd publishes in `runtime_dir` (NULL: the default). The daemon need not
 * have started yet. Returns NULL only when out of memory. */
CURLEW_EXPORT curlew_clock* curlew_open(const char* runtime_dir);

/* Accepts NULL. */
CURLEW_EXPORT void curlew_close(curlew_clock* clock);

/* Returns 0 and the current time, or CURLEW_UNSYNCHRONIZED and a zeroed `stamp`. The time is at
 * least that of every call on this host that returned before this one started. */
CURLEW_EXPORT int curlew_now(curlew_clock* clock, curlew_stamp* stamp);

/* As curlew_now(), with the counter value, the rate and the holdover status. */
CURLEW_EXPORT int curlew_read(curlew_clock* clock, curlew_reading* reading);

/* Returns the raw counter, for curlew_convert_counters(). Returns 0 until the daemon has started.
 */
CURLEW_EXPORT uint64_t curlew_read_counter(curlew_clock* clock);

/* Converts `count` past counter values into the stamps that curlew_now() gave at those values.
 * statuses[i] is an enum curlew_status; stamps[i] is zeroed if there is no answer. Returns the
 * number of values without an answer. */
CURLEW_EXPORT size_t curlew_convert_counters(curlew_clock* clock, const uint64_t* counters,
                                             size_t count, curlew_stamp* stamps, uint8_t* statuses);

/* The next four functions use the proved interval at any width, so they also work while
 * curlew_now() has no answer. Without such an interval there is no timestamp, and the tests give 0.
 *
 * Returns 0 and an instant that certainly had not arrived when the call began, or else
 * CURLEW_UNSYNCHRONIZED and 0. It is no estimate of the time, and can be below an earlier result.
 */
CURLEW_EXPORT int curlew_get_commit_timestamp(curlew_clock* clock, int64_t* time_ns);

/* Returns 1 if true time is certainly after `time_ns`, and otherwise 0. */
CURLEW_EXPORT int curlew_has_passed(curlew_clock* clock, int64_t time_ns);

/* Returns 1 if true time was certainly before `time_ns` when the call began, and otherwise 0. */
CURLEW_EXPORT int curlew_has_not_arrived(curlew_clock* clock, int64_t time_ns);

/* Returns 1 once curlew_has_passed() does, or 0 after `timeout_ns`. A signal does not end the wait.
 * It sleeps, and spins for at most the last 0.2 ms. */
CURLEW_EXPORT int curlew_wait_until_passed(curlew_clock* clock, int64_t time_ns,
                                           int64_t timeout_ns);

/* Converts recent CLOCK_REALTIME timestamps, such as those of SO_TIMESTAMPING and libpcap. One
 * thread at a time may use it. */
typedef struct curlew_converter curlew_converter;

/* Call it before opening the socket or other source of the timestamps. `clock` must stay open while
 * the converter is used. Returns 0 or an errno value. */
CURLEW_EXPORT int curlew_create_converter(curlew_clock* clock, curlew_converter** converter);

/* Accepts NULL. */
CURLEW_EXPORT void curlew_close_converter(curlew_converter* converter);

/* Declares that the system clock's frequency stays within `max_slew_ppm` of a constant between two
 * conversions. Without it, an interval covers the kernel's fastest slew, and so grows by 30% of the
 * time to the nearest conversion. */
CURLEW_EXPORT void curlew_declare_max_slew(curlew_converter* converter, uint32_t max_slew_ppm);

/* Returns 0 and the stamp of the instant, in the last 10 s, at which the system clock showed
 * `system_time_ns`; or else an enum curlew_status and a zeroed `stamp`. `resolution_ns` is 1 for a
 * struct timespec and 1000 for a struct timeval. */
CURLEW_EXPORT int curlew_convert_system_time(curlew_converter* converter, int64_t system_time_ns,
                                             uint32_t resolution_ns, curlew_stamp* stamp);

/* As curlew_convert_system_time() for `count` times, with 3 system calls in all. It is fastest for
 * ascending times. statuses[i] is an enum curlew_status; stamps[i] is zeroed if there is no answer.
 * Returns the number of times without an answer. */
CURLEW_EXPORT size_t curlew_convert_system_times(curlew_converter* converter,
                                                 const int64_t* system_times_ns, size_t count,
                                                 uint32_t resolution_ns, curlew_stamp* stamps,
                                                 uint8_t* statuses);

/* A binary file of stamps for `curlewctl merge`, used by one thread at a time. Background threads
 * write the buffered events every 20 ms and sync them every 0.5 s; exit() and fork() write them
 * too. A writer belongs to the process that created it: in a forked child, every call fails with
 * EBUSY and leaves the files alone. The application must not close the writer's descriptors.
 *
 * The functions return 0 or an errno value (EBADF for a NULL `file`). After a failure other than
 * ENOBUFS, every later call fails too. */
typedef struct curlew_stamp_file curlew_stamp_file;

/* Zero selects the default of each field. */
typedef struct curlew_stamp_file_options {
  /* Either limit enables rotation: "a.stamps" becomes "a.00000000.stamps" and so on, after the
   * highest number so far. Until it is finished and durable, a file is "a.00000000.open.stamps".
   * The size is in bytes, and at least 168; a file with one event may take up to 482. */
  uint64_t max_file_size;
  uint64_t max_file_age_ns;
  /* The most unwritten events, of up to 32 bytes each. The default is 4,194,304, and the maximum
   * 2^32. */
  uint64_t buffer_event_count;
  /* Nonzero: if the buffer is full, an append fails instead of waiting for the disk. */
  uint32_t refuses_when_full;
} curlew_stamp_file_options;

/* `options` may be NULL. Fails with EEXIST if `path` exists and rotation is off, and with EINVAL if
 * an option is out of range. */
CURLEW_EXPORT int curlew_create_stamp_writer(const char* path,
                                             const curlew_stamp_file_options* options,
                                             curlew_stamp_file** file);

/* As curlew_create_stamp_writer() with the default options. */
CURLEW_EXPORT int curlew_create_stamp_file(const char* path, curlew_stamp_file** file);

/* Buffers one event, without a system call or a lock unless the buffer is full or the event is the
 * first of its clock. A NULL or zeroed `stamp` records it as unsynchronized, with the estimate for
 * the time of this call from the clock that the thread read last. Fails with EINVAL if the time is
 * outside the interval, or over 4 s from one of its ends. With `refuses_when_full`, fails with
 * ENOBUFS if the buffer is full: the file counts the event as refused, unless the next call repeats
 * its identifier and its stamp or captured counter.
 *
 * The merge treats files of one daemon as certainly ordered only if each `stamp` was the result of
 * the calling thread's latest curlew_now() or curlew_read(). */
CURLEW_EXPORT int curlew_append_stamp(curlew_stamp_file* file, const curlew_stamp* stamp,
                                      uint64_t event_id);

/* As curlew_append_stamp() for an event that happens now, but stores only the counter, which a
 * background thread converts. The event gets what curlew_now() would have given; or else the
 * estimate, with the proved interval however wide it is. `clock` may be closed after the call. */
CURLEW_EXPORT int curlew_append_event(curlew_stamp_file* file, const curlew_clock* clock,
                                      uint64_t event_id);

/* The same for an event at `counter`, a result of curlew_read_counter(clock) from the last second.
 * An older one may get only an estimate. Such events are ordered only by their intervals. */
CURLEW_EXPORT int curlew_append_captured_event(curlew_stamp_file* file, const curlew_clock* clock,
                                               uint64_t event_id, uint64_t counter);

#define CURLEW_DEFAULT_WATERMARK_DELAY_NS 100000000

/* Declares how long after its instant an event may be appended. The file's watermarks tell readers
 * to expect no older one; such an event is still recorded. Fails with EINVAL if it is negative. */
CURLEW_EXPORT int curlew_set_watermark_delay(curlew_stamp_file* file, int64_t delay_ns);

/* Writes the buffered events, so that they survive a crash of the process. If there are any, its
 * entry is a cancellation point, which leaves them buffered. */
CURLEW_EXPORT int curlew_flush_stamp_file(curlew_stamp_file* file);

/* Does what exit() does for `file`, for a process that ends with _exit(): writes the buffered
 * events, and waits until the rotated files are on disk. `file` stays usable. */
CURLEW_EXPORT int curlew_prepare_exit(curlew_stamp_file* file);

/* Marks the file as complete and syncs it to disk. Frees `file`, also on failure. Returns ENOBUFS
 * if the file is complete except for refused events. */
CURLEW_EXPORT int curlew_close_stamp_file(curlew_stamp_file* file);

/* As strerror() for a result of the functions above, but also explains EBUSY. */
CURLEW_EXPORT const char* curlew_describe_stamp_error(int error_number);

#ifdef __cplusplus
}
#endif
