package curlew;

import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Reads the time that curlewd publishes, in Unix nanoseconds. Any number of threads may share one
 * clock, which is released once it is unreachable. The daemon need not have started.
 */
public final class Clock {
  /** A wait notices an interrupt only between two native calls. */
  private static final long MAX_WAIT_STEP_NS = 10_000_000;

  // Each use is followed by a reachability fence, which keeps the cleaner from closing it.
  final long handle;

  /** Opens the runtime directory of the packaged daemon. */
  public Clock() {
    this(Path.of("/run/curlew"));
  }

  public Clock(Path runtimeDirectory) {
    final long openedHandle = Native.openClock(Native.encodePath(runtimeDirectory));
    if (openedHandle == 0) {
      throw new OutOfMemoryError("curlew_open failed");
    }
    handle = openedHandle;
    Native.CLEANER.register(this, () -> Native.closeClock(openedHandle));
  }

  /** Returns the current time, or nothing when unsynchronized. */
  public Optional<Stamp> now() {
    final long[] fields = new long[3];
    final boolean hasTime = Native.readStamp(handle, fields);
    Reference.reachabilityFence(this);
    return hasTime ? Optional.of(new Stamp(fields[0], fields[1], fields[2])) : Optional.empty();
  }

  /** As {@link #now}, with the counter value, the rate and the status. */
  public Optional<Reading> read() {
    final long[] fields = new long[8];
    final boolean hasTime = Native.readReading(handle, fields);
    Reference.reachabilityFence(this);
    if (!hasTime) {
      return Optional.empty();
    }
    return Optional.of(new Reading(fields[0], new Stamp(fields[1], fields[2], fields[3]),
        Double.longBitsToDouble(fields[4]), Double.longBitsToDouble(fields[5]), fields[6] != 0,
        fields[7] != 0));
  }

  /** Returns the raw counter, for {@link StampWriter#appendEvent(Clock, long, long)}. */
  public long readCounter() {
    final long counter = Native.readCounter(handle);
    Reference.reachabilityFence(this);
    return counter;
  }

  /**
   * Returns an instant that certainly had not arrived when the call began. This call and the next
   * three use the proved interval at any width. Without one there is no timestamp, and both tests
   * are false.
   */
  public OptionalLong getCommitTimestamp() {
    final long timeNs = Native.getCommitTimestamp(handle);
    Reference.reachabilityFence(this);
    return timeNs == Native.NO_TIMESTAMP ? OptionalLong.empty() : OptionalLong.of(timeNs);
  }

  /** Returns whether true time is certainly after {@code timeNs}. */
  public boolean hasPassed(long timeNs) {
    final boolean result = Native.hasPassed(handle, timeNs);
    Reference.reachabilityFence(this);
    return result;
  }

  /** Returns whether true time was certainly before {@code timeNs} when the call began. */
  public boolean hasNotArrived(long timeNs) {
    final boolean result = Native.hasNotArrived(handle, timeNs);
    Reference.reachabilityFence(this);
    return result;
  }

  /** Returns true once {@code timeNs} has passed, or false after {@code timeout}. */
  public boolean waitUntilPassed(long timeNs, Duration timeout) throws InterruptedException {
    final long timeoutNs = Math.max(TimeUnit.NANOSECONDS.convert(timeout), 0);
    final long startNs = System.nanoTime();
    long remainingNs = timeoutNs;
    while (!Thread.interrupted()) {
      final long stepNs = Math.min(remainingNs, MAX_WAIT_STEP_NS);
      final boolean hasPassed = Native.waitUntilPassed(handle, timeNs, stepNs);
      Reference.reachabilityFence(this);
      if (hasPassed || stepNs == remainingNs) {
        return hasPassed;
      }
      remainingNs = timeoutNs - (System.nanoTime() - startNs);
    }
    throw new InterruptedException();
  }
}
