#include "stamp_source/index_codec.h"

#include <protozero/varint.hpp>

#include <algorithm>
#include <cstring>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "stamp_format/headers.h"

namespace curlew {
namespace {

constexpr std::string_view kIndexMagic =
    "\x89"
    "CURLEWI";
constexpr std::string_view kCheckpointMagic =
    "\x89"
    "CURLEWP";
constexpr std::uint32_t kIndexFormatVersion = 3;
constexpr std::uint32_t kCheckpointFormatVersion = 2;
/// Keeps offsets, cell numbers and page numbers far from an overflow.
constexpr std::int64_t kMaxIndexNumber = std::int64_t{1} << 56;

/// Every number is a varint of Protocol Buffers, and a signed one is zigzag-encoded first.
struct IndexFormat : FixedWidthFormat {
  using ElementCount = std::uint32_t;
  static constexpr bool kHasFixedWidth = false;

  template <std::integral Value>
  static void write_number(ByteWriter& writer, Value value) {
    std::array<char, protozero::max_varint_length> text{};
    const int size = protozero::add_varint_to_buffer(
        text.data(), std::is_signed_v<Value> ? protozero::encode_zigzag64(value) : value);
    writer.write_bytes(view_as_bytes({text.data(), static_cast<std::size_t>(size)}));
  }

  template <std::integral Value>
  static void read_number(ByteReader& reader, Value& value) {
    std::uint64_t bits = 0;
    std::uint8_t byte = 0x80;
    for (int shift = 0; shift < 64 && byte >= 0x80; shift += 7) {
      byte = reader.read_number<std::uint8_t>();
      bits |= std::uint64_t{byte & 0x7fU} << shift;
    }
    reader.require_valid(byte < 0x80);
    value = static_cast<Value>(std::is_signed_v<Value> ? protozero::decode_zigzag64(bits) : bits);
  }

