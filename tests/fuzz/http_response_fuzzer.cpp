#include "common/byte_stream.h"
#include "fuzz/require_invariant.h"
#include "http/parse_response.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  const std::string_view text = view_as_text({data, size});
  std::vector<std::byte> destination(8);
  for (const HttpRequest& request :
       {HttpRequest{.accepts_compression = true, .max_body_size = 256},
        HttpRequest{.range_destination = destination, .range_offset = 4}}) {
    // The result does not depend on how the bytes arrive.
    require_invariant(parse_response(request, text, size + 1) == parse_response(request, text, 3));
  }
  return 0;
}
