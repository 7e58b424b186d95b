#pragma once

#include <chrono>
#include <concepts>
#include <cstdint>
#include <optional>
#include <protozero/pbf_reader.hpp>
#include <protozero/pbf_writer.hpp>
#include <string>
#include <type_traits>
#include <utility>
#include <vector>

#include "common/byte_stream.h"
#include "common/field_codec.h"

// Encodes and decodes structures as Protocol Buffers messages, from one list of their fields:
//
//   void visit_tagged_fields(MaybeConst<Point> auto& point, auto&& visitor) {
//     visitor(1, point.x);
//     visitor(2, point.y);
//   }
//
// A decoder skips unknown tags and leaves absent fields unchanged, so a release can add or drop a
// field without a new format version. Never reuse a tag.
//
// Integers, flags, enumerations and times (in nanoseconds) are sint64. A string is bytes, a vector
// is a repeated field, and an unset optional is absent. Any other type is bytes in the encoding of
// FieldEncoder. An enumeration needs `bool is_defined(Enumeration)`.
namespace curlew {

template <typename Value>
concept TaggedMessage = requires(Value& value) {
  visit_tagged_fields(value, [](std::uint32_t, auto&) {});
};

class TaggedEncoder {
 public:
  template <TaggedMessage Message>
  [[nodiscard]] static std::string encode_message(const Message& message) {
    std::string output;
    protozero::pbf_writer writer(output);
    visit_tagged_fields(message, TaggedEncoder(writer));
    return output;
  }

  void operator()(std::uint32_t tag, const std::string& text) { writer_.add_bytes(tag, text); }
  void operator()(std::uint32_t tag, Duration duration) { (*this)(tag, duration.count()); }

  template <typename Clock>
  void operator()(std::uint32_t tag, const std::chrono::time_point<Clock, Duration>& time) {
    (*this)(tag, time.time_since_epoch());
  }

  template <typename Value>
  void operator()(std::uint32_t tag, const std::optional<Value>& value) {
    if (value) {
      (*this)(tag, *value);
    }
  }

  template <typename Value>
  void operator()(std::uint32_t tag, const std::vector<Value>& values) {
    for (const Value& value : values) {
      (*this)(tag, value);
    }
  }

  template <typename Value>
  void operator()(std::uint32_t tag, const Value& value) {
    if constexpr (std::integral<Value> || std::is_enum_v<Value>) {
      writer_.add_sint64(tag, static_cast<std::int64_t>(value));
    } else if constexpr (TaggedMessage<Value>) {
      writer_.add_message(tag, encode_message(value));
    } else {
      Bytes bytes;
      ByteWriter byte_writer(bytes);
      FieldEncoder{byte_writer}(value);
      writer_.add_bytes(tag, view_as_text(bytes).data(), bytes.size());
    }
  }

 private:
  explicit TaggedEncoder(protozero::pbf_writer& writer) : writer_(writer) {}

  protozero::pbf_writer& writer_;
};

class TaggedDecoder {
 public:
  /// Accepts any bytes. Returns false, with `message` unspecified, if they are malformed.
  template <TaggedMessage Message>
  [[nodiscard]] static bool decode_message(ByteView bytes, Message& message) {
    try {
      TaggedDecoder(bytes).decode_fields(message);
      return true;
    } catch (const protozero::exception&) {
      return false;
    }
  }

 private:
  explicit TaggedDecoder(ByteView bytes) : reader_(view_as_text(bytes).data(), bytes.size()) {}

  static void require_valid(bool is_valid) {
    if (!is_valid) {
      throw protozero::exception{};
    }
  }

  void decode_fields(auto& message) {
    while (reader_.next()) {
      bool is_known = false;
      visit_tagged_fields(message, [&, field_tag = reader_.tag()](std::uint32_t tag, auto& value) {
        if (tag == field_tag) {
          is_known = true;
          decode_value(value);
        }
      });
      if (!is_known) {
        reader_.skip();
      }
    }
  }

  std::int64_t read_integer() {
    require_valid(reader_.wire_type() == protozero::pbf_wire_type::varint);
    return reader_.get_sint64();
  }

  ByteView read_bytes() {
    require_valid(reader_.wire_type() == protozero::pbf_wire_type::length_delimited);
    const protozero::data_view view = reader_.get_view();
    return view_as_bytes({view.data(), view.size()});
  }

  void decode_value(std::string& text) { text = view_as_text(read_bytes()); }
  void decode_value(Duration& duration) { duration = Duration{read_integer()}; }

  template <typename Clock>
  void decode_value(std::chrono::time_point<Clock, Duration>& time) {
    time = std::chrono::time_point<Clock, Duration>{Duration{read_integer()}};
  }

  template <typename Value>
  void decode_value(std::optional<Value>& value) {
    decode_value(value.emplace());
  }

  template <typename Value>
  void decode_value(std::vector<Value>& values) {
    decode_value(values.emplace_back());
  }

  template <typename Value>
  void decode_value(Value& value) {
    if constexpr (std::integral<Value>) {
      const std::int64_t number = read_integer();
      value = static_cast<Value>(number);
      require_valid(static_cast<std::int64_t>(value) == number);
    } else if constexpr (std::is_enum_v<Value>) {
      std::underlying_type_t<Value> number{};
      decode_value(number);
      value = static_cast<Value>(number);
      require_valid(is_defined(value));
    } else if constexpr (TaggedMessage<Value>) {
      TaggedDecoder(read_bytes()).decode_fields(value);
    } else {
      ByteReader byte_reader(read_bytes());
      FieldDecoder{byte_reader}(value = Value{});
      require_valid(!byte_reader.has_failed() && byte_reader.get_remaining_size() == 0);
    }
  }

  protozero::pbf_reader reader_;
};

}  // namespace curlew
