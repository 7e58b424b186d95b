//! CURLEW_RUNTIME_DIR names the directory of a daemon that follows this machine's system clock.

use std::io::ErrorKind;
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};

use curlew::{Clock, Stamp, StampWriter, WriterOptions};

fn open_clock() -> Clock {
    Clock::open(std::env::var_os("CURLEW_RUNTIME_DIR").expect("CURLEW_RUNTIME_DIR")).unwrap()
}

fn read_system_time_ns() -> i64 {
    UNIX_EPOCH.elapsed().unwrap().as_nanos().try_into().unwrap()
}

#[test]
fn reading_holds_the_system_time() {
    let clock = open_clock();
    let (before_counter, before_ns) = (clock.read_counter(), read_system_time_ns());
    let reading = clock.read().unwrap();
    assert!(reading.stamp.earliest_ns <= read_system_time_ns());
    assert!(reading.stamp.latest_ns >= before_ns);
    assert!((before_counter..=clock.read_counter()).contains(&reading.counter));
    assert!(reading.rate_bound_ppb > 0.0 && !reading.is_route_compensated);
    assert!(clock.has_not_arrived(before_ns + 60_000_000_000) && !clock.has_not_arrived(before_ns));
    assert!(clock.wait_until_passed(before_ns, Duration::MAX) && clock.has_passed(before_ns));
}

#[test]
fn clock_without_a_daemon_gives_no_number() {
    let clock = Clock::open(Path::new(env!("CARGO_TARGET_TMPDIR")).join("absent")).unwrap();
    assert_eq!(
        (clock.now(), clock.read(), clock.get_commit_timestamp()),
        (None, None, None)
    );
    assert!(!clock.has_passed(0) && !clock.wait_until_passed(0, Duration::from_millis(1)));
    assert_eq!(
        Clock::open("a\0b").unwrap_err().kind(),
        ErrorKind::InvalidInput
    );
}

#[test]
fn writer_rotates_and_reports_errors() {
    let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(std::process::id().to_string());
    std::fs::create_dir(&directory).unwrap();
    let options = WriterOptions {
        max_file_size: 1 << 20,
        ..WriterOptions::default()
    };
    let mut writer = StampWriter::create(directory.join("a.stamps"), options).unwrap();
    let clock = open_clock();
    writer.set_watermark_delay(Duration::MAX).unwrap();
    writer
        .append_captured_event(&clock, u64::MAX, clock.read_counter())
        .unwrap();
    writer.append_stamp(None, 1).unwrap();
    drop(clock);
    writer.flush().unwrap();
    drop(writer);
    let finished_path = directory.join("a.00000000.stamps");
    let error = StampWriter::create(finished_path, WriterOptions::default()).unwrap_err();
    assert_eq!(error.kind(), ErrorKind::AlreadyExists);

    let mut writer = StampWriter::create(directory.join("b.stamps"), options).unwrap();
    let stamp = Stamp {
        time_ns: 1,
        earliest_ns: 2,
        latest_ns: 3,
    };
    assert_eq!(
        writer.append_stamp(Some(stamp), 1).unwrap_err().kind(),
        ErrorKind::InvalidInput
    );
}
