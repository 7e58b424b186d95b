// Usage: commit_wait [RUNTIME_DIR]

#include <curlew/chrono_clock.h>

#include <iostream>

int main(int argc, char** argv) {
  using namespace std::chrono_literals;
  const curlew::Clock clock(argc > 1 ? argv[1] : CURLEW_DEFAULT_RUNTIME_DIR);
  const curlew::ChronoClock chrono_clock(clock);

  // A database holds the transaction's locks from here on.
  const auto timestamp = chrono_clock.get_commit_timestamp();
  if (!timestamp) {
    std::cout << "aborted: no proved interval\n";
    return 1;
  }
  // It writes and replicates the commit record now, which overlaps the wait.
  while (!chrono_clock.wait_until_passed(*timestamp, 1s)) {
    std::cerr << "the commit still waits for a proved interval\n";
  }
  // Only now may it release the locks and reply.
  std::cout << "committed at " << timestamp->time_since_epoch().count() << '\n';
  return 0;
}
