#pragma once

#include <algorithm>
#include <chrono>
#include <concepts>
#include <cstddef>
#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <string_view>
#include <type_traits>
#include <vector>

#include "common/byte_stream.h"
#include "common/units.h"

// Encodes and decodes structures from one list of their fields, in stored order:
//
//   void visit_fields(MaybeConst<Point> auto& point, auto& visitor) { visitor(point.x, point.y); }
//
// A type that needs different code in each direction has encode_field(value, encoder) and
// decode_field(value, decoder) instead. Declare these functions in the namespace of the type or of
// the format, where argument-dependent lookup finds them.
namespace curlew {

template <typename Value, typename Plain>
concept MaybeConst = std::same_as<std::remove_const_t<Value>, Plain>;

void visit_fields(MaybeConst<Rate> auto& rate, auto& visitor) { visitor(rate.ppb); }

/// The encoding of numbers and sizes. Another format derives from this one and hides what differs.
/// A format that stores enumerations also has `static bool is_defined(Enumeration)`.
struct FixedWidthFormat {
  using ElementCount = std::uint8_t;
  /// The decoder rejects a longer vector.
  static constexpr std::size_t kMaxElementCount = std::numeric_limits<std::size_t>::max();
  /// The encoder truncates a longer string.
  static constexpr std::size_t kMaxStringSize = std::numeric_limits<std::uint32_t>::max();
  /// Whether write_number() writes the size of its type. The encoder then sizes its output first.
  static constexpr bool kHasFixedWidth = true;

  static void write_number(auto& writer, StoredNumber auto value) { writer.write_number(value); }

  template <StoredNumber Value>
  static void read_number(ByteReader& reader, Value& value) {
    value = reader.read_number<Value>();
  }
};

namespace codec_detail {

struct SizeCounter {
  void write_number(StoredNumber auto value) { byte_count += sizeof value; }
  void write_bytes(ByteView bytes) { byte_count += bytes.size(); }

  std::size_t byte_count = 0;
};

/// Writes to memory whose size a SizeCounter has determined.
struct UncheckedWriter {
  void write_number(StoredNumber auto value) {
    std::memcpy(position, &value, sizeof value);
    position += sizeof value;
  }
  void write_bytes(ByteView bytes) { position = std::ranges::copy(bytes, position).out; }

  std::uint8_t* position;
};

}  // namespace codec_detail

/// Stores a flag or an enumeration as an 8-bit number, a time as nanoseconds, an optional value
/// after a flag, and a string or a vector after its size.
template <typename Format = FixedWidthFormat, typename Writer = ByteWriter>
class FieldEncoder {
 public:
  explicit FieldEncoder(Writer& writer) : writer_(writer) {}

  void operator()(const auto&... values) {
    if constexpr (Format::kHasFixedWidth && std::same_as<Writer, ByteWriter>) {
      encode_in_two_passes(values...);
    } else {
      (encode_value(values), ...);
    }
  }

 private:
  /// Growing the buffer for each number costs more than both passes. Inlining keeps the position in
  /// a register, and folds the sizes of most fields into constants.
  [[gnu::flatten]] void encode_in_two_passes(const auto&... values) {
    codec_detail::SizeCounter counter;
    FieldEncoder<Format, codec_detail::SizeCounter>{counter}(values...);
    codec_detail::UncheckedWriter writer{writer_.append_zeros(counter.byte_count)};
    FieldEncoder<Format, codec_detail::UncheckedWriter>{writer}(values...);
  }

  void encode_value(Duration duration) { encode_value(duration.count()); }

  template <typename Clock>
  void encode_value(const std::chrono::time_point<Clock, Duration>& time) {
    encode_value(time.time_since_epoch());
  }

  void encode_value(const std::string& text) {
    const std::string_view stored_text = std::string_view(text).substr(0, Format::kMaxStringSize);
    encode_value(static_cast<std::uint32_t>(stored_text.size()));
    writer_.write_bytes(view_as_bytes(stored_text));
  }

  template <typename Value>
  void encode_value(const std::optional<Value>& value) {
    encode_value(value.has_value());
    if (value) {
      encode_value(*value);
    }
  }

  template <typename Value>
  void encode_value(const std::vector<Value>& values) {
    encode_value(static_cast<typename Format::ElementCount>(values.size()));
    for (const Value& value : values) {
      encode_value(value);
    }
  }

  template <typename Value>
  void encode_value(const Value& value) {
    if constexpr (StoredNumber<Value>) {
      Format::write_number(writer_, value);
    } else if constexpr (std::is_scalar_v<Value>) {
      encode_value(static_cast<std::uint8_t>(value));
    } else if constexpr (requires { encode_field(value, *this); }) {
      encode_field(value, *this);
    } else {
      visit_fields(value, *this);
    }
  }

  Writer& writer_;
};

/// Reads any bytes into values whose containers are empty. Check the reader for failure before
/// using them. If every element takes at least a byte, it allocates in proportion to its input.
template <typename Format = FixedWidthFormat>
class FieldDecoder {
 public:
  explicit FieldDecoder(ByteReader& reader) : reader_(reader) {}

  void operator()(auto&... values) { (decode_value(values), ...); }

  /// Reads a vector's size, and calls `decode_element` that often or until the reader fails.
  void decode_elements(const auto& decode_element) {
    auto count = read_number<typename Format::ElementCount>();
    reader_.require_valid(count <=
                          std::min(Format::kMaxElementCount, reader_.get_remaining_size()));
    for (; count > 0 && !reader_.has_failed(); --count) {
      decode_element();
    }
  }

  [[nodiscard]] ByteReader& get_reader() { return reader_; }

 private:
  template <StoredNumber Value>
  Value read_number() {
    Value value{};
    Format::read_number(reader_, value);
    return value;
  }

  bool read_flag() {
    const auto flag = read_number<std::uint8_t>();
    reader_.require_valid(flag <= 1);
    return flag == 1;
  }

  void decode_value(bool& flag) { flag = read_flag(); }
  void decode_value(Duration& duration) { duration = Duration{read_number<Duration::rep>()}; }

  template <typename Clock>
  void decode_value(std::chrono::time_point<Clock, Duration>& time) {
    time = std::chrono::time_point<Clock, Duration>{Duration{read_number<Duration::rep>()}};
  }

  void decode_value(std::string& text) {
    text = view_as_text(reader_.read_bytes(read_number<std::uint32_t>()));
  }

  template <typename Value>
  void decode_value(std::optional<Value>& value) {
    if (read_flag()) {
      decode_value(value.emplace());
    }
  }

  template <typename Value>
  void decode_value(std::vector<Value>& values) {
    decode_elements([&] { decode_value(values.emplace_back()); });
  }

  template <typename Value>
  void decode_value(Value& value) {
    if constexpr (StoredNumber<Value>) {
      value = read_number<Value>();
    } else if constexpr (std::is_enum_v<Value>) {
      value = static_cast<Value>(read_number<std::uint8_t>());
      reader_.require_valid(Format::is_defined(value));
    } else if constexpr (requires { decode_field(value, *this); }) {
      decode_field(value, *this);
    } else {
      visit_fields(value, *this);
    }
  }

  ByteReader& reader_;
};

}  // namespace curlew
