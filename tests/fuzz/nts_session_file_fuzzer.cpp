#include "common/checksum.h"
#include "fuzz/require_invariant.h"
#include "nts/packet_protector.h"
#include "nts/session_file.h"

/// The input is a file without its checksum.
extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  Bytes bytes(data, data + size);
  ByteWriter(bytes).write_number(compute_crc32(bytes));
  if (const Result<SessionFile> file = decode_session_file(bytes)) {
    require_invariant(decode_session_file(encode_session_file(*file)) == *file);
    for (const SavedSession& saved : file->sessions) {
      require_invariant(!PacketProtector(saved.session).protect_request({}).empty());
    }
  }
  return 0;
}
