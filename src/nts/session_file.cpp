#include "nts/session_file.h"

#include <fcntl.h>

#include <algorithm>
#include <cstdio>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "platform/file_descriptor.h"

namespace curlew {
namespace {

constexpr std::uint32_t kSessionFileMagic = 0x544E'5743;  // "CWNT"
constexpr std::uint32_t kSessionFileVersion = 3;
constexpr std::size_t kMaxSessionFileSize = std::size_t{16} << 20;

struct SessionFormat : FixedWidthFormat {
  using ElementCount = std::uint32_t;
};

bool is_valid_time(UnixTime time) {
  return time >= UnixTime{} && time.time_since_epoch() < kTimestampLimit;
}

}  // namespace

static void visit_fields(MaybeConst<NtsSession> auto& session, auto& visitor) {
  for (auto* key : {&session.request_key, &session.reply_key}) {
    std::ranges::for_each(*key, std::ref(visitor));
  }
  visitor(session.cookies, session.validity.not_before, session.validity.not_after,
          session.renewal_time);
}

static void encode_field(const SavedSession& saved, auto& encoder) {
  encoder(saved.key, saved.session.ntp_address.to_string(), saved.session);
}

static void decode_field(SavedSession& saved, auto& decoder) {
  NtsSession& session = saved.session;
  std::string address_text;
  decoder(saved.key, address_text, session);
  const Result<SocketAddress> address = parse_socket_address(address_text, 0);
  session.ntp_address = address.value_or(SocketAddress{});
  decoder.get_reader().require_valid(
      address && !session.cookies.empty() && session.cookies.size() <= kNtsCookieCount &&
      std::ranges::all_of(session.cookies, is_usable_cookie) &&
      is_valid_time(session.validity.not_before) && is_valid_time(session.validity.not_after));
}

Bytes encode_session_file(const SessionFile& file) {
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldEncoder<SessionFormat>{writer}(kSessionFileMagic, kSessionFileVersion, file.known_past_time,
                                      file.sessions);
  for (const SavedSession& saved : file.sessions) {
    FieldEncoder<SessionFormat>{writer}(saved.session.has_known_aliases, saved.session.ntp_aliases,
                                        saved.session.ntp_host);
  }
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

Result<SessionFile> decode_session_file(ByteView bytes) {
  ByteReader reader(bytes);
  if (reader.read_number<std::uint32_t>() != kSessionFileMagic) {
    return make_failure("not a file of NTS sessions");
  }
  const auto version = reader.read_number<std::uint32_t>();
  if (version == 0 || version > kSessionFileVersion) {
    return make_failure("expected format version 1 to {}, got {}", kSessionFileVersion, version);
  }
  SessionFile file;
  FieldDecoder<SessionFormat>{reader}(file.known_past_time, file.sessions);
  for (SavedSession& saved : file.sessions) {
    saved.session.has_known_aliases = false;
    if (version >= 2) {
      FieldDecoder<SessionFormat>{reader}(saved.session.has_known_aliases,
                                          saved.session.ntp_aliases);
    }
    if (version >= 3) {
      FieldDecoder<SessionFormat>{reader}(saved.session.ntp_host);
    }
  }
  const ByteView body = bytes.first(bytes.size() - reader.get_remaining_size());
  if (reader.read_number<std::uint32_t>() != compute_crc32(body) || reader.has_failed()) {
    return make_failure("the file is damaged");
  }
  return file;
}

Result<SessionFile> load_session_file(const std::filesystem::path& path) {
  const Result<FileDescriptor> descriptor = open_file(path, O_RDONLY | O_NONBLOCK);
  if (!descriptor && errno == ENOENT) {
    return SessionFile{};
  }
  CURLEW_RETURN_IF_ERROR(descriptor);
  CURLEW_ASSIGN_OR_RETURN(const Bytes bytes, read_prefix(*descriptor, kMaxSessionFileSize, path));
  Result<SessionFile> file = decode_session_file(bytes);
  if (!file) {
    return make_failure("{}: {}", path.string(), file.error().message);
  }
  return file;
}

Result<> save_session_file(const std::filesystem::path& path, const SessionFile& file) {
  const std::filesystem::path new_path = path.string() + ".new";
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor descriptor,
                          recreate_file(new_path, kPrivateFileMode));
  CURLEW_RETURN_IF_ERROR(write_all(descriptor, encode_session_file(file), new_path));
  CURLEW_RETURN_IF_ERROR(sync_descriptor(descriptor, new_path));
  if (std::rename(new_path.c_str(), path.c_str()) != 0) {
    return make_errno_failure("cannot rename {}", new_path.string());
  }
  return sync_directory(path.parent_path());
}

}  // namespace curlew
