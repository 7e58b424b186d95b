#pragma once

#include <algorithm>
#include <concepts>
#include <cstdint>
#include <functional>
#include <limits>
#include <string>
#include <tuple>
#include <type_traits>

#include "bench/score/accumulators.h"
#include "bench/score/run_description.h"
#include "common/field_codec.h"

// The encoding of batch payloads that bench/docs/store-format.md specifies. Every element takes at
// least one byte, so a decoder allocates in proportion to its input or to the size of its run.
// A decoder merges each accumulator into the value that it already has.
namespace curlew::batch_format {

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t decode_zigzag(std::uint64_t code) {
  return static_cast<std::int64_t>((code >> 1) ^ -(code & 1));
}

/// Stores every integer in as few bytes as it needs.
struct VarintFormat : FixedWidthFormat {
  using ElementCount = std::size_t;
  static constexpr bool kHasFixedWidth = false;

  static void write_number(ByteWriter& writer, std::unsigned_integral auto value) {
    for (; value >= 0x80; value >>= 7) {
      writer.write_number(static_cast<std::uint8_t>(value | 0x80));
    }
    writer.write_number(static_cast<std::uint8_t>(value));
  }

  static void write_number(ByteWriter& writer, std::int64_t value) {
    write_number(writer, encode_zigzag(value));
  }

  /// A value that exceeds `Value` fails the reader and gives 0.
  template <std::unsigned_integral Value>
  static void read_number(ByteReader& reader, Value& value) {
    std::uint64_t bits = 0;
    std::uint64_t byte = 0x80;
    for (unsigned shift = 0; shift < 64 && byte >= 0x80; shift += 7) {
      byte = reader.read_number<std::uint8_t>();
      bits |= (byte & 0x7f) << shift;
    }
    reader.require_valid(byte < 0x80 && bits <= std::numeric_limits<Value>::max());
    value = static_cast<Value>(reader.has_failed() ? 0 : bits);
  }

  static void read_number(ByteReader& reader, std::int64_t& value) {
    std::uint64_t code = 0;
    read_number(reader, code);
    value = decode_zigzag(code);
  }
};

/// Up to version 4 of a tally, an array is a single run of cells, which includes the empty ones.
struct DenseFormat : VarintFormat {};

using Encoder = FieldEncoder<VarintFormat>;
using Decoder = FieldDecoder<VarintFormat>;
using DenseDecoder = FieldDecoder<DenseFormat>;

void visit_fields(MaybeConst<SiteDescription> auto& site, auto& visitor) {
  visitor(site.name, site.host_count);
}
void visit_fields(MaybeConst<ServerDescription> auto& server, auto& visitor) {
  visitor(server.name, server.service_time);
}
void visit_fields(MaybeConst<FaultDescription> auto& fault, auto& visitor) {
  visitor(fault.kind, fault.details, fault.start_time, fault.end_time);
}
void visit_fields(MaybeConst<ShardDescription> auto& shard, auto& visitor) {
  visitor(shard.first_host_index, shard.host_count);
}
void visit_fields(MaybeConst<RunDescription> auto& run, auto& visitor) {
  visitor(run.scenario_name, run.scenario_text, run.mode, run.estimator, run.seed, run.duration,
          run.warmup, run.sites, run.servers, run.faults, run.shards);
}
template <accumulators::Composite Type>
void visit_fields(Type& composite, auto& visitor) {
  std::apply(visitor, Type::tie_fields(composite));
}

template <accumulators::Scalar Type>
void encode_field(const Type& scalar, Encoder& encoder) {
  encoder(scalar.value == Type::kIdentity ? 0 : encode_zigzag(scalar.value) + 1);
}

template <accumulators::Scalar Type>
void decode_field(Type& scalar, auto& decoder) {
  std::uint64_t code = 0;
  decoder(code);
  if (code != 0) {
    scalar.add_value(decode_zigzag(code - 1));
  }
}

void encode_field(const accumulators::NamedScalars auto& scalars, Encoder& encoder) {
  encoder(scalars.size());
  for (const auto& [name, scalar] : scalars) {
    encoder(name, scalar);
  }
}

void decode_field(accumulators::NamedScalars auto& scalars, auto& decoder) {
  decoder.decode_elements([&] {
    std::string name;
    decoder(name);
    decoder(scalars[name]);
  });
}

template <typename Type>
concept Cells = requires(const Type& array) {
  array.get_stored_cells();
};

void encode_field(const Cells auto& array, Encoder& encoder) {
  const std::span cells = array.get_stored_cells();
  const auto is_empty = [](const auto& cell) { return accumulators::is_identity(cell); };
  std::vector<std::remove_const_t<decltype(cells)>> runs;
  for (auto end = cells.begin(); end != cells.end();) {
    const auto begin = std::find_if_not(end, cells.end(), is_empty);
    end = std::find_if(begin, cells.end(), is_empty);
    if (begin != end) {
      runs.emplace_back(begin, end);
    }
  }
  encoder(runs.size());
  for (const std::span run : runs) {
    encoder(array.get_first_index() + (run.data() - cells.data()), run.size());
    std::ranges::for_each(run, std::ref(encoder));
  }
}

/// Returns the index after the run, which must not start before `min_index`.
std::size_t decode_run(Cells auto& array, std::size_t min_index, auto& decoder) {
  std::size_t index = 0;
  decoder(index);
  // Of ascending runs, only the first can move the stored cells.
  decoder.get_reader().require_valid(index >= min_index);
  decoder.decode_elements([&] {
    decoder.get_reader().require_valid(index < array.get_index_limit());
    if (!decoder.get_reader().has_failed()) {
      decoder(array.get_cell(index++));
    }
  });
  return index;
}

void decode_field(Cells auto& array, DenseDecoder& decoder) { decode_run(array, 0, decoder); }

void decode_field(Cells auto& array, Decoder& decoder) {
  std::size_t end_index = 0;
  decoder.decode_elements([&] { end_index = decode_run(array, end_index, decoder); });
}

}  // namespace curlew::batch_format
