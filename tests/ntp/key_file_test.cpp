#include "ntp/key_file.h"

#include <gmock/gmock.h>

#include "support/temporary_directory.h"

namespace curlew {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

TEST(KeyFileTest, ReadsEverySpellingOfOneKey) {
  const TemporaryDirectory directory;
  for (const char* text : {
           "7 AES128 HEX:4A4A4A4A4A4A4A4A4A4A4A4A4A4A4A4A",
           "\xEF\xBB\xBF# keys\r\n\r\n  7\taes128  hex:4a4a4a4a4a4a4a4a4a4a4a4a4a4a4a4a \r\n",
           "! a\n; b\n% c\n7 AES128 ASCII:JJJJJJJJJJJJJJJJ # site a\n",
           "1 password\n2 SHA1 HEX:00\n7 AES128 JJJJJJJJJJJJJJJJ\n",
       }) {
    const auto key_file = KeyFile::load_file(directory.write_file("keys", text));
    ASSERT_TRUE(key_file) << key_file.error().message;
    EXPECT_THAT(key_file->get_keys(), ElementsAre(SymmetricKey{7, Bytes(16, 'J')})) << text;
  }
}

TEST(KeyFileTest, SelectsOnlyAesKeys) {
  const std::string secret(32, 'x');
  const KeyFile key_file =
      KeyFile::parse_text("2 MD5 abc\n4294967295 AES256 " + secret, "keys").value();
  EXPECT_EQ(key_file.find_key(UINT32_MAX).value().secret, Bytes(32, 'x'));
  EXPECT_THAT(key_file.find_key(2).error().message, HasSubstr("keys:1: type: key 2 is a hash key"));
  EXPECT_EQ(key_file.find_key(3).error().message, "keys: no key has ID 3");
}

TEST(KeyFileTest, NamesTheLineAndFieldOfAnErrorButNotTheSecret) {
  const std::pair<std::string, std::string> cases[] = {
      {"SECRET", "expected the fields"},
      {"7 AES128 SECRET SECRET", "expected the fields"},
      {"0 AES128 SECRETSECRETSECR", "ID: expected an integer"},
      {"4294967296 AES128 SECRETSECRETSECR", "ID: expected an integer"},
      {"SECRET AES128 7", "ID: expected an integer"},
      {"1 AES128 SECRETSECRETSECR", "ID: key 1 is already defined on line 1"},
      {"7 SECRET AES128", "type: expected AES128"},
      {"7 AES128", "key: expected 16 ASCII characters"},
      {"7 AES256 SECRETSECRETSECR", "key: expected 32 ASCII characters"},
      {"7 AES128 HEX:SECRET", "key: expected 32 hexadecimal digits, got 6"},
      {"7 AES128 HEX:00SECRETSECRETSECRETSECRETSECRET", "key: byte 2 is not hexadecimal"},
  };
  for (const auto& [line, expected_cause] : cases) {
    const auto key_file = KeyFile::parse_text("1 MD5 abc\n" + line, "keys");
    ASSERT_FALSE(key_file) << line;
    EXPECT_EQ(key_file.error().kind, ErrorKind::kBadInput);
    EXPECT_THAT(key_file.error().message, testing::StartsWith("keys:2: " + expected_cause));
    EXPECT_THAT(key_file.error().message, testing::Not(HasSubstr("SECRET")));
  }
}

}  // namespace
}  // namespace curlew
