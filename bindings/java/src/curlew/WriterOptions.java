package curlew;

import java.time.Duration;

/** The fields of {@code curlew_stamp_file_options} in curlew.h. Zero selects each default. */
public record WriterOptions(
    long maxFileSize, Duration maxFileAge, long bufferEventCount, boolean refusesWhenFull) {
  public static final WriterOptions DEFAULT = new WriterOptions(0, Duration.ZERO, 0, false);

  public WriterOptions {
    if (maxFileSize < 0 || maxFileAge.isNegative() || bufferEventCount < 0) {
      throw new IllegalArgumentException(String.format(
          "maxFileSize, maxFileAge and bufferEventCount must not be negative, got %d, %s and %d",
          maxFileSize, maxFileAge, bufferEventCount));
    }
  }
}
