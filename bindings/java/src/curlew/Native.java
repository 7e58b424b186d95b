package curlew;

import java.lang.ref.Cleaner;
import java.nio.charset.Charset;
import java.nio.file.Path;

/** The functions of curlew.h, with each pointer as a long. */
final class Native {
  static final Cleaner CLEANER = Cleaner.create();

  /** What getCommitTimestamp() returns without a proved interval. */
  static final long NO_TIMESTAMP = Long.MIN_VALUE;

  static {
    System.loadLibrary("curlew_jni");
  }

  private Native() {}

  /** Returns the bytes that java.nio.file passes to the kernel, ended by a null byte. */
  static byte[] encodePath(Path path) {
    return (path.toFile().getPath() + '\0')
        .getBytes(Charset.forName(System.getProperty("sun.jnu.encoding")));
  }

  static native long openClock(byte[] runtimeDirectory);

  static native void closeClock(long clock);

  /** Stores the three fields of a stamp. */
  static native boolean readStamp(long clock, long[] fields);

  /** Stores the fields of a Reading in their order, with each double as its bits. */
  static native boolean readReading(long clock, long[] fields);

  static native long readCounter(long clock);

  static native long getCommitTimestamp(long clock);

  static native boolean hasPassed(long clock, long timeNs);

  static native boolean hasNotArrived(long clock, long timeNs);

  static native boolean waitUntilPassed(long clock, long timeNs, long timeoutNs);

  /** Stores the writer in {@code file[0]}. This and the following return 0 or an errno value. */
  static native int createWriter(byte[] path, long maxFileSize, long maxFileAgeNs,
      long bufferEventCount, boolean refusesWhenFull, long[] file);

  static native int appendStamp(
      long file, long timeNs, long earliestNs, long latestNs, long eventId);

  static native int appendEvent(long file, long clock, long eventId);

  static native int appendCapturedEvent(long file, long clock, long eventId, long counter);

  static native int setWatermarkDelay(long file, long delayNs);

  static native int flushWriter(long file);

  static native int closeWriter(long file);

  static native String describeError(int errorNumber);

  static native int getBufferFullErrorNumber();
}
