#include "bench/store/postgresql_connection.h"

#include <fmt/format.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <optional>

#include "common/text.h"

namespace curlew {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// No server setting limits the wait for a standby, and a lost machine sends no TCP reset.
constexpr std::chrono::seconds kInactivityTimeout{10};
constexpr std::chrono::milliseconds kStopCheckInterval{100};
constexpr Oid kByteaType = 17;

// A connection pooler may run each transaction in another session, so none relies on a session's
// settings. A session that was abandoned in its wait for a standby keeps its row locks. Without
// lock_timeout, each retry would leave one more session waiting for them.
constexpr const char* kTransactionSettings =
    "SELECT current_setting('fsync'), set_config('synchronous_commit', 'on', true),"
    " set_config('client_min_messages', 'warning', true), set_config('lock_timeout', '5s', true),"
    " set_config('idle_in_transaction_session_timeout', '10s', true)";

// A deposed primary serves stale rows until it is demoted, but no standby confirms its commits.
// This statement changes no table, and writes the log record without which a commit does not wait.
constexpr const char* kReadBarrier = "SELECT pg_logical_emit_message(true, 'curlew', '')";

// Only the replicated store has them. See deploy/postgres_cluster/read_confirmation.py.
constexpr const char* kFindReaderFunctions =
    "SELECT 1 FROM pg_proc WHERE proname IN ('curlew_get_repair_token', 'curlew_confirm_read')";

/// curlew_confirm_read sends INFO messages while it waits, which only reset kInactivityTimeout.
void save_warning(void* warning, const PGresult* notice) {
  const char* severity = PQresultErrorField(notice, PG_DIAG_SEVERITY_NONLOCALIZED);
  if (severity == nullptr || std::string_view(severity) != "INFO") {
    *static_cast<std::string*>(warning) = PQresultErrorMessage(notice);
  }
}

std::string join_lines(std::string_view message) {
  std::vector<std::string_view> lines = split_lines(trim_whitespace(message));
  std::ranges::transform(lines, lines.begin(), trim_whitespace);
  return fmt::to_string(fmt::join(lines, " "));
}

/// libpq gives no SQLSTATE for a failed connection. An unrecognized refusal is only retried.
bool is_login_refused(const PGconn& connection) {
  const std::string_view message = PQerrorMessage(&connection);
  return PQconnectionNeedsPassword(&connection) != 0 ||
         std::ranges::any_of(
             std::array{"authentication failed", "does not exist", "pg_hba.conf"},
             [&](const char* phrase) { return message.find(phrase) != std::string_view::npos; });
}

std::string read_column(const PGresult& result, int row_index, int column_index) {
  const char* text = PQgetvalue(&result, row_index, column_index);
  if (PQftype(&result, column_index) != kByteaType) {
    return text;
  }
  std::size_t byte_count = 0;
  const std::unique_ptr<unsigned char, decltype(&PQfreemem)> bytes(
      PQunescapeBytea(reinterpret_cast<const unsigned char*>(text), &byte_count), PQfreemem);
  return {bytes.get(), bytes.get() + byte_count};
}

std::vector<SqlRow> read_rows(const PGresult& result) {
  std::vector<SqlRow> rows;
  for (int row_index = 0; row_index < PQntuples(&result); ++row_index) {
    SqlRow& row = rows.emplace_back();
    for (int column_index = 0; column_index < PQnfields(&result); ++column_index) {
      row.push_back(read_column(result, row_index, column_index));
    }
  }
  return rows;
}

class PostgresqlConnection final : public SqlConnection {
 public:
  PostgresqlConnection(ConnectionHandle connection, StoreAccess access, std::stop_token stop_token)
      : connection_(std::move(connection)), access_(access), stop_token_(std::move(stop_token)) {
    PQsetnonblocking(connection_.get(), 1);
    PQenterPipelineMode(connection_.get());
    PQsetErrorContextVisibility(connection_.get(), PQSHOW_CONTEXT_NEVER);
    PQsetNoticeReceiver(connection_.get(), save_warning, &warning_);
  }

  Result<> begin_reads() {
    CURLEW_RETURN_IF_ERROR(run_statement(kReadBarrier, {}));
    CURLEW_ASSIGN_OR_RETURN(std::vector<SqlRow> rows, run_statement(kFindReaderFunctions, {}));
    if (!rows.empty()) {
      CURLEW_ASSIGN_OR_RETURN(rows, run_statement("SELECT curlew_get_repair_token()", {}));
      repair_token_ = rows.at(0).at(0);
    }
    return {};
  }

  Result<> confirm_reads() override {
    if (repair_token_) {
      CURLEW_RETURN_IF_ERROR(run_statement("SELECT curlew_confirm_read($1)", {*repair_token_}));
    }
    return {};
  }

  Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters) override {
    return run_statement(statement, parameters);
  }

  const char* get_table_lookup_statement() const override {
    return "SELECT 1 WHERE to_regclass($1) IS NOT NULL";
  }

