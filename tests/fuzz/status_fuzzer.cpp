#include "daemon/daemon_status.h"
#include "fuzz/require_invariant.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  for (std::uint32_t version = kOldestStatusVersion; version <= kStatusVersion; ++version) {
    ByteReader reader({data, size});
    if (const std::optional<DaemonStatus> status = decode_status(reader, version)) {
      Bytes bytes;
      ByteWriter writer(bytes);
      encode_status(*status, writer);
      ByteReader second_reader(bytes);
      require_invariant(decode_status(second_reader, kStatusVersion) &&
                        second_reader.get_remaining_size() == 0);
    }
  }
  return 0;
}
