#include <gmock/gmock.h>

#include "http/parse_response.h"
#include "support/fixture_file.h"

namespace curlew {
namespace {

using testing::HasSubstr;

/// Also checks that the result is the same for parts of any size.
std::string parse_in_all_part_sizes(const HttpRequest& request, std::string_view text) {
  std::string result = parse_response(request, text, 1);
  for (std::size_t part_size = 2; part_size <= text.size(); ++part_size) {
    EXPECT_EQ(parse_response(request, text, part_size), result) << part_size;
  }
  return result;
}

std::string parse_small_response(std::string_view text) {
  return parse_in_all_part_sizes({.accepts_compression = true, .max_body_size = 32}, text);
}

TEST(HttpResponseParserTest, ReadsEachKindOfFraming) {
  EXPECT_EQ(parse_small_response("HTTP/1.1 200 OK\r\ncontent-LENGTH:  3 \r\n\r\nabcd"), "200 abc");
  EXPECT_EQ(parse_small_response("HTTP/1.0 404\nA: b\n c\n\nabcd"), "404 abcd");
  EXPECT_EQ(parse_small_response("HTTP/1.1 204 X\r\n\r\nabcd"), "204 ");
  EXPECT_EQ(parse_small_response("HTTP/1.1 103 X\r\nContent-Length: 1\r\n\r\n"
                                 "HTTP/1.1 200 X\r\nTransfer-Encoding: Chunked\r\n\r\n"
                                 "2;a=b\r\nab\r\nA\r\n0123456789\r\n0\r\nA: b\r\n\r\n"),
            "200 ab0123456789");
}

TEST(HttpResponseParserTest, RejectsMalformedAndTruncatedResponses) {
  const std::string chunked = "HTTP/1.1 200 X\r\nTransfer-Encoding: chunked\r\n\r\n";
  for (const auto& [text, message] : std::vector<std::pair<std::string, std::string>>{
           {"", "before its response"},
           {"SSH-2.0\r\n", "not HTTP"},
           {"HTTP/1.1 2x0 X\r\n\r\n", "invalid status"},
           {"HTTP/1.1 200 X\r\nText\r\n\r\n", "invalid header"},
           {"HTTP/1.1 200 X\r\nContent-Length: -1\r\n\r\n", "invalid Content-Length"},
           {"HTTP/1.1 200 X\r\nContent-Length: 1\r\nContent-Length: 2\r\n\r\nab", "invalid Cont"},
           {"HTTP/1.1 200 X\r\nContent-Length: 3\r\n\r\nab", "within its response"},
           {"HTTP/1.1 200 X\r\nTransfer-Encoding: gzip\r\n\r\n", "other than chunked"},
           {"HTTP/1.1 200 X\r\nContent-Encoding: gzip\r\n\r\nab", "invalid gzip"},
           {"HTTP/1.1 200 X\r\n\r\n" + std::string(33, 'a'), "exceeds 32 bytes"},
           {chunked + "1\r\na\r\n", "within its response"},
           {chunked + "1\r\nab\r\n0\r\n\r\n", "invalid chunk"},
           {chunked + "10000000000000000\r\n", "invalid chunk size"}}) {
    EXPECT_THAT(parse_small_response(text), HasSubstr(message)) << text;
  }
}

TEST(HttpResponseParserTest, LimitsTheDecompressedSize) {
  const Bytes file = read_fixture("fuzz/corpus/http_response/gzip");
  std::string text(view_as_text(file));
  EXPECT_EQ(parse_small_response(text), "200 text\n");
  text[text.size() - 4] = 33;
  EXPECT_THAT(parse_small_response(text), HasSubstr("exceeds 32 bytes"));
  text[text.size() - 4] = 4;
  EXPECT_THAT(parse_small_response(text), HasSubstr("invalid gzip"));
}

TEST(HttpResponseParserTest, AcceptsOnlyTheRequestedRange) {
  std::string destination = "....";
  const auto parse_range = [&destination](std::string_view headers, std::string_view body) {
    return parse_in_all_part_sizes(
        {.range_destination = std::as_writable_bytes(std::span(destination)), .range_offset = 5},
        fmt::format("HTTP/1.1 {}\r\n\r\n{}", headers, body));
  };
  EXPECT_EQ(parse_range("404 X", "page"), "404 ");
  EXPECT_THAT(parse_range("200 X", "abcd"), HasSubstr("is not the 4 bytes from offset 5"));
  EXPECT_THAT(parse_range("206 X\r\nContent-Range: bytes 0-3/9", "abcd"), HasSubstr("is not"));
  EXPECT_EQ(destination, "....");
  EXPECT_THAT(parse_range("206 X", "abc"), HasSubstr("is not"));
  EXPECT_THAT(parse_range("206 X", "abcde"), HasSubstr("is not"));
  EXPECT_EQ(parse_range("206 X\r\nContent-Range: bytes 5-8/9", "ABCD"), "206 ");
  EXPECT_EQ(destination, "ABCD");
}

TEST(HttpResponseParserTest, ReusesAConnectionOnlyIfTheServerKeepsIt) {
  const auto is_reusable = [](std::string_view start, std::string_view rest = "") {
    const HttpRequest request;
    HttpResponseParser parser(request);
    EXPECT_TRUE(parser.parse_bytes(fmt::format("{}\r\nContent-Length: 0\r\n\r\n{}", start, rest)));
    return parser.is_reusable();
  };
  EXPECT_TRUE(is_reusable("HTTP/1.1 200 X"));
  EXPECT_TRUE(is_reusable("HTTP/1.0 200 X\r\nConnection: Keep-Alive"));
  EXPECT_FALSE(is_reusable("HTTP/1.0 200 X"));
  EXPECT_FALSE(is_reusable("HTTP/1.1 200 X\r\nConnection: close"));
  EXPECT_FALSE(is_reusable("HTTP/1.1 200 X", "H"));
}

TEST(HttpUrlTest, SplitsAUrlIntoItsServerAndItsTarget) {
  const auto describe_url = [](const std::string& url) {
    const auto origin = parse_http_origin(url);
    if (!origin) {
      return origin.error().message;
    }
    std::string text =
        fmt::format("{} {} {} ", origin->name.host, origin->name.port, origin->authority);
    append_request_target(url, text);
    return text;
  };
  EXPECT_EQ(describe_url("HTTPS://host"), "host 443 host /");
  EXPECT_EQ(describe_url("http://host:/a%20b/\xc3\xb6"), "host 80 host /a%20b/%C3%B6");
  EXPECT_EQ(describe_url("http://[fe80::1%25lo]:9/a@b"), "fe80::1%lo 9 [fe80::1]:9 /a@b");
  for (const char* url : {"http://", "http://::1/", "http://[host]/", "http://host:65536/",
                          "http://host/a b", "http://host/a\r\nB:c"}) {
    EXPECT_THAT(describe_url(url), HasSubstr("invalid URL")) << url;
  }
}

}  // namespace
}  // namespace curlew