 private:
  Result<std::vector<SqlRow>> run_statement(const char* statement,
                                            std::initializer_list<SqlParameter> parameters) {
    CURLEW_RETURN_IF_ERROR(send_statement("BEGIN ISOLATION LEVEL READ COMMITTED", {}));
    CURLEW_RETURN_IF_ERROR(send_statement(kTransactionSettings, {}));
    CURLEW_RETURN_IF_ERROR(send_statement(statement, parameters));
    CURLEW_RETURN_IF_ERROR(send_statement("COMMIT", {}));
    CURLEW_RETURN_IF_ERROR(send_statement("SHOW fsync", {}));
    if (PQpipelineSync(connection_.get()) == 0) {
      return make_connection_failure();
    }
    std::vector<std::vector<SqlRow>> results;
    while (true) {
      CURLEW_RETURN_IF_ERROR(wait_for_result());
      const ResultHandle result(PQgetResult(connection_.get()), PQclear);
      if (!result) {
        continue;
      }
      const ExecStatusType status = PQresultStatus(result.get());
      if (status == PGRES_PIPELINE_SYNC) {
        break;
      }
      if (status != PGRES_TUPLES_OK && status != PGRES_COMMAND_OK) {
        return make_connection_failure();
      }
      results.push_back(read_rows(*result));
    }
    // A session cannot override this setting, and a reload changes it for open sessions too.
    if (access_ == StoreAccess::kWrite &&
        (results.at(1).at(0).at(0) != "on" || results.back().at(0).at(0) != "on")) {
      return make_input_error("the server has fsync = off, so its commits are not durable");
    }
    if (PQtransactionStatus(connection_.get()) != PQTRANS_IDLE) {
      return make_connection_failure();
    }
    // A cancelled wait for the standby reports success, and differs only by a warning.
    if (!warning_.empty()) {
      return make_failure("the commit is not confirmed: {}", join_lines(warning_));
    }
    return std::move(results.at(2));
  }

  tl::unexpected<Error> make_connection_failure() const {
    return make_failure("{}", join_lines(PQerrorMessage(connection_.get())));
  }

  Result<> send_statement(const char* statement, std::initializer_list<SqlParameter> parameters) {
    std::vector<std::string> texts(parameters.size());
    std::vector<const char*> values(parameters.size());
    std::vector<int> lengths(parameters.size());
    std::vector<int> binary_flags(parameters.size());
    for (std::size_t index = 0; const SqlParameter& parameter : parameters) {
      if (const auto* bytes = std::get_if<ByteView>(&parameter)) {
        values[index] = reinterpret_cast<const char*>(bytes->data());
        lengths[index] = static_cast<int>(bytes->size());
        binary_flags[index] = 1;
      } else {
        const auto* integer = std::get_if<std::int64_t>(&parameter);
        texts[index] = integer ? std::to_string(*integer) : std::get<std::string>(parameter);
        values[index] = texts[index].c_str();
      }
      ++index;
    }
    if (PQsendQueryParams(connection_.get(), statement, static_cast<int>(values.size()), nullptr,
                          values.data(), lengths.data(), binary_flags.data(), 0) == 0) {
      return make_connection_failure();
    }
    return {};
  }

  Result<> wait_for_result() {
    auto last_activity_time = std::chrono::steady_clock::now();
    while (!stop_token_.stop_requested()) {
      const int flush_status = PQflush(connection_.get());
      if (flush_status < 0 || PQconsumeInput(connection_.get()) == 0) {
        return make_connection_failure();
      }
      if (flush_status == 0 && PQisBusy(connection_.get()) == 0) {
        return {};
      }
      pollfd descriptor{.fd = PQsocket(connection_.get()),
                        .events = static_cast<short>(POLLIN | (flush_status > 0 ? POLLOUT : 0))};
      if (poll(&descriptor, 1, static_cast<int>(kStopCheckInterval.count())) > 0) {
        last_activity_time = std::chrono::steady_clock::now();
      } else if (std::chrono::steady_clock::now() - last_activity_time > kInactivityTimeout) {
        return make_failure("no reply for {} s: the primary or its synchronous standby is down",
                            kInactivityTimeout.count());
      }
    }
    return make_failure("the statement was abandoned on a stop request");
  }

  std::string warning_;
  std::optional<std::string> repair_token_;
  ConnectionHandle connection_;
  StoreAccess access_;
  std::stop_token stop_token_;
};

}  // namespace

Result<std::unique_ptr<SqlConnection>> connect_to_postgresql(const std::string& url,
                                                             StoreAccess access,
                                                             const std::stop_token& stop_token) {
  // The URL overrides the keywords before "dbname", and not those after it.
  const std::array<const char*, 5> keywords{"connect_timeout", "application_name", "dbname",
                                            "target_session_attrs", nullptr};
  const std::array<const char*, 5> values{"3", "curlew-bench", url.c_str(), "primary", nullptr};
  ConnectionHandle handle(PQconnectdbParams(keywords.data(), values.data(), 1), PQfinish);
  if (PQstatus(handle.get()) != CONNECTION_OK) {
    const bool is_refused = handle && is_login_refused(*handle);
    return tl::unexpected(Error{is_refused ? ErrorKind::kBadInput : ErrorKind::kFailure,
                                join_lines(PQerrorMessage(handle.get()))});
  }
  auto connection = std::make_unique<PostgresqlConnection>(std::move(handle), access, stop_token);
  if (access == StoreAccess::kRead) {
    CURLEW_RETURN_IF_ERROR(connection->begin_reads());
  }
  return connection;
}

}  // namespace curlew
