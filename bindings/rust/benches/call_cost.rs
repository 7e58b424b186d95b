//! Prints the median cost of each call. CURLEW_RUNTIME_DIR names a synchronized daemon's directory.

use std::time::{Duration, Instant};

use curlew::{Clock, StampWriter, WriterOptions};

const ROUND_COUNT: usize = 11;
const CALL_COUNT: u32 = 200_000;

fn measure_call(name: &str, mut call: impl FnMut() -> bool) {
    let mut durations = [Duration::ZERO; ROUND_COUNT].map(|_| {
        let start_time = Instant::now();
        assert!((0..CALL_COUNT).all(|_| call()), "{name} failed");
        start_time.elapsed()
    });
    durations.sort();
    let cost_ns = durations[ROUND_COUNT / 2].as_secs_f64() * 1e9 / f64::from(CALL_COUNT);
    println!("{name}: {cost_ns:.1} ns");
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let clock = Clock::open(std::env::var("CURLEW_RUNTIME_DIR")?)?;
    let path = std::env::temp_dir().join(format!("call-cost-{}.stamps", std::process::id()));
    let mut writer = StampWriter::create(&path, WriterOptions::default())?;
    let stamp = clock.now();
    measure_call("now", || clock.now().is_some());
    measure_call("read", || clock.read().is_some());
    measure_call("read_counter", || clock.read_counter() != 0);
    measure_call("get_commit_timestamp", || {
        clock.get_commit_timestamp().is_some()
    });
    measure_call("has_passed", || clock.has_passed(0));
    measure_call("has_not_arrived", || clock.has_not_arrived(i64::MAX));
    measure_call("wait_until_passed", || {
        clock.wait_until_passed(0, Duration::ZERO)
    });
    measure_call("append_stamp", || writer.append_stamp(stamp, 1).is_ok());
    measure_call("append_event", || writer.append_event(&clock, 1).is_ok());
    writer.close()?;
    Ok(std::fs::remove_file(path)?)
}
