#include <algorithm>

#include "fuzz/require_invariant.h"
#include "nts/key_records.h"
#include "nts/session.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  if (const auto response = decode_key_response({data, size}).value_or(std::nullopt)) {
    require_invariant(!response->cookies.empty() && response->cookies.size() <= kNtsCookieCount);
    require_invariant(std::ranges::all_of(response->cookies, is_usable_cookie));
    require_invariant(response->ntp_port != 0 && response->ntp_host != "");
  }
  return 0;
}
