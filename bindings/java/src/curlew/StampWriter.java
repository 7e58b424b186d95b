package curlew;

import java.io.Closeable;
import java.io.Flushable;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Records events for {@code curlewctl merge}, which background threads write. It is thread-safe,
 * but each capture thread should have its own. An event identifier is an unsigned 64-bit number.
 */
public final class StampWriter implements Closeable, Flushable {
  private static final Stamp EMPTY_STAMP = new Stamp(0, 0, 0);

  private final Path path;
  /** 0 once closed, for which libcurlew returns EBADF. */
  private long handle;

  public StampWriter(Path path) throws StampFileException {
    this(path, WriterOptions.DEFAULT);
  }

  /** Never overwrites a file. */
  public StampWriter(Path path, WriterOptions options) throws StampFileException {
    this.path = path;
    final long[] file = new long[1];
    checkResult(Native.createWriter(Native.encodePath(path), options.maxFileSize(),
        TimeUnit.NANOSECONDS.convert(options.maxFileAge()), options.bufferEventCount(),
        options.refusesWhenFull(), file));
    handle = file[0];
  }

  /**
   * Buffers an event that happens now. While the clock is unsynchronized, the event keeps the
   * estimate and the proved interval, however wide.
   */
  public synchronized void appendEvent(Clock clock, long eventId) throws StampFileException {
    checkResult(Native.appendEvent(handle, clock.handle, eventId));
    Reference.reachabilityFence(clock);
  }

  /** The same for an event at a result of {@link Clock#readCounter} from the last second. */
  public synchronized void appendEvent(Clock clock, long eventId, long counter)
      throws StampFileException {
    checkResult(Native.appendCapturedEvent(handle, clock.handle, eventId, counter));
    Reference.reachabilityFence(clock);
  }

  /**
   * Buffers an event with a result of {@link Clock#now}. An empty one records it as unsynchronized,
   * with the estimate for the time of this call.
   */
  public synchronized void appendStamp(Optional<Stamp> stamp, long eventId)
      throws StampFileException {
    final Stamp fields = stamp.orElse(EMPTY_STAMP);
    checkResult(Native.appendStamp(
        handle, fields.timeNs(), fields.earliestNs(), fields.latestNs(), eventId));
  }

  /** Declares how long after its instant an event may be appended. The default is 100 ms. */
  public synchronized void setWatermarkDelay(Duration delay) throws StampFileException {
    checkResult(Native.setWatermarkDelay(handle, TimeUnit.NANOSECONDS.convert(delay)));
  }

  /** Writes the buffered events, so that they survive a crash of the process. */
  @Override
  public synchronized void flush() throws StampFileException {
    checkResult(Native.flushWriter(handle));
  }

  /** Marks the file as complete and syncs it to disk. Later calls do nothing. */
  @Override
  public synchronized void close() throws StampFileException {
    final long openHandle = handle;
    handle = 0;
    if (openHandle != 0) {
      checkResult(Native.closeWriter(openHandle));
    }
  }

  private void checkResult(int errorNumber) throws StampFileException {
    if (errorNumber != 0) {
      throw new StampFileException(path, errorNumber);
    }
  }
}
