#pragma once

#include <bit>
#include <cmath>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

namespace curlew {

static_assert(std::endian::native == std::endian::little, "stored formats are little-endian");

using Bytes = std::vector<std::uint8_t>;
using ByteView = std::span<const std::uint8_t>;

/// Returns a view of the same memory.
[[nodiscard]] inline ByteView view_as_bytes(std::string_view text) {
  return {reinterpret_cast<const std::uint8_t*>(text.data()), text.size()};
}

/// Returns a view of the same memory, without checking its encoding.
[[nodiscard]] inline std::string_view view_as_text(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

/// An integer or IEEE 754 type for which every bit pattern is a value.
template <typename Value>
concept StoredNumber = std::is_arithmetic_v<Value> && !std::is_same_v<Value, bool>;

/// Appends little-endian numbers to a buffer that must outlive the writer.
class ByteWriter {
 public:
  explicit ByteWriter(Bytes& output) : output_(output) {}

  template <StoredNumber Value>
  void write_number(Value value) {
    std::memcpy(append_zeros(sizeof value), &value, sizeof value);
  }

  /// Returns the start of `byte_count` new bytes, which is valid until the next write.
  [[nodiscard]] std::uint8_t* append_zeros(std::size_t byte_count) {
    const std::size_t offset = output_.size();
    output_.resize(offset + byte_count);
    return output_.data() + offset;
  }

  void write_bytes(ByteView bytes) { output_.insert(output_.end(), bytes.begin(), bytes.end()); }

  /// Writes the size as a 32-bit integer, followed by the bytes.
  void write_sized_bytes(ByteView bytes) {
    write_number(static_cast<std::uint32_t>(bytes.size()));
    write_bytes(bytes);
  }

  void write_string(std::string_view text) { write_sized_bytes(view_as_bytes(text)); }

 private:
  Bytes& output_;
};

/// Reads little-endian numbers. A read past the end, a NaN or an infinity returns zero and sets a
/// sticky failure flag, so a decoder checks has_failed() once, before it uses the values.
class ByteReader {
 public:
  explicit ByteReader(ByteView input) : input_(input) {}

  template <StoredNumber Value>
  [[nodiscard]] Value read_number() {
    Value value{};
    if (const ByteView bytes = read_bytes(sizeof value); !bytes.empty()) {
      std::memcpy(&value, bytes.data(), sizeof value);
    }
    if (!std::isfinite(value)) {
      failed_ = true;
      return {};
    }
    return value;
  }

  [[nodiscard]] ByteView read_bytes(std::size_t byte_count) {
    if (byte_count > input_.size()) {
      failed_ = true;
      return {};
    }
    const ByteView bytes = input_.first(byte_count);
    input_ = input_.subspan(byte_count);
    return bytes;
  }

  /// Reads the output of ByteWriter::write_sized_bytes().
  [[nodiscard]] ByteView read_sized_bytes() { return read_bytes(read_number<std::uint32_t>()); }

  [[nodiscard]] std::string read_string() { return std::string(view_as_text(read_sized_bytes())); }

  /// Sets the failure flag unless `is_valid`.
  void require_valid(bool is_valid) { failed_ = failed_ || !is_valid; }

  [[nodiscard]] bool has_failed() const { return failed_; }
  [[nodiscard]] std::size_t get_remaining_size() const { return input_.size(); }

 private:
  ByteView input_;
  bool failed_ = false;
};

}  // namespace curlew
