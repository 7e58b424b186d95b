#include "ntp/reference_id_text.h"

#include <arpa/inet.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "ntp/packet.h"

namespace curlew {
namespace {

bool is_reference_name(std::string_view text) {
  return !text.empty() && text.size() <= sizeof(std::uint32_t) &&
         std::ranges::all_of(text,
                             [](char character) { return character >= ' ' && character <= '~'; });
}

}  // namespace

std::string format_reference_id(std::uint32_t reference_id) {
  const auto bytes = std::bit_cast<std::array<std::uint8_t, 4>>(htonl(reference_id));
  std::string text(bytes.begin(), bytes.end());
  text.erase(text.find_last_not_of('\0') + 1);
  return is_reference_name(text) ? text : fmt::format("{}", fmt::join(bytes, "."));
}

std::optional<std::uint32_t> parse_reference_id(std::string_view text) {
  if (is_reference_name(text)) {
    return make_reference_id(text);
  }
  in_addr address{};
  return text.find('\0') == std::string_view::npos &&
                 ::inet_pton(AF_INET, std::string(text).c_str(), &address) == 1
             ? std::optional{ntohl(address.s_addr)}
             : std::nullopt;
}

}  // namespace curlew
