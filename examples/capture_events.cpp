// Usage: capture_events OUTPUT_FILE [RUNTIME_DIR]
// Records 1,000 events in a stamp file for `curlewctl merge`.
#include <curlew/clock.h>
#include <curlew/stamp_writer.h>

#include <iostream>

int main(int argc, char** argv) {
  if (argc < 2) {
    std::cerr << "Usage: capture_events OUTPUT_FILE [RUNTIME_DIR]\n";
    return 2;
  }
  const curlew::Clock clock(argc > 2 ? argv[2] : CURLEW_DEFAULT_RUNTIME_DIR);
  curlew::StampWriter writer;
  if (const std::error_code error = writer.create_file(argv[1])) {
    std::cerr << "cannot create " << argv[1] << ": " << error.message() << '\n';
    return 1;
  }

  for (std::uint64_t event_id = 0; event_id < 1000; ++event_id) {
    writer.append_event(clock, event_id);  // All that the latency-critical code does.
  }
  if (const std::error_code error = writer.close_file()) {
    std::cerr << "cannot write " << argv[1] << ": " << error.message() << '\n';
    return 1;
  }
}
