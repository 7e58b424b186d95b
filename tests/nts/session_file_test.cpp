#include "nts/session_file.h"

#include <gtest/gtest.h>

#include "nts/client_pool.h"
#include "nts_fixture.h"
#include "support/fixture_file.h"
#include "support/temporary_directory.h"

namespace curlew {
namespace {

const SessionFile example_file{kTestTime, {{"key", make_test_session()}}};

TEST(SessionFileTest, OnlyTheOwnerCanReadTheSavedSessions) {
  using std::filesystem::perms;
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "sessions";
  EXPECT_EQ(load_session_file(path).value(), SessionFile{});
  directory.write_file("sessions.new", "a public file from an interrupted save");
  ASSERT_TRUE(save_session_file(path, example_file));
  EXPECT_EQ(std::filesystem::status(path).permissions(), perms::owner_read | perms::owner_write);
  EXPECT_EQ(load_session_file(path).value(), example_file);
}

TEST(SessionFileTest, RejectsEachDamagedOrTruncatedFile) {
  const Bytes bytes = encode_session_file(example_file);
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    Bytes damaged = bytes;
    damaged[index] ^= 1;
    EXPECT_FALSE(decode_session_file(damaged)) << index;
    EXPECT_FALSE(decode_session_file(ByteView(bytes).first(index))) << index;
  }
}

TEST(SessionFileTest, KeepsTheAliasesOfARedirect) {
  SessionFile file = example_file;
  file.sessions.front().session.ntp_aliases = {"[2001:db8::1]:123"};
  EXPECT_EQ(decode_session_file(read_fixture("nts/fixtures/sessions-v2")).value(), file);
  file.sessions.front().session.ntp_host = "time.example";
  EXPECT_EQ(decode_session_file(read_fixture("nts/fixtures/sessions-v3")).value(), file);
  EXPECT_EQ(decode_session_file(encode_session_file(file)).value(), file);
}

TEST(SessionFileTest, Version1OpensAndOnlyItsRedirectedSessionsNeedNewKeys) {
  SessionFile file = decode_session_file(read_fixture("nts/fixtures/sessions-v1")).value();
  const NtsSession session = file.sessions.at(0).session;
  EXPECT_EQ(session.ntp_address.to_string(), "192.0.2.1:123");
  for (const bool is_redirected : {false, true}) {
    const SocketAddress address =
        parse_socket_address(is_redirected ? "192.0.2.2" : "192.0.2.1", 124).value();
    file.sessions.front().key = make_session_key({"name"}, address);
    NtsClientPool pool(file);
    EXPECT_EQ(pool.get_client({"name"}, address)->get_session() == nullptr, is_redirected);
  }
}

TEST(NtsClientPoolTest, KeepsASessionWhileItsClientIsInUse) {
  NtsClientPool pool(example_file);
  std::shared_ptr<NtsClient> client = pool.get_client({"name"}, make_test_session().ntp_address);
  EXPECT_EQ(pool.collect_sessions(), example_file);
  SteadyTime now = std::chrono::steady_clock::now();
  pool.remove_unused_sessions(now += 2 * NtsClientPool::kIdleTimeout);
  EXPECT_TRUE(pool.collect_sessions().sessions.empty());
  EXPECT_EQ(pool.get_client({"name"}, make_test_session().ntp_address), client);
  client.reset();
  pool.remove_unused_sessions(now + 2 * NtsClientPool::kIdleTimeout);
  EXPECT_TRUE(pool.is_empty());
}

}  // namespace
}  // namespace curlew
