// Usage: java -ea CallsTest.java EMPTY_DIRECTORY RUNTIME_DIR
// The daemon must follow this machine's system clock.

import curlew.Clock;
import curlew.Reading;
import curlew.Stamp;
import curlew.StampFileException;
import curlew.StampWriter;
import curlew.WriterOptions;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Optional;

public final class CallsTest {
  private static final Duration FOREVER = ChronoUnit.FOREVER.getDuration();

  private interface Call {
    void run() throws Exception;
  }

  private static <Failure> Failure expectFailure(Class<Failure> type, Call call) {
    try {
      call.run();
    } catch (Exception failure) {
      return type.cast(failure);
    }
    throw new AssertionError("expected " + type);
  }

  private static long readSystemTimeNs() {
    return ChronoUnit.NANOS.between(Instant.EPOCH, Instant.now());
  }

  private static void testReadingHoldsTheSystemTime(Clock clock) throws Exception {
    final long beforeCounter = clock.readCounter();
    final long beforeNs = readSystemTimeNs();
    final Reading reading = clock.read().orElseThrow();
    for (final Stamp stamp : new Stamp[] {reading.stamp(), clock.now().orElseThrow()}) {
      assert stamp.earliestNs() <= Math.min(stamp.timeNs(), readSystemTimeNs());
      assert stamp.latestNs() >= Math.max(stamp.timeNs(), beforeNs);
    }
    assert beforeCounter <= reading.counter() && reading.counter() <= clock.readCounter();
    assert reading.rateBoundPpb() > 0 && !reading.isRouteCompensated();
    assert clock.hasNotArrived(beforeNs + 60_000_000_000L) && !clock.hasNotArrived(beforeNs);
    assert clock.waitUntilPassed(beforeNs, FOREVER) && clock.hasPassed(beforeNs);
  }

  private static void testClockWithoutADaemonGivesNoNumber(Path directory) throws Exception {
    final Clock clock = new Clock(directory);
    assert clock.now().isEmpty() && clock.read().isEmpty() && clock.getCommitTimestamp().isEmpty();
    assert !clock.hasPassed(0) && !clock.waitUntilPassed(0, Duration.ofMillis(25));
    assert !clock.waitUntilPassed(0, Duration.ofSeconds(Long.MIN_VALUE));
    new Thread(Thread.currentThread()::interrupt).start();
    expectFailure(InterruptedException.class, () -> clock.waitUntilPassed(0, FOREVER));
  }

  private static void testWriterRotatesAndReportsErrors(Clock clock, Path directory)
      throws Exception {
    final WriterOptions options = new WriterOptions(1 << 20, Duration.ZERO, 0, false);
    final StampWriter writer = new StampWriter(directory.resolve("\u00e9.stamps"), options);
    writer.setWatermarkDelay(Duration.ofSeconds(1));
    writer.appendEvent(clock, -1, clock.readCounter());
    writer.appendStamp(Optional.empty(), 1);
    writer.flush();
    writer.close();
    writer.close();
    final Path finishedPath = directory.resolve("\u00e9.00000000.stamps");
    assert Files.exists(finishedPath);
    expectFailure(StampFileException.class, () -> writer.appendEvent(clock, 2));
    final StampFileException failure =
        expectFailure(StampFileException.class, () -> new StampWriter(finishedPath));
    assert failure.getMessage().equals(finishedPath + ": File exists") && !failure.isBufferFull();
    expectFailure(IllegalArgumentException.class, () -> new WriterOptions(-1, FOREVER, 0, false));
  }

  public static void main(String[] arguments) throws Exception {
    final Path directory = Path.of(arguments[0]);
    final Clock clock = new Clock(Path.of(arguments[1]));
    testReadingHoldsTheSystemTime(clock);
    testClockWithoutADaemonGivesNoNumber(directory);
    testWriterRotatesAndReportsErrors(clock, directory);
  }
}
