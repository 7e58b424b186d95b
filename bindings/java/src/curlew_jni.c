/* The native methods of curlew.Native. */

#include <curlew/curlew.h>
#include <errno.h>
#include <string.h>

#include "curlew_Native.h"

#define NATIVE_METHOD(type, name, ...) \
  JNIEXPORT type JNICALL Java_curlew_Native_##name(JNIEnv* env, jclass owner, ##__VA_ARGS__)

static void* get_pointer(jlong handle) { return (void*)(intptr_t)handle; }

static jlong get_bits(double value) {
  jlong bits;
  memcpy(&bits, &value, sizeof bits);
  return bits;
}

NATIVE_METHOD(jlong, openClock, jbyteArray runtime_directory) {
  jbyte* path = (*env)->GetByteArrayElements(env, runtime_directory, NULL);
  if (path == NULL) {
    return 0;
  }
  curlew_clock* clock = curlew_open((const char*)path);
  (*env)->ReleaseByteArrayElements(env, runtime_directory, path, JNI_ABORT);
  return (intptr_t)clock;
}

NATIVE_METHOD(void, closeClock, jlong clock) { curlew_close(get_pointer(clock)); }

NATIVE_METHOD(jboolean, readStamp, jlong clock, jlongArray fields) {
  curlew_stamp stamp;
  const int status = curlew_now(get_pointer(clock), &stamp);
  const jlong values[] = {stamp.time_ns, stamp.earliest_ns, stamp.latest_ns};
  (*env)->SetLongArrayRegion(env, fields, 0, sizeof values / sizeof *values, values);
  return status == 0;
}

NATIVE_METHOD(jboolean, readReading, jlong clock, jlongArray fields) {
  curlew_reading reading;
  const int status = curlew_read(get_pointer(clock), &reading);
  const jlong values[] = {(jlong)reading.counter,
                          reading.stamp.time_ns,
                          reading.stamp.earliest_ns,
                          reading.stamp.latest_ns,
                          get_bits(reading.rate_ppb),
                          get_bits(reading.rate_bound_ppb),
                          reading.status == CURLEW_HOLDOVER,
                          reading.route_compensated};
  (*env)->SetLongArrayRegion(env, fields, 0, sizeof values / sizeof *values, values);
  return status == 0;
}

NATIVE_METHOD(jlong, readCounter, jlong clock) {
  return (jlong)curlew_read_counter(get_pointer(clock));
}

NATIVE_METHOD(jlong, getCommitTimestamp, jlong clock) {
  int64_t time_ns = 0;
  return curlew_get_commit_timestamp(get_pointer(clock), &time_ns) == 0 ? time_ns : INT64_MIN;
}

NATIVE_METHOD(jboolean, hasPassed, jlong clock, jlong time_ns) {
  return curlew_has_passed(get_pointer(clock), time_ns);
}

NATIVE_METHOD(jboolean, hasNotArrived, jlong clock, jlong time_ns) {
  return curlew_has_not_arrived(get_pointer(clock), time_ns);
}

NATIVE_METHOD(jboolean, waitUntilPassed, jlong clock, jlong time_ns, jlong timeout_ns) {
  return curlew_wait_until_passed(get_pointer(clock), time_ns, timeout_ns);
}

NATIVE_METHOD(jint, createWriter, jbyteArray encoded_path, jlong max_file_size,
              jlong max_file_age_ns, jlong buffer_event_count, jboolean refuses_when_full,
              jlongArray result) {
  const curlew_stamp_file_options options = {max_file_size, max_file_age_ns, buffer_event_count,
                                             refuses_when_full};
  jbyte* path = (*env)->GetByteArrayElements(env, encoded_path, NULL);
  if (path == NULL) {
    return ENOMEM;
  }
  curlew_stamp_file* file = NULL;
  const int error_number = curlew_create_stamp_writer((const char*)path, &options, &file);
  (*env)->ReleaseByteArrayElements(env, encoded_path, path, JNI_ABORT);
  const jlong handle = (intptr_t)file;
  (*env)->SetLongArrayRegion(env, result, 0, 1, &handle);
  return error_number;
}

NATIVE_METHOD(jint, appendStamp, jlong file, jlong time_ns, jlong earliest_ns, jlong latest_ns,
              jlong event_id) {
  const curlew_stamp stamp = {time_ns, earliest_ns, latest_ns};
  return curlew_append_stamp(get_pointer(file), &stamp, event_id);
}

NATIVE_METHOD(jint, appendEvent, jlong file, jlong clock, jlong event_id) {
  return curlew_append_event(get_pointer(file), get_pointer(clock), event_id);
}

NATIVE_METHOD(jint, appendCapturedEvent, jlong file, jlong clock, jlong event_id, jlong counter) {
  return curlew_append_captured_event(get_pointer(file), get_pointer(clock), event_id, counter);
}

NATIVE_METHOD(jint, setWatermarkDelay, jlong file, jlong delay_ns) {
  return curlew_set_watermark_delay(get_pointer(file), delay_ns);
}

NATIVE_METHOD(jint, flushWriter, jlong file) { return curlew_flush_stamp_file(get_pointer(file)); }

NATIVE_METHOD(jint, closeWriter, jlong file) { return curlew_close_stamp_file(get_pointer(file)); }

NATIVE_METHOD(jstring, describeError, jint error_number) {
  return (*env)->NewStringUTF(env, curlew_describe_stamp_error(error_number));
}

NATIVE_METHOD(jint, getBufferFullErrorNumber) { return ENOBUFS; }
