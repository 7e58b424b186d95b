// Usage: CallCost.java STAMP_FILE RUNTIME_DIR
// Prints the median cost of each call, for a synchronized daemon.

import curlew.Clock;
import curlew.StampWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;

public final class CallCost {
  private static final int ROUND_COUNT = 11;
  private static final int CALL_COUNT = 200_000;

  private interface Call {
    boolean run() throws Exception;
  }

  private static void measureCall(String name, Call call) throws Exception {
    final long[] durationsNs = new long[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; ++round) {
      final long startNs = System.nanoTime();
      for (int index = 0; index < CALL_COUNT; ++index) {
        if (!call.run()) {
          throw new IllegalStateException(name + " failed");
        }
      }
      durationsNs[round] = System.nanoTime() - startNs;
    }
    Arrays.sort(durationsNs);
    System.out.printf("%s: %.1f ns%n", name, (double) durationsNs[ROUND_COUNT / 2] / CALL_COUNT);
  }

  public static void main(String[] arguments) throws Exception {
    final Clock clock = new Clock(Path.of(arguments[1]));
    final var stamp = clock.now();
    measureCall("now", () -> clock.now().isPresent());
    measureCall("read", () -> clock.read().isPresent());
    measureCall("readCounter", () -> clock.readCounter() != 0);
    measureCall("getCommitTimestamp", () -> clock.getCommitTimestamp().isPresent());
    measureCall("hasPassed", () -> clock.hasPassed(0));
    measureCall("hasNotArrived", () -> clock.hasNotArrived(Long.MAX_VALUE));
    measureCall("waitUntilPassed", () -> clock.waitUntilPassed(0, Duration.ZERO));
    try (StampWriter writer = new StampWriter(Path.of(arguments[0]))) {
      measureCall("appendStamp", () -> {
        writer.appendStamp(stamp, 1);
        return true;
      });
      measureCall("appendEvent", () -> {
        writer.appendEvent(clock, 1);
        return true;
      });
    }
  }
}
