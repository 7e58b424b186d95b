// A healthy source beside one that misbehaves, on loopback servers.

#include <gmock/gmock.h>

#include <atomic>
#include <fstream>
#include <numeric>
#include <thread>

#include "stamp_source/published_directory.h"
#include "stamp_source/source_pieces.h"
#include "support/scripted_http_server.h"

namespace curlew {
namespace {

using testing::HasSubstr;

class HttpSourceTest : public PublishedDirectory {
 protected:
  static constexpr StreamInterval kInterval{kStartNs, kStartNs + kSecondNs};
  static constexpr std::array<std::size_t, 2> kBothSources{0, 1};

  HttpSourceTest() {
    ManualWriter writer(get_path("feed.stamps"));
    writer.write_events({{1, kStartNs + 5'000'000}});
    writer.finish_series();
    publish(kStartNs + 2 * kSecondNs);
    range_ = list_interval(kInterval).ranges.at(0);
  }

  void serve_file(const std::string& request, const ScriptedHttpServer::Sender& send) const {
    std::ifstream file(get_path(request.substr(5, request.find(' ', 5) - 5)));
    const std::string bytes(std::istreambuf_iterator<char>(file), {});
    if (const std::size_t position = request.find("bytes="); position != std::string::npos) {
      const std::size_t first = std::stoul(request.substr(position + 6));
      const std::size_t last = std::stoul(request.substr(request.find('-', position) + 1));
      send(format_response(206, bytes.substr(first, last - first + 1)));
    } else {
      send(format_response(200, bytes));
    }
  }

  /// Source 0 has `handler`, and source 1 is healthy.
  void connect_sources(ScriptedHttpServer::Handler handler) {
    faulty_server_.emplace(std::move(handler));
    remote_sources_ =
        SourceSet::create({faulty_server_->get_url(), healthy_server_.get_url()}, {}).value();
  }

  // These return the error of source 0, or an empty string.
  std::string list_both_sources(SourceSet::Deadline deadline = get_distant_deadline()) {
    const auto listings = remote_sources_->list_sources(kBothSources, kInterval, {}, deadline);
    EXPECT_THAT(listings[1].value().ranges, testing::ElementsAre(range_));
    return listings[0] ? "" : listings[0].error().message;
  }

  std::string fetch_from_both_sources() {
    const FetchedRanges fetched = remote_sources_->fetch_ranges(
        std::array<RangeRequest, 2>{{{0, &range_}, {1, &range_}}}, 4096, get_distant_deadline());
    stamp_format::BlockHeader header;
    EXPECT_EQ(decode_block_header(fetched.results[1].value(), range_.file.header,
                                  range_.begin_offset, header),
              stamp_format::DecodeStatus::kOk);
    return fetched.results[0] ? "" : fetched.results[0].error().message;
  }

