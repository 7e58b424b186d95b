#include "common/time_text.h"

#include <regex>

#include "common/text.h"

namespace curlew {
namespace {

// The whole years that 64-bit Unix nanoseconds can represent.
constexpr int kMinYear = 1678;
constexpr int kMaxYear = 2261;
constexpr std::size_t kFractionDigitCount = 9;

enum Group : std::size_t {
  kYear = 1,
  kMonth,
  kDay,
  kHour,
  kMinute,
  kSecond,
  kFraction,
  kOffsetSign,
  kOffsetHour,
  kOffsetMinute,
};

}  // namespace

Result<UnixTime> parse_time(std::string_view text) {
  static const std::regex pattern(R"((\d{4})-(\d\d)-(\d\d))"
                                  R"((?:[Tt ]([01]\d|2[0-3]):([0-5]\d):([0-5]\d)(?:\.(\d{1,9}))?)"
                                  R"((?:[Zz]|([+-])([01]\d|2[0-3]):([0-5]\d)))?)");
  const std::string_view trimmed_text = trim_whitespace(text);
  std::cmatch match;
  if (!std::regex_match(trimmed_text.begin(), trimmed_text.end(), match, pattern)) {
    return make_input_error(
        "expected a date, or a time with a UTC offset such as 2027-01-15T08:00:00Z, got \"{}\"",
        text);
  }
  const auto get_number = [&](Group group) {
    return match[group].matched ? std::stoi(match[group]) : 0;
  };
  const int year = get_number(kYear);
  const auto date = std::chrono::year{year} / get_number(kMonth) / get_number(kDay);
  if (!date.ok() || year < kMinYear || year > kMaxYear) {
    return make_input_error("expected a valid date in the years {} to {}, got \"{}\"", kMinYear,
                            kMaxYear, text);
  }
  std::string fraction = match[kFraction];
  fraction.resize(kFractionDigitCount, '0');
  const auto offset =
      std::chrono::hours{get_number(kOffsetHour)} + std::chrono::minutes{get_number(kOffsetMinute)};
  return std::chrono::sys_days{date} + std::chrono::hours{get_number(kHour)} +
         std::chrono::minutes{get_number(kMinute)} + std::chrono::seconds{get_number(kSecond)} +
         Duration{std::stoi(fraction)} + (match[kOffsetSign] == "-" ? offset : -offset);
}

std::string format_time(UnixTime time) {
  constexpr Duration kOneSecond = std::chrono::seconds{1};
  const auto second = std::chrono::floor<std::chrono::seconds>(time);
  const auto day = std::chrono::floor<std::chrono::days>(second);
  const std::chrono::year_month_day date{day};
  const std::chrono::hh_mm_ss time_of_day{second - day};
  const Duration fraction = (time.time_since_epoch() % kOneSecond + kOneSecond) % kOneSecond;
  // A report can have millions of times, and fmt takes four times as long to pad the fields.
  std::string text = "0000-00-00T00:00:00.000000000Z";
  const auto write_field = [&text](std::size_t last_index, auto field) {
    for (auto value = static_cast<std::uint32_t>(field); value != 0; value /= 10) {
      text[last_index--] = static_cast<char>('0' + value % 10);
    }
  };
  write_field(3, static_cast<int>(date.year()));
  write_field(6, static_cast<unsigned>(date.month()));
  write_field(9, static_cast<unsigned>(date.day()));
  write_field(12, time_of_day.hours().count());
  write_field(15, time_of_day.minutes().count());
  write_field(18, time_of_day.seconds().count());
  write_field(28, fraction.count());
  return text;
}

}  // namespace curlew
