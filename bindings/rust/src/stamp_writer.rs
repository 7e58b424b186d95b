use std::io;
use std::mem::ManuallyDrop;
use std::os::raw::c_int;
use std::path::Path;
use std::time::Duration;

use crate::{ffi, Clock, Stamp};

/// The fields of `curlew_stamp_file_options` in curlew.h. Zero selects the default of each.
#[derive(Clone, Copy, Debug, Default)]
pub struct WriterOptions {
    /// Starts a new numbered file before one exceeds this many bytes.
    pub max_file_size: u64,
    /// Starts a new numbered file this long after a file's first event.
    pub max_file_age: Duration,
    /// The most unwritten events.
    pub buffer_event_count: u64,
    /// If the buffer is full, an append fails with `ENOBUFS` instead of waiting for the disk.
    pub refuses_when_full: bool,
}

/// Records events for `curlewctl merge`, which background threads write.
///
/// Dropping it closes the file too, but only [`close`](Self::close) reports an error.
#[derive(Debug)]
pub struct StampWriter {
    handle: ffi::FileHandle,
}

// SAFETY: curlew.h lets one thread at a time use a writer, which `&mut self` ensures.
unsafe impl Send for StampWriter {}
unsafe impl Sync for StampWriter {}

#[inline]
fn check_result(error_number: c_int) -> io::Result<()> {
    match error_number {
        0 => Ok(()),
        _ => Err(io::Error::from_raw_os_error(error_number)),
    }
}

// SAFETY, of each call: `handle` is open until `close` or `drop`, and libcurlew keeps no argument.
impl StampWriter {
    /// Never overwrites a file.
    pub fn create(path: impl AsRef<Path>, options: WriterOptions) -> io::Result<Self> {
        let path = ffi::encode_path(path.as_ref())?;
        let options = ffi::StampFileOptions {
            max_file_size: options.max_file_size,
            max_file_age_ns: ffi::count_nanoseconds(options.max_file_age).unsigned_abs(),
            buffer_event_count: options.buffer_event_count,
            refuses_when_full: options.refuses_when_full.into(),
        };
        let mut handle = std::ptr::null_mut();
        check_result(unsafe {
            ffi::curlew_create_stamp_writer(path.as_ptr(), &options, &mut handle)
        })?;
        Ok(Self { handle })
    }

    /// Buffers an event that happens now. While the clock is unsynchronized, the event keeps the
    /// estimate and the proved interval, however wide.
    #[inline]
    pub fn append_event(&mut self, clock: &Clock, event_id: u64) -> io::Result<()> {
        check_result(unsafe { ffi::curlew_append_event(self.handle, clock.handle, event_id) })
    }

    /// The same for an event at `counter`, a result of [`Clock::read_counter`] from the last second.
    #[inline]
    pub fn append_captured_event(
        &mut self,
        clock: &Clock,
        event_id: u64,
        counter: u64,
    ) -> io::Result<()> {
        check_result(unsafe {
            ffi::curlew_append_captured_event(self.handle, clock.handle, event_id, counter)
        })
    }

    /// Buffers an event with a result of [`Clock::now`]. `None` records it as unsynchronized, with
    /// the estimate for the time of this call.
    #[inline]
    pub fn append_stamp(&mut self, stamp: Option<Stamp>, event_id: u64) -> io::Result<()> {
        check_result(unsafe { ffi::curlew_append_stamp(self.handle, stamp.as_ref(), event_id) })
    }

    /// Declares how long after its instant an event may be appended. The default is 100 ms.
    pub fn set_watermark_delay(&mut self, delay: Duration) -> io::Result<()> {
        let delay_ns = ffi::count_nanoseconds(delay);
        check_result(unsafe { ffi::curlew_set_watermark_delay(self.handle, delay_ns) })
    }

    /// Writes the buffered events, so that they survive a crash of the process.
    pub fn flush(&mut self) -> io::Result<()> {
        check_result(unsafe { ffi::curlew_flush_stamp_file(self.handle) })
    }

    /// Marks the file as complete and syncs it to disk. Repeats any earlier error.
    pub fn close(self) -> io::Result<()> {
        check_result(unsafe { ffi::curlew_close_stamp_file(ManuallyDrop::new(self).handle) })
    }
}

impl Drop for StampWriter {
    fn drop(&mut self) {
        // SAFETY: `close` does not drop the writer, so `handle` is still open.
        unsafe { ffi::curlew_close_stamp_file(self.handle) };
    }
}
