// Usage: RecordCommit.java STAMP_FILE [RUNTIME_DIR]

import curlew.Clock;
import curlew.StampWriter;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;

public final class RecordCommit {
  public static void main(String[] arguments) throws IOException, InterruptedException {
    final Clock clock = arguments.length > 1 ? new Clock(Path.of(arguments[1])) : new Clock();
    try (StampWriter writer = new StampWriter(Path.of(arguments[0]))) {
      writer.appendEvent(clock, 1);
      final long timestampNs =
          clock.getCommitTimestamp().orElseThrow(() -> new IOException("no proved interval"));
      while (!clock.waitUntilPassed(timestampNs, Duration.ofSeconds(1))) {
        System.err.println("the commit still waits for a proved interval");
      }
      writer.appendStamp(clock.now(), 2);
      System.out.println("committed at " + timestampNs);
    }
  }
}
