#pragma once

#include <concepts>
#include <cstdint>
#include <limits>
#include <string>
#include <tuple>
#include <type_traits>

#include "bench/score/accumulators.h"
#include "bench/score/run_description.h"
#include "common/byte_stream.h"

// The encoding of batch payloads that docs/reference/results.md specifies. Every element takes at
// least one byte, so a decoder allocates in proportion to its input.
namespace curlew::field_codec {

inline void write_unsigned(ByteWriter& writer, std::uint64_t value) {
  for (; value >= 0x80; value >>= 7) {
    writer.write_number(static_cast<std::uint8_t>(value | 0x80));
  }
  writer.write_number(static_cast<std::uint8_t>(value));
}

/// A value above `max` fails the reader and returns 0.
inline std::uint64_t read_unsigned(ByteReader& reader,
                                   std::uint64_t max = std::numeric_limits<std::uint64_t>::max()) {
  std::uint64_t value = 0;
  std::uint64_t byte = 0x80;
  for (unsigned shift = 0; shift < 64 && byte >= 0x80; shift += 7) {
    byte = reader.read_number<std::uint8_t>();
    value |= (byte & 0x7f) << shift;
  }
  reader.require_valid(byte < 0x80 && value <= max);
  return reader.has_failed() ? 0 : value;
}

inline std::size_t read_element_count(ByteReader& reader) {
  return read_unsigned(reader, reader.get_remaining_size());
}

constexpr std::uint64_t encode_zigzag(std::int64_t value) {
  return (static_cast<std::uint64_t>(value) << 1) ^ static_cast<std::uint64_t>(value >> 63);
}

constexpr std::int64_t decode_zigzag(std::uint64_t code) {
  return static_cast<std::int64_t>((code >> 1) ^ -(code & 1));
}

template <typename Type>
auto tie_fields(Type& self) {
  using Plain = std::remove_const_t<Type>;
  if constexpr (std::same_as<Plain, SiteDescription>) {
    return std::tie(self.name, self.host_count);
  } else if constexpr (std::same_as<Plain, ServerDescription>) {
    return std::tie(self.name, self.service_time);
  } else if constexpr (std::same_as<Plain, FaultDescription>) {
    return std::tie(self.kind, self.details, self.start_time, self.end_time);
  } else if constexpr (std::same_as<Plain, ShardDescription>) {
    return std::tie(self.first_host_index, self.host_count);
  } else if constexpr (std::same_as<Plain, RunDescription>) {
    return std::tie(self.scenario_name, self.scenario_text, self.mode, self.estimator, self.seed,
                    self.duration, self.warmup, self.sites, self.servers, self.faults, self.shards);
  } else {
    return Plain::tie_fields(self);
  }
}

template <typename Type>
concept Cells = requires(const Type& array) {
  array.get_stored_cells();
};

template <typename Type>
concept List = requires(Type& list) {
  list.emplace_back();
};

template <typename Type>
void write_field(ByteWriter& writer, const Type& field);

template <typename Type>
void read_field(ByteReader& reader, Type& field);

void write_elements(ByteWriter& writer, const auto& elements) {
  write_unsigned(writer, elements.size());
  for (const auto& element : elements) {
    write_field(writer, element);
  }
}

void read_elements(ByteReader& reader, const auto& read_element) {
  for (std::size_t count = read_element_count(reader); count > 0 && !reader.has_failed(); --count) {
    read_element();
  }
}

void read_cells(ByteReader& reader, Cells auto& array) {
  std::size_t index = read_unsigned(reader);
  read_elements(reader, [&] {
    reader.require_valid(index < array.get_index_limit());
    if (!reader.has_failed()) {
      read_field(reader, array.get_cell(index++));
    }
  });
}

template <typename Type>
void write_field(ByteWriter& writer, const Type& field) {
  if constexpr (std::unsigned_integral<Type>) {
    write_unsigned(writer, field);
  } else if constexpr (std::same_as<Type, Duration>) {
    write_unsigned(writer, encode_zigzag(field.count()));
  } else if constexpr (std::same_as<Type, std::string>) {
    write_unsigned(writer, field.size());
    writer.write_bytes(view_as_bytes(field));
  } else if constexpr (accumulators::Scalar<Type>) {
    write_unsigned(writer, field.value == Type::kIdentity ? 0 : encode_zigzag(field.value) + 1);
  } else if constexpr (accumulators::NamedScalars<Type>) {
    write_unsigned(writer, field.size());
    for (const auto& [name, scalar] : field) {
      write_field(writer, name);
      write_field(writer, scalar);
    }
  } else if constexpr (Cells<Type>) {
    write_unsigned(writer, field.get_first_index());
    write_elements(writer, field.get_stored_cells());
  } else if constexpr (List<Type>) {
    write_elements(writer, field);
  } else {
    std::apply([&](auto&... members) { (write_field(writer, members), ...); }, tie_fields(field));
  }
}

/// `field` must be empty. Check the reader for failure before using it.
template <typename Type>
void read_field(ByteReader& reader, Type& field) {
  if constexpr (std::unsigned_integral<Type>) {
    field = static_cast<Type>(read_unsigned(reader, std::numeric_limits<Type>::max()));
  } else if constexpr (std::same_as<Type, Duration>) {
    field = Duration{decode_zigzag(read_unsigned(reader))};
  } else if constexpr (std::same_as<Type, std::string>) {
    const ByteView bytes = reader.read_bytes(read_element_count(reader));
    field.assign(bytes.begin(), bytes.end());
  } else if constexpr (accumulators::Scalar<Type>) {
    const std::uint64_t code = read_unsigned(reader);
    field.value = code == 0 ? Type::kIdentity : decode_zigzag(code - 1);
  } else if constexpr (accumulators::NamedScalars<Type>) {
    read_elements(reader, [&] {
      std::string name;
      read_field(reader, name);
      read_field(reader, field[name]);
    });
  } else if constexpr (Cells<Type>) {
    read_cells(reader, field);
  } else if constexpr (List<Type>) {
    read_elements(reader, [&] { read_field(reader, field.emplace_back()); });
  } else {
    std::apply([&](auto&... members) { (read_field(reader, members), ...); }, tie_fields(field));
  }
}

}  // namespace curlew::field_codec
