//! Declares the types and functions of curlew.h, and converts arguments to them.

use std::ffi::{c_void, CString};
use std::io;
use std::os::raw::{c_char, c_int};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::time::Duration;

use crate::Stamp;

pub type ClockHandle = *mut c_void;
pub type FileHandle = *mut c_void;

pub const STATUS_HOLDOVER: i32 = 1;

#[repr(C)]
#[derive(Default)]
pub struct Reading {
    pub counter: u64,
    pub stamp: Stamp,
    pub rate_ppb: f64,
    pub rate_bound_ppb: f64,
    pub status: i32,
    pub route_compensated: i32,
}

#[repr(C)]
pub struct StampFileOptions {
    pub max_file_size: u64,
    pub max_file_age_ns: u64,
    pub buffer_event_count: u64,
    pub refuses_when_full: u32,
}

extern "C" {
    pub fn curlew_open(runtime_dir: *const c_char) -> ClockHandle;
    pub fn curlew_close(clock: ClockHandle);
    pub fn curlew_now(clock: ClockHandle, stamp: &mut Stamp) -> c_int;
    pub fn curlew_read(clock: ClockHandle, reading: &mut Reading) -> c_int;
    pub fn curlew_read_counter(clock: ClockHandle) -> u64;
    pub fn curlew_get_commit_timestamp(clock: ClockHandle, time_ns: &mut i64) -> c_int;
    pub fn curlew_has_passed(clock: ClockHandle, time_ns: i64) -> c_int;
    pub fn curlew_has_not_arrived(clock: ClockHandle, time_ns: i64) -> c_int;
    pub fn curlew_wait_until_passed(clock: ClockHandle, time_ns: i64, timeout_ns: i64) -> c_int;

    pub fn curlew_create_stamp_writer(
        path: *const c_char,
        options: &StampFileOptions,
        file: &mut FileHandle,
    ) -> c_int;
    pub fn curlew_append_stamp(file: FileHandle, stamp: Option<&Stamp>, event_id: u64) -> c_int;
    pub fn curlew_append_event(file: FileHandle, clock: ClockHandle, event_id: u64) -> c_int;
    pub fn curlew_append_captured_event(
        file: FileHandle,
        clock: ClockHandle,
        event_id: u64,
        counter: u64,
    ) -> c_int;
    pub fn curlew_set_watermark_delay(file: FileHandle, delay_ns: i64) -> c_int;
    pub fn curlew_flush_stamp_file(file: FileHandle) -> c_int;
    pub fn curlew_close_stamp_file(file: FileHandle) -> c_int;
}

/// Fails if `path` contains a null byte.
pub fn encode_path(path: &Path) -> io::Result<CString> {
    Ok(CString::new(path.as_os_str().as_bytes())?)
}

/// Saturates at 292 years.
pub fn count_nanoseconds(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}
