#include "bench/store/node_archive.h"

#include <zlib.h>

#include "common/json.h"
#include "common/text.h"

namespace curlew {
namespace {

/// PostgreSQL's limit on the size of a value.
constexpr std::size_t kMaxArchivedRowBytes = std::size_t{1} << 30;

/// Returns an empty string for a damaged stream.
std::string decompress_row(const std::string& compressed_row) {
  for (std::size_t capacity = 1 << 16; capacity <= kMaxArchivedRowBytes; capacity *= 4) {
    std::string row(capacity, '\0');
    uLongf size = capacity;
    const int status =
        uncompress(reinterpret_cast<Bytef*>(row.data()), &size,
                   reinterpret_cast<const Bytef*>(compressed_row.data()), compressed_row.size());
    if (status != Z_BUF_ERROR) {
      row.resize(status == Z_OK ? size : 0);
      return row;
    }
  }
  return "";
}

/// `text` is "\x" and two hexadecimal digits for each byte. A bad digit fails the batch's checksum.
Bytes decode_bytea(std::string_view text) {
  Bytes bytes;
  for (std::size_t index = 2; index < text.size(); index += 2) {
    bytes.push_back(parse_integer<std::uint8_t>(text.substr(index, 2), 16).value_or(0));
  }
  return bytes;
}

}  // namespace

std::optional<BatchKey> parse_archived_key(const std::string& identity) {
  try {
    const Json key = Json::parse(identity).at(1);
    return BatchKey{.run_id = key.at(0), .shard_index = key.at(1), .sequence = key.at(2)};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

std::optional<Batch> decode_archived_batch(const std::string& compressed_row) {
  try {
    const Json row = Json::parse(decompress_row(compressed_row));
    const BatchKey key{
        .run_id = row.at("run_id"), .shard_index = row.at("shard"), .sequence = row.at("sequence")};
    return Batch{.key = key,
                 .is_last = row.at("is_last") != 0,
                 .checksum = row.at("checksum"),
                 .payload = decode_bytea(row.at("payload").get_ref<const std::string&>())};
  } catch (const Json::exception&) {
    return std::nullopt;
  }
}

}  // namespace curlew
