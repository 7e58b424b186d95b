#include "platform/http/http_client.h"

#include <gmock/gmock.h>

#include "support/scripted_http_server.h"

namespace curlew {
namespace {

HttpRequest make_get_request(const std::string& url) {
  return {.url = url,
          .deadline = std::chrono::steady_clock::now() + std::chrono::minutes{2},
          .max_body_size = 1 << 20};
}

void echo_request(const std::string& request, const ScriptedHttpServer::Sender& send) {
  send(format_response(200, request));
}

TEST(HttpClientTest, ReusesAConnectionToANamedServerAndReplacesAClosedOne) {
  const ScriptedHttpServer server(echo_request, 2);
  std::string url = server.get_url() + "a";
  url.replace(url.find("127.0.0.1"), sizeof "127.0.0.1" - 1, "localhost");
  const auto client = HttpClient::create({}, 4, 4).value();
  for (int round = 0; round < 6; ++round) {
    EXPECT_THAT(client->run_requests({make_get_request(url)})[0].value().body,
                testing::StartsWith("GET /a HTTP/1.1\r\nHost: localhost:"));
  }
  EXPECT_EQ(server.get_connection_count(), 3);
}

TEST(HttpClientTest, CancellationEndsARangeAndLeavesItsReportedBytes) {
  const ScriptedHttpServer server([](const std::string& /*request*/, const auto& send) {
    send("HTTP/1.1 206 X\r\nContent-Length: 4\r\n\r\nab");
  });
  const auto client = HttpClient::create({}, 1, 1).value();
  std::string destination = "....";
  HttpRequest request = make_get_request(server.get_url());
  request.range_destination = std::as_writable_bytes(std::span(destination));
  request.report_progress = [&client](std::size_t size) {
    if (size == 2) {
      client->cancel_requests();
    }
  };
  EXPECT_EQ(client->run_requests({request})[0].error().message, "the request was cancelled");
  EXPECT_EQ(destination, "ab..");
  EXPECT_FALSE(client->run_requests({make_get_request(server.get_url())})[0]);
}

}  // namespace
}  // namespace curlew
