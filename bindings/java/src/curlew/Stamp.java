package curlew;

/** Unix nanoseconds. The interval holds both true time and {@code timeNs}. */
public record Stamp(long timeNs, long earliestNs, long latestNs) {}