  ListedRange range_;
  std::atomic<bool> is_silent_ = true;
  ScriptedHttpServer healthy_server_{std::bind_front(&HttpSourceTest::serve_file, this)};
  std::optional<ScriptedHttpServer> faulty_server_;
  std::unique_ptr<SourceSet> remote_sources_;
};

TEST_F(HttpSourceTest, ReusesOneConnection) {
  connect_sources([this](const auto&... arguments) { serve_file(arguments...); });
  for (int round = 0; round < 5; ++round) {
    EXPECT_EQ(list_both_sources(), "");
    EXPECT_EQ(fetch_from_both_sources(), "");
  }
  EXPECT_EQ(healthy_server_.get_connection_count(), 1);
}

TEST_F(HttpSourceTest, EndsAnEndlessResponse) {
  connect_sources([](const std::string& request, const auto& send) {
    send(fmt::format("HTTP/1.1 {} X\r\n\r\n",
                     request.find("bytes=") != std::string::npos ? 206 : 200));
    while (send(std::string(4096, 'x'))) {
    }
  });
  EXPECT_THAT(list_both_sources(), HasSubstr("exceeds 1048576 bytes"));
  EXPECT_THAT(fetch_from_both_sources(), HasSubstr("is not the"));
}

TEST_F(HttpSourceTest, EndsEndlessHeaders) {
  connect_sources([](const std::string& /*request*/, const auto& send) {
    send("HTTP/1.1 200 X\r\n");
    while (send(fmt::format("Padding: {:4000}\r\n", 0))) {
    }
  });
  EXPECT_THAT(list_both_sources(), HasSubstr("headers"));
}

TEST_F(HttpSourceTest, RejectsAResponseThatIgnoresTheRange) {
  connect_sources([this](const std::string& /*request*/, const auto& send) {
    send(format_response(200, std::string(range_.get_size(), 'x')));
  });
  EXPECT_THAT(list_both_sources(), HasSubstr("not an index"));
  EXPECT_THAT(fetch_from_both_sources(), HasSubstr("status 200"));
}

TEST_F(HttpSourceTest, DoesNotFollowARedirectToAnotherSource) {
  connect_sources([this](const std::string& request, const auto& send) {
    const std::string path = request.substr(5, request.find(' ', 5) - 5);
    send(format_response(302, "",
                         fmt::format("Location: {}{}\r\n", healthy_server_.get_url(), path)));
  });
  EXPECT_THAT(list_both_sources(), HasSubstr("status 302"));
  EXPECT_THAT(fetch_from_both_sources(), HasSubstr("status 302"));
}

TEST_F(HttpSourceTest, SilentSourceDelaysOneCallAndReturnsByItself) {
  connect_sources([this](const std::string& request, const auto& send) {
    is_silent_.wait(true);
    serve_file(request, send);
  });
  const auto listings = remote_sources_->list_sources(
      std::span(kBothSources).first(1), kInterval, {},
      std::chrono::steady_clock::now() + std::chrono::milliseconds{100});
  EXPECT_THAT(listings[0].error().message, HasSubstr("the request timed out"));
  EXPECT_THAT(list_both_sources(), HasSubstr("has not answered"));
  EXPECT_THAT(fetch_from_both_sources(), HasSubstr("has not answered"));
  is_silent_ = false;
  is_silent_.notify_all();
  for (const auto deadline = get_distant_deadline(); !list_both_sources().empty();) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
}

TEST_F(HttpSourceTest, SourcesBehindOneBottleneckDoNotTimeOutWhileAnswersArrive) {
  constexpr std::size_t kSourceCount = 300;
  std::mutex bottleneck;
  const ScriptedHttpServer server([&](const std::string& request, const auto& send) {
    const std::scoped_lock lock(bottleneck);
    std::this_thread::sleep_for(std::chrono::milliseconds{10});
    serve_file(request, send);
  });
  const ScriptedHttpServer silent_server([](const auto&, const auto&) {});
  std::vector<std::string> urls(kSourceCount, server.get_url());
  urls.push_back(silent_server.get_url());
  std::vector<std::size_t> indexes(urls.size());
  std::iota(indexes.begin(), indexes.end(), 0);
  // The answers take three timeouts together.
  const auto listings = SourceSet::create(urls, {}).value()->list_sources(
      indexes, kInterval, {}, std::chrono::steady_clock::now() + std::chrono::seconds{1});
  EXPECT_EQ(std::ranges::count_if(listings, &Result<SourceListing>::has_value), kSourceCount);
  EXPECT_FALSE(listings.back());
}

TEST_F(HttpSourceTest, TimeoutLeavesTheConnectionOpen) {
  const ScriptedHttpServer server([this](const std::string& request, const auto& send) {
    is_silent_.wait(true);
    serve_file(request, send);
  });
  // With this many sources, each has one connection.
  const auto sources = SourceSet::create(std::vector(4000, server.get_url()), {}).value();
  const auto fetch_range = [&](SourceSet::Deadline deadline) {
    return sources->fetch_ranges(std::array{RangeRequest{0, &range_}}, 4096, deadline)
        .results[0]
        .has_value();
  };
  EXPECT_FALSE(fetch_range(std::chrono::steady_clock::now() + std::chrono::milliseconds{100}));
  is_silent_ = false;
  is_silent_.notify_all();
  for (const auto deadline = get_distant_deadline(); !fetch_range(deadline);) {
    ASSERT_LT(std::chrono::steady_clock::now(), deadline);
  }
  EXPECT_EQ(server.get_connection_count(), 1);
}

/// Serves ranges of a file whose byte at each offset is that offset modulo 251.
void serve_pattern(std::size_t file_size, const std::string& request,
                   const ScriptedHttpServer::Sender& send) {
  const std::size_t position = request.find("bytes=");
  std::size_t offset = std::stoul(request.substr(position + 6));
  const std::size_t end_offset = std::stoul(request.substr(request.find('-', position) + 1)) + 1;
  std::string body(end_offset <= file_size ? end_offset - offset : 0, '\0');
  std::ranges::generate(body, [&offset] { return static_cast<char>(offset++ % 251); });
  send(format_response(body.empty() ? 416 : 206, body));
}

bool has_pattern(std::span<const std::byte> bytes, std::size_t offset) {
  return std::ranges::all_of(bytes, [&offset](std::byte value) {
    return std::to_integer<std::size_t>(value) == offset++ % 251;
  });
}

TEST(BusySourceTest, SpreadsARangeOverTheThreadsAndKeepsThePiecesBeforeAFailure) {
  constexpr std::size_t kFileSize = 8 * RangePiece::kMaxSize + 1000;
  const ScriptedHttpServer server(std::bind_front(serve_pattern, kFileSize));
  // With this many sources, each has one connection of its own.
  const auto sources =
      SourceSet::create(std::vector(4000, server.get_url()), {.thread_count = 4}).value();
  ListedRange range{{.name = "feed.stamps"}, 128, kFileSize};
  int inspection_count = 0;
  const auto fetch_range = [&] {
    return sources->fetch_ranges(std::array{RangeRequest{0, &range}}, SIZE_MAX,
                                 get_distant_deadline(), {},
                                 [&](std::size_t /*index*/, std::span<const std::byte> bytes) {
                                   ++inspection_count;
                                   EXPECT_TRUE(has_pattern(bytes, range.begin_offset));
                                 });
  };
  EXPECT_EQ(fetch_range().results[0].value().size(), range.get_size());
  EXPECT_GE(server.get_connection_count(), 3);
  range.end_offset += RangePiece::kMaxSize;
  const FetchedRanges fetched = fetch_range();
  EXPECT_THAT(fetched.results[0].error().message, HasSubstr("status 416"));
  EXPECT_EQ(fetched.prefixes[0].size(), 8 * RangePiece::kMaxSize);
  EXPECT_TRUE(has_pattern(fetched.prefixes[0], range.begin_offset));
  EXPECT_EQ(inspection_count, 1);
}

TEST(BusySourceTest, CallsDoNotTimeOutWhileTheirSourceSendsAnEarlierRange) {
  static constexpr std::size_t kByteCount = 150;
  // Each range takes three timeouts.
  const ScriptedHttpServer server([](const std::string& /*request*/, const auto& send) {
    send(fmt::format("HTTP/1.1 206 X\r\nContent-Length: {}\r\n\r\n", kByteCount));
    for (std::size_t count = 0; count < kByteCount && send("x"); ++count) {
      std::this_thread::sleep_for(std::chrono::milliseconds{20});
    }
  });
  const auto sources = SourceSet::create(std::vector(4000, server.get_url()), {}).value();
  const ListedRange range{{.name = "feed.stamps"}, 0, kByteCount};
  const auto fetch_range = [&] {
    // With this factor, each byte stops the timeout for half a second.
    const WaitPolicy policy{.is_for_new_slice = true, .work_factor = 10'000'000};
    EXPECT_TRUE(sources
                    ->fetch_ranges(std::array{RangeRequest{0, &range}}, SIZE_MAX,
                                   std::chrono::steady_clock::now() + std::chrono::seconds{1},
                                   policy)
                    .results[0]);
  };
  const std::jthread other_call(fetch_range);
  fetch_range();
}

TEST(SourceLocationTest, RefusesUnsafeUrlsWithoutQuotingThem) {
  for (const std::string url : {"https://user:secret@host/", "ftp://secret/",
                                "https://host/?secret", "https://secret:port/"}) {
    EXPECT_THAT(SourceSet::create({url}, {}).error().message, testing::Not(HasSubstr("secret")))
        << url;
  }
  const HttpCredentials credentials{.user_and_password = "user:secret"};
  EXPECT_THAT(SourceSet::create({"http://host/"}, {credentials}).error().message,
              HasSubstr("needs an https URL"));
}

}  // namespace
}  // namespace curlew
