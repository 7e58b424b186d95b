#include "common/field_codec.h"

#include <gtest/gtest.h>

namespace curlew {
namespace {

struct SaturatingFormat : FixedWidthFormat {
  template <StoredNumber Value>
  static void write_number(auto& writer, Value value) {
    FixedWidthFormat::write_number(writer, std::min<Value>(value, 100));
  }
};

TEST(FieldEncoderTest, AppendsFieldsOfVariableSize) {
  Bytes bytes{9};
  ByteWriter writer(bytes);
  FieldEncoder{writer}(std::vector<std::optional<std::uint16_t>>{0x0102, std::nullopt},
                       std::string("a"), std::string());
  EXPECT_EQ(bytes, (Bytes{9, 2, 1, 2, 1, 0, 1, 0, 0, 0, 'a', 0, 0, 0, 0}));
}

TEST(FieldEncoderTest, AppliesFormatToListOfNumbers) {
  Bytes bytes;
  ByteWriter writer(bytes);
  FieldEncoder<SaturatingFormat>{writer}(std::uint8_t{7}, std::uint8_t{200});
  EXPECT_EQ(bytes, (Bytes{7, 100}));
}

}  // namespace
}  // namespace curlew
