//! Usage: record_commit STAMP_FILE [RUNTIME_DIR]

use std::error::Error;
use std::time::Duration;

use curlew::{Clock, StampWriter, WriterOptions, DEFAULT_RUNTIME_DIR};

fn main() -> Result<(), Box<dyn Error>> {
    let mut arguments = std::env::args_os().skip(1);
    let stamp_path = arguments.next().ok_or("expected STAMP_FILE")?;
    let clock = Clock::open(
        arguments
            .next()
            .unwrap_or_else(|| DEFAULT_RUNTIME_DIR.into()),
    )?;
    let mut writer = StampWriter::create(stamp_path, WriterOptions::default())?;

    writer.append_event(&clock, 1)?;
    let timestamp_ns = clock.get_commit_timestamp().ok_or("no proved interval")?;
    while !clock.wait_until_passed(timestamp_ns, Duration::from_secs(1)) {
        eprintln!("the commit still waits for a proved interval");
    }
    writer.append_stamp(clock.now(), 2)?;
    writer.close()?;
    println!("committed at {timestamp_ns}");
    Ok(())
}
