//! Bounded, monotonic time from `curlewd`, through the C interface of libcurlew.
//!
//! All times are Unix nanoseconds.
//!
//! ```no_run
//! let clock = curlew::Clock::open(curlew::DEFAULT_RUNTIME_DIR)?;
//! match clock.now() {
//!     Some(stamp) => println!("between {} and {}", stamp.earliest_ns, stamp.latest_ns),
//!     None => println!("unsynchronized"),
//! }
//! # Ok::<(), std::io::Error>(())
//! ```

#![warn(missing_docs)]

mod clock;
mod ffi;
mod stamp_writer;

pub use clock::{Clock, Reading, Stamp, DEFAULT_RUNTIME_DIR};
pub use stamp_writer::{StampWriter, WriterOptions};
