#include "bench/store/threaded_connection.h"

#include <algorithm>
#include <deque>

#include "bench/store/disk_call_thread.h"
#include "bench/store/sqlite_connection.h"
#include "bench/store/store_location.h"

namespace curlew {
namespace {

/// A copy of statements that outlives the caller's texts and payloads.
class OwnedStatements {
 public:
  explicit OwnedStatements(std::span<const SqlStatement> statements)
      : statements_(statements.begin(), statements.end()) {
    for (SqlStatement& statement : statements_) {
      statement.text = texts_.emplace_back(statement.text).c_str();
      for (SqlParameter& parameter : statement.parameters) {
        if (auto* bytes = std::get_if<ByteView>(&parameter)) {
          *bytes = payloads_.emplace_back(bytes->begin(), bytes->end());
        }
      }
    }
  }
  OwnedStatements(const OwnedStatements&) = delete;
  OwnedStatements& operator=(const OwnedStatements&) = delete;

  [[nodiscard]] std::span<const SqlStatement> get_statements() const { return statements_; }

 private:
  std::vector<SqlStatement> statements_;
  std::deque<std::string> texts_;
  std::deque<Bytes> payloads_;
};

class ThreadedConnection final : public SqlConnection {
 public:
  ThreadedConnection(const std::string& path, StoreAccess access, Duration stall_timeout,
                     const std::stop_token& stop_token)
      : thread_(path, stop_token),
        timeouts_{stall_timeout,
                  access == StoreAccess::kRead ? kStragglerTimeout : kOptionalStoreTimeout} {}

  /// Closing can checkpoint the log, also for a reader.
  ~ThreadedConnection() override {
    thread_.finish_calls(
        [target = target_] { target->reset(); },
        {std::min(timeouts_.before_stop, kRequiredStoreTimeout), kOptionalStoreTimeout});
  }

  Result<> open_target(const std::string& path, StoreAccess access) {
    return thread_.run_call(
        [target = target_, path, access]() -> Result<> {
          CURLEW_ASSIGN_OR_RETURN(*target, connect_to_sqlite(path, access));
          return {};
        },
        timeouts_);
  }

  Result<std::vector<SqlRow>> run_query(const SqlStatement& statement) override {
    return call_target(
        [copy = std::make_shared<OwnedStatements>(std::span(&statement, 1))](
            SqlConnection& target) { return target.run_query(copy->get_statements()[0]); });
  }

  Result<std::vector<std::vector<SqlRow>>> commit_transaction(
      std::span<const SqlStatement> statements) override {
    return call_target(
        [copy = std::make_shared<OwnedStatements>(statements)](SqlConnection& target) {
          return target.commit_transaction(copy->get_statements());
        });
  }

  Result<> check_integrity() override { return call_target(&SqlConnection::check_integrity); }
  Result<> check_log() override { return call_target(&SqlConnection::check_log); }

 private:
  template <typename Call>
  std::invoke_result_t<Call, SqlConnection&> call_target(Call call) {
    return thread_.run_call(
        [target = target_, call = std::move(call)] { return std::invoke(call, **target); },
        timeouts_);
  }

  /// Only `thread_` uses the inner pointer.
  std::shared_ptr<std::unique_ptr<SqlConnection>> target_ =
      std::make_shared<std::unique_ptr<SqlConnection>>();
  DiskCallThread thread_;
  StallTimeouts timeouts_;
};

}  // namespace

Result<std::unique_ptr<SqlConnection>> connect_to_sqlite_with_timeout(
    const std::string& path, StoreAccess access, Duration stall_timeout,
    const std::stop_token& stop_token) {
  auto connection = std::make_unique<ThreadedConnection>(path, access, stall_timeout, stop_token);
  CURLEW_RETURN_IF_ERROR(connection->open_target(path, access));
  return connection;
}

}  // namespace curlew