  static bool is_defined(WriterPosition::State state) {
    return state <= WriterPosition::State::kClosed;
  }
};

using IndexEncoder = FieldEncoder<IndexFormat>;
using IndexDecoder = FieldDecoder<IndexFormat>;

Bytes encode_envelope(std::string_view magic, std::uint32_t version, const auto& encode_body) {
  Bytes bytes(magic.begin(), magic.end());
  ByteWriter writer(bytes);
  writer.write_number(version);
  IndexEncoder encoder(writer);
  encode_body(encoder, writer);
  writer.write_number(compute_crc32(bytes));
  return bytes;
}

Result<> decode_envelope(std::string_view magic, std::uint32_t max_version, ByteView bytes,
                         const auto& decode_body) {
  const ByteView covered = bytes.first(bytes.size() - std::min<std::size_t>(bytes.size(), 4));
  ByteReader reader(covered);
  if (view_as_text(reader.read_bytes(magic.size())) != magic) {
    return make_failure("the file is not an index of stamp files");
  }
  if (ByteReader(bytes.last(4)).read_number<std::uint32_t>() != compute_crc32(covered)) {
    return make_failure("the file has a wrong checksum");
  }
  const auto version = reader.read_number<std::uint32_t>();
  if (version == 0 || version > max_version) {
    return make_input_error("the file has the unsupported version {}", version);
  }
  IndexDecoder decoder(reader);
  decode_body(decoder, version);
  if (reader.has_failed() || reader.get_remaining_size() != 0) {
    return make_failure("the file has invalid contents");
  }
  return {};
}

/// Reads the difference from the previous value of `number`.
void decode_difference(IndexDecoder& decoder, std::int64_t& number, std::int64_t min_difference) {
  std::int64_t difference = 0;
  decoder(difference);
  const std::int64_t sum = add_time_offset(number, difference);
  const bool is_valid =
      difference >= min_difference && sum >= -kMaxIndexNumber && sum <= kMaxIndexNumber;
  decoder.get_reader().require_valid(is_valid);
  number = is_valid ? sum : 0;
}

// A packed field cannot be bound to a reference.
void encode_reference(const stamp_format::ReferencePoint& reference, IndexEncoder& encoder) {
  encoder(+reference.counter_ns, +reference.time_ns, +reference.rate_ppb);
}

stamp_format::ReferencePoint decode_reference(IndexDecoder& decoder) {
  std::int64_t counter_ns = 0;
  std::int64_t time_ns = 0;
  std::int32_t rate_ppb = 0;
  decoder(counter_ns, time_ns, rate_ppb);
  return {counter_ns, time_ns, rate_ppb};
}

void encode_indexed_file(const IndexedFile& indexed, IndexEncoder& encoder, ByteWriter& writer) {
  const ListedFile& file = indexed.file;
  std::memcpy(writer.append_zeros(sizeof file.header), &file.header, sizeof file.header);
  encode_reference(file.reference, encoder);
  encoder(file.initial_time_ns, file.name, indexed.entries.size());
  IndexEntry previous;
  for (const IndexEntry& entry : indexed.entries) {
    encoder(entry.cell_number - previous.cell_number,
            static_cast<std::int64_t>(entry.begin_offset - previous.end_offset),
            static_cast<std::int64_t>(entry.end_offset - entry.begin_offset));
    previous = entry;
  }
}

IndexedFile decode_indexed_file(IndexDecoder& decoder, std::optional<StreamInterval> interval) {
  ByteReader& reader = decoder.get_reader();
  IndexedFile indexed;
  ListedFile& file = indexed.file;
  reader.require_valid(decode_file_header(std::as_bytes(reader.read_bytes(sizeof file.header)),
                                          file.header) == stamp_format::DecodeStatus::kOk);
  file.reference = decode_reference(decoder);
  decoder(file.initial_time_ns, file.name);
  reader.require_valid(is_stamp_file_name(file.name));
  const std::int64_t first_cell = interval ? get_cell_number(interval->begin_ns) : -kMaxIndexNumber;
  const std::int64_t last_cell =
      interval ? get_cell_number(add_time_offset(interval->end_ns, -1)) : kMaxIndexNumber;
  std::int64_t cell_number = 0;
  std::int64_t offset = 0;
  decoder.decode_elements([&] {
    decode_difference(decoder, cell_number, -kMaxIndexNumber);
    decode_difference(decoder, offset, -offset);
    const auto begin_offset = static_cast<std::uint64_t>(offset);
    decode_difference(decoder, offset, 0);
    const auto end_offset = static_cast<std::uint64_t>(offset);
    reader.require_valid(end_offset == 0 ||
                         (begin_offset >= sizeof file.header && begin_offset < end_offset));
    if (cell_number >= first_cell && cell_number <= last_cell) {
      indexed.entries.push_back({cell_number, begin_offset, end_offset});
    }
  });
  return indexed;
}

void visit_index_numbers(MaybeConst<StampIndex> auto& index, auto& visitor) {
  visitor(index.version.index_id, index.version.late_change_count, index.sequence_number,
          index.watermark_ns, index.max_time_ns, index.paged_end_ns, index.gaps,
          index.late_changes);
}

void visit_position_numbers(MaybeConst<WriterPosition> auto& position, std::uint32_t version,
                            auto& visitor) {
  visitor(position.state, position.file_index, position.offset, position.range_offset);
  if (version == 1) {
    std::uint64_t counter_event_count = 0;
    visitor(counter_event_count);
  } else {
    visitor(position.file_watermark_ns, position.reindexed_end_ns, position.max_lateness_ns,
            position.dead_end_offset, position.is_imported);
  }
  visitor(position.watermark_ns, position.max_time_ns, position.is_in_gap,
          position.placement.initial_time_ns);
}

}  // namespace

void visit_fields(MaybeConst<StreamInterval> auto& interval, auto& visitor) {
  visitor(interval.begin_ns, interval.end_ns);
}

void visit_fields(MaybeConst<LateChange> auto& change, auto& visitor) {
  visitor(change.number, change.interval);
}

void visit_fields(MaybeConst<PublisherRun> auto& run, auto& visitor) {
  visitor(run.id, run.first_sequence_number);
}

void visit_fields(MaybeConst<ListedLoss> auto& loss, auto& visitor) {
  visitor(loss.file_id.writer_id, loss.file_id.file_index, loss.begin_offset, loss.end_offset,
          loss.interval, loss.may_be_merged);
}

void visit_fields(MaybeConst<HostBoot> auto& boot, auto& visitor) {
  visitor(boot.boot_key, boot.first_watermark_ns, boot.unclosed_watermark_ns,
          boot.max_writer_watermark_ns, boot.follows_unlisted_boot);
}

Bytes encode_stamp_index(const StampIndex& index) {
  return encode_envelope(
      kIndexMagic, kIndexFormatVersion, [&index](IndexEncoder& encoder, ByteWriter& writer) {
        visit_index_numbers(index, encoder);
        encoder(index.pages.size());
        std::int64_t previous = 0;
        for (const PageRun& run : index.pages) {
          encoder(run.first - std::exchange(previous, run.last), run.last - run.first);
        }
        encoder(index.files.size());
        for (const auto& [id, indexed] : index.files) {
          encode_indexed_file(indexed, encoder, writer);
        }
        encoder(index.runs, index.losses, index.boots, index.start_ns, index.nonces,
                index.is_stopped);
      });
}

Result<StampIndex> decode_stamp_index(ByteView bytes, std::optional<StreamInterval> interval) {
  StampIndex index;
  const auto decode_body = [&](IndexDecoder& decoder, std::uint32_t version) {
    ByteReader& reader = decoder.get_reader();
    visit_index_numbers(index, decoder);
    reader.require_valid(index.late_changes.size() <= kMaxLateChangeCount);
    std::int64_t page_number = 0;
    decoder.decode_elements([&] {
      decode_difference(decoder, page_number, index.pages.empty() ? -kMaxIndexNumber : 1);
      const std::int64_t first = page_number;
      decode_difference(decoder, page_number, 0);
      index.pages.push_back({first, page_number});
    });
    decoder.decode_elements([&] {
      IndexedFile indexed = decode_indexed_file(decoder, interval);
      if (const StampFileId id = indexed.file.get_id(); !indexed.entries.empty()) {
        reader.require_valid(index.files.emplace(id, std::move(indexed)).second);
      }
    });
    if (version >= 2) {
      decoder(index.runs);
      reader.require_valid(index.runs.size() <= kMaxPublisherRunCount);
    }
    if (version >= 3) {
      decoder(index.losses, index.boots, index.start_ns, index.nonces, index.is_stopped);
      reader.require_valid(index.losses.size() <= kMaxLossCount &&
                           index.boots.size() <= kMaxBootCount &&
                           index.nonces.size() <= kMaxListingNonceCount &&
                           std::ranges::all_of(index.losses, [](const ListedLoss& loss) {
                             return loss.begin_offset < loss.end_offset &&
                                    loss.end_offset <= ListedLoss::kUnknownOffset;
                           }));
    }
  };
  CURLEW_RETURN_IF_ERROR(decode_envelope(kIndexMagic, kIndexFormatVersion, bytes, decode_body));
  return index;
}

Bytes encode_checkpoint(const IndexCheckpoint& checkpoint) {
  return encode_envelope(kCheckpointMagic, kCheckpointFormatVersion,
                         [&checkpoint](IndexEncoder& encoder, ByteWriter&) {
                           encoder(checkpoint.index_id, checkpoint.writers.size());
                           for (const auto& [writer_id, position] : checkpoint.writers) {
                             encoder(writer_id);
                             visit_position_numbers(position, kCheckpointFormatVersion, encoder);
                             encode_reference(position.placement.reference, encoder);
                           }
                         });
}

Result<IndexCheckpoint> decode_checkpoint(ByteView bytes) {
  IndexCheckpoint checkpoint;
  const auto decode_body = [&checkpoint](IndexDecoder& decoder, std::uint32_t version) {
    decoder(checkpoint.index_id);
    decoder.decode_elements([&] {
      std::uint64_t writer_id = 0;
      decoder(writer_id);
      WriterPosition& position = checkpoint.writers[writer_id];
      visit_position_numbers(position, version, decoder);
      position.placement.reference = decode_reference(decoder);
    });
  };
  CURLEW_RETURN_IF_ERROR(
      decode_envelope(kCheckpointMagic, kCheckpointFormatVersion, bytes, decode_body));
  return checkpoint;
}

}  // namespace curlew
