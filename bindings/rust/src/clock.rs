use std::io;
use std::path::Path;
use std::time::Duration;

use crate::ffi;

/// The runtime directory of the packaged daemon.
pub const DEFAULT_RUNTIME_DIR: &str = "/run/curlew";

/// A time, and an interval that holds both it and true time.
#[repr(C)]
#[derive(Clone, Copy, Debug, Default, Eq, Hash, PartialEq)]
pub struct Stamp {
    /// The estimate, which never goes backward on a host.
    pub time_ns: i64,
    /// The lower bound.
    pub earliest_ns: i64,
    /// The upper bound, which can decrease between two reads.
    pub latest_ns: i64,
}

/// A stamp with the counter value, the rate and the status.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Reading {
    /// The raw counter at the read.
    pub counter: u64,
    /// What [`Clock::now`] gives.
    pub stamp: Stamp,
    /// The counter's frequency error, positive when it runs fast.
    pub rate_ppb: f64,
    /// The maximum error of `rate_ppb`.
    pub rate_bound_ppb: f64,
    /// The answer is valid, but rests on no fresh quorum.
    pub is_holdover: bool,
    /// An end of the interval rests on an assumption about the paths, and is not proved.
    pub is_route_compensated: bool,
}

/// Reads the time that `curlewd` publishes. Any number of threads may share one clock.
#[derive(Debug)]
pub struct Clock {
    pub(crate) handle: ffi::ClockHandle,
}

// SAFETY: curlew.h lets any number of threads use a clock at once.
unsafe impl Send for Clock {}
unsafe impl Sync for Clock {}

// SAFETY, of each call: `handle` is open until `drop`, and the other arguments outlive the call.
impl Clock {
    /// The daemon need not have started.
    pub fn open(runtime_directory: impl AsRef<Path>) -> io::Result<Self> {
        let path = ffi::encode_path(runtime_directory.as_ref())?;
        let handle = unsafe { ffi::curlew_open(path.as_ptr()) };
        if handle.is_null() {
            return Err(io::ErrorKind::OutOfMemory.into());
        }
        Ok(Self { handle })
    }

    /// Returns the current time, or `None` when unsynchronized.
    #[inline]
    pub fn now(&self) -> Option<Stamp> {
        let mut stamp = Stamp::default();
        (unsafe { ffi::curlew_now(self.handle, &mut stamp) } == 0).then_some(stamp)
    }

    /// As [`now`](Self::now), with the counter value, the rate and the status.
    pub fn read(&self) -> Option<Reading> {
        let mut reading = ffi::Reading::default();
        (unsafe { ffi::curlew_read(self.handle, &mut reading) } == 0).then_some(Reading {
            counter: reading.counter,
            stamp: reading.stamp,
            rate_ppb: reading.rate_ppb,
            rate_bound_ppb: reading.rate_bound_ppb,
            is_holdover: reading.status == ffi::STATUS_HOLDOVER,
            is_route_compensated: reading.route_compensated != 0,
        })
    }

    /// Returns the raw counter, for [`append_captured_event`](crate::StampWriter::append_captured_event).
    #[inline]
    pub fn read_counter(&self) -> u64 {
        unsafe { ffi::curlew_read_counter(self.handle) }
    }

    /// Returns an instant that certainly had not arrived when the call began.
    ///
    /// This call and the next three use the proved interval at any width. Without one there is no
    /// timestamp, and both tests are false.
    #[inline]
    pub fn get_commit_timestamp(&self) -> Option<i64> {
        let mut time_ns = 0;
        let status = unsafe { ffi::curlew_get_commit_timestamp(self.handle, &mut time_ns) };
        (status == 0).then_some(time_ns)
    }

    /// Returns whether true time is certainly after `time_ns`.
    #[inline]
    #[must_use]
    pub fn has_passed(&self, time_ns: i64) -> bool {
        unsafe { ffi::curlew_has_passed(self.handle, time_ns) != 0 }
    }

    /// Returns whether true time was certainly before `time_ns` when the call began.
    #[inline]
    #[must_use]
    pub fn has_not_arrived(&self, time_ns: i64) -> bool {
        unsafe { ffi::curlew_has_not_arrived(self.handle, time_ns) != 0 }
    }

    /// Blocks the thread, and returns true once `time_ns` has passed, or false after `timeout`.
    #[must_use]
    pub fn wait_until_passed(&self, time_ns: i64, timeout: Duration) -> bool {
        let timeout_ns = ffi::count_nanoseconds(timeout);
        unsafe { ffi::curlew_wait_until_passed(self.handle, time_ns, timeout_ns) != 0 }
    }
}

impl Drop for Clock {
    fn drop(&mut self) {
        // SAFETY: no borrow of the clock remains.
        unsafe { ffi::curlew_close(self.handle) }
    }
}
