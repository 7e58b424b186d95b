#include "bench/store/postgresql_connection.h"

#include <fmt/format.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <set>
#include <sstream>

#include "common/text.h"
#include "common/units.h"

namespace curlew {
namespace {

using ConnectionHandle = std::unique_ptr<PGconn, decltype(&PQfinish)>;
using ResultHandle = std::unique_ptr<PGresult, decltype(&PQclear)>;

/// No server setting limits the wait for a standby, and a lost machine sends no TCP reset.
constexpr std::chrono::seconds kInactivityTimeout{10};
constexpr std::chrono::milliseconds kStopCheckInterval{20};
constexpr Oid kBigintType = 20;
constexpr Oid kIntegerType = 23;
constexpr int kBinaryFormat = 1;
constexpr std::string_view kIndexCorruptedState = "XX002";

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

void save_warning(void* warning, const PGresult* notice) {
  const char* severity = PQresultErrorField(notice, PG_DIAG_SEVERITY_NONLOCALIZED);
  if (severity == nullptr || std::string_view(severity) == "WARNING") {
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

/// Results are binary, because the text format doubles the size of a payload.
std::string read_column(const PGresult& result, int row_index, int column_index) {
  std::string bytes(PQgetvalue(&result, row_index, column_index),
                    PQgetlength(&result, row_index, column_index));
  const Oid type = PQftype(&result, column_index);
  if (bytes.empty() || (type != kBigintType && type != kIntegerType)) {
    return bytes;
  }
  // Big-endian two's complement.
  std::int64_t value = (bytes.front() & 0x80) != 0 ? -1 : 0;
  for (const unsigned char byte : bytes) {
    value = value << 8 | byte;
  }
  return std::to_string(value);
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

std::string_view get_sql_state(const PGresult& result) {
  const char* field = PQresultErrorField(&result, PG_DIAG_SQLSTATE);
  return field == nullptr ? "" : field;
}

/// Damaged data (class XX) and a missing privilege need the user.
Error convert_error_result(const PGresult& result) {
  const std::string_view state = get_sql_state(result);
  return {state.starts_with("XX") || state == "42501" ? ErrorKind::kBadInput : ErrorKind::kFailure,
          join_lines(PQresultErrorMessage(&result))};
}

/// Returns false if `timeout` expires, or on a stop request.
bool wait_for_socket(const PGconn& connection, int events, Duration timeout,
                     const std::stop_token& stop_token) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  pollfd descriptor{.fd = PQsocket(&connection), .events = static_cast<short>(events)};
  while (!stop_token.stop_requested()) {
    if (poll(&descriptor, 1, static_cast<int>(kStopCheckInterval.count())) > 0) {
      return true;
    }
    if (std::chrono::steady_clock::now() > deadline) {
      break;
    }
  }
  return false;
}

std::string get_connection_option(PGconn& connection, std::string_view keyword) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfo(&connection), PQconninfoFree);
  for (const auto* option = options.get(); option != nullptr && option->keyword != nullptr;
       ++option) {
    if (option->keyword == keyword && option->val != nullptr) {
      return option->val;
    }
  }
  return "";
}

using ConnectionOptions = std::map<std::string, std::string>;

Result<ConnectionHandle> open_handle(const std::string& url, const std::stop_token& stop_token,
                                     const ConnectionOptions& overrides = {}) {
  // The URL overrides the keywords before "dbname", and not those after it.
  std::vector<const char*> keywords{"connect_timeout", "application_name", "dbname",
                                    "target_session_attrs"};
  std::vector<const char*> values{"3", "curlew-bench", url.c_str(), "primary"};
  for (const auto& [keyword, value] : overrides) {
    keywords.push_back(keyword.c_str());
    values.push_back(value.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  ConnectionHandle handle(PQconnectStartParams(keywords.data(), values.data(), 1), PQfinish);
  if (!handle) {
    return make_failure("libpq cannot allocate a connection");
  }
  const int timeout_seconds =
      parse_integer<int>(get_connection_option(*handle, "connect_timeout")).value_or(0);
  const Duration timeout =
      timeout_seconds > 0 ? std::chrono::seconds{timeout_seconds} : std::chrono::hours{24};
  PostgresPollingStatusType status = PGRES_POLLING_WRITING;
  while (PQstatus(handle.get()) != CONNECTION_BAD && status != PGRES_POLLING_OK) {
    if (wait_for_socket(*handle, status == PGRES_POLLING_READING ? POLLIN : POLLOUT, timeout,
                        stop_token)) {
      status = PQconnectPoll(handle.get());
    } else if (stop_token.stop_requested() ||
               get_connection_option(*handle, "host") == PQhostaddr(handle.get())) {
      return make_failure("the server does not answer");
    } else {
      // Only the blocking call, which ignores a stop request, tries the next address on a timeout.
      handle.reset(PQconnectdbParams(keywords.data(), values.data(), 1));
      break;
    }
  }
  if (PQstatus(handle.get()) != CONNECTION_OK) {
    const bool is_refused = handle && is_login_refused(*handle);
    return tl::unexpected(Error{is_refused ? ErrorKind::kBadInput : ErrorKind::kFailure,
                                join_lines(PQerrorMessage(handle.get()))});
  }
  return handle;
}

/// Sends all statements of a call as one pipeline, which takes one round trip.
class PostgresqlConnection final : public SqlConnection {
 public:
  PostgresqlConnection(ConnectionHandle connection, StoreAccess access,
                       std::vector<SqlStatement> rebuild_statements, std::stop_token stop_token)
      : connection_(std::move(connection)),
        access_(access),
        rebuild_statements_(std::move(rebuild_statements)),
        stop_token_(std::move(stop_token)) {
    PQsetnonblocking(connection_.get(), 1);
    PQenterPipelineMode(connection_.get());
    PQsetErrorContextVisibility(connection_.get(), PQSHOW_CONTEXT_NEVER);
    PQsetNoticeReceiver(connection_.get(), save_warning, &warning_);
  }

  Result<std::vector<SqlRow>> run_query(const SqlStatement& statement) override {
    return retry_after_reindex([&] { return run_statement(statement); });
  }

  Result<std::vector<std::vector<SqlRow>>> commit_transaction(
      std::span<const SqlStatement> statements) override {
    return retry_after_reindex([&] { return run_transaction(statements); });
  }

 private:
  /// A damaged index can refuse every statement, and the tables have all of its data.
  template <typename Operation>
  std::invoke_result_t<Operation> retry_after_reindex(const Operation& run_operation) {
    error_state_.clear();
    auto result = run_operation();
    if (!result && access_ == StoreAccess::kWrite && error_state_ == kIndexCorruptedState &&
        run_transaction(rebuild_statements_)) {
      return run_operation();
    }
    return result;
  }

  Result<std::vector<SqlRow>> run_statement(const SqlStatement& statement) {
    CURLEW_RETURN_IF_ERROR(send_statement(statement));
    CURLEW_ASSIGN_OR_RETURN(auto results, receive_results());
    return std::move(results.at(0));
  }

  Result<std::vector<std::vector<SqlRow>>> run_transaction(
      std::span<const SqlStatement> statements) {
    warning_.clear();
    CURLEW_RETURN_IF_ERROR(send_statement({"BEGIN ISOLATION LEVEL READ COMMITTED"}));
    CURLEW_RETURN_IF_ERROR(send_statement({kTransactionSettings}));
    for (const SqlStatement& statement : statements) {
      CURLEW_RETURN_IF_ERROR(send_statement(statement));
    }
    CURLEW_RETURN_IF_ERROR(send_statement({"COMMIT"}));
    CURLEW_RETURN_IF_ERROR(send_statement({"SHOW fsync"}));
    CURLEW_ASSIGN_OR_RETURN(const auto results, receive_results());
    // A cancelled wait for the standby reports success, and differs only by a warning.
    if (!warning_.empty()) {
      return make_failure("the commit is not confirmed: {}", join_lines(warning_));
    }
    // A session cannot override this setting, and a reload changes it between any two statements.
    if (access_ == StoreAccess::kWrite &&
        (results.at(1).at(0).at(0) != "on" || results.back().at(0).at(0) != "on")) {
      return make_input_error("the server has fsync = off, so its commits are not durable");
    }
    return std::vector(results.begin() + 2, results.end() - 2);
  }

  tl::unexpected<Error> make_connection_failure() const {
    return make_failure("{}", join_lines(PQerrorMessage(connection_.get())));
  }

  Result<> send_statement(const SqlStatement& statement) {
    const std::size_t count = statement.parameters.size();
    std::vector<std::string> texts(count);
    std::vector<const char*> values(count);
    std::vector<int> lengths(count);
    std::vector<int> binary_flags(count);
    for (std::size_t index = 0; const SqlParameter& parameter : statement.parameters) {
      if (const auto* bytes = std::get_if<ByteView>(&parameter)) {
        values[index] = reinterpret_cast<const char*>(bytes->data());
        lengths[index] = static_cast<int>(bytes->size());
        binary_flags[index] = kBinaryFormat;
      } else {
        const auto* integer = std::get_if<std::int64_t>(&parameter);
        texts[index] = integer ? std::to_string(*integer) : std::get<std::string>(parameter);
        values[index] = texts[index].c_str();
      }
      ++index;
    }
    if (PQsendQueryParams(connection_.get(), statement.text, static_cast<int>(count), nullptr,
                          values.data(), lengths.data(), binary_flags.data(), kBinaryFormat) == 0) {
      return make_connection_failure();
    }
    return {};
  }

  /// Ends the pipeline, and returns the rows of each of its statements.
  Result<std::vector<std::vector<SqlRow>>> receive_results() {
    if (PQpipelineSync(connection_.get()) == 0) {
      return make_connection_failure();
    }
    std::vector<std::vector<SqlRow>> results;
    std::optional<Error> error;
    while (true) {
      if (const Result<> outcome = wait_for_result(); !outcome) {
        return make_failure("{}", error.value_or(outcome.error()).message);
      }
      const ResultHandle result(PQgetResult(connection_.get()), PQclear);
      if (!result) {
        continue;  // A null result separates two statements.
      }
      const ExecStatusType status = PQresultStatus(result.get());
      if (status == PGRES_PIPELINE_SYNC) {
        break;
      }
      if (status == PGRES_TUPLES_OK || status == PGRES_COMMAND_OK) {
        results.push_back(read_rows(*result));
      } else if (!error) {
        error = convert_error_result(*result);
        error_state_ = get_sql_state(*result);
      }
    }
    if (PQtransactionStatus(connection_.get()) == PQTRANS_INERROR) {
      CURLEW_RETURN_IF_ERROR(run_statement({"ROLLBACK"}));
    }
    if (error) {
      return tl::unexpected(*error);
    }
    return results;
  }

  Result<> wait_for_result() {
    while (true) {
      const int flush_status = PQflush(connection_.get());
      if (flush_status < 0 || PQconsumeInput(connection_.get()) == 0) {
        return make_connection_failure();
      }
      if (flush_status == 0 && PQisBusy(connection_.get()) == 0) {
        return {};
      }
      if (!wait_for_socket(*connection_, POLLIN | (flush_status > 0 ? POLLOUT : 0),
                           kInactivityTimeout, stop_token_)) {
        return stop_token_.stop_requested()
                   ? make_failure("the server does not answer")
                   : make_failure(
                         "no reply for {} s: the server or its synchronous standby is down",
                         kInactivityTimeout.count());
      }
    }
  }

  std::string warning_;
  /// The SQLSTATE of the latest failed statement.
  std::string error_state_;
  ConnectionHandle connection_;
  StoreAccess access_;
  std::vector<SqlStatement> rebuild_statements_;
  std::stop_token stop_token_;
};

/// Returns the options that select each host of the connection's URL.
std::vector<ConnectionOptions> list_hosts(PGconn& connection) {
  std::vector<ConnectionOptions> hosts;
  for (const char* keyword : {"host", "hostaddr", "port"}) {
    const std::string text = get_connection_option(connection, keyword);
    // The last element can be empty too.
    std::istringstream list(text.empty() ? text : text + ',');
    std::size_t index = 0;
    for (std::string value; std::getline(list, value, ','); ++index) {
      hosts.resize(std::max(hosts.size(), index + 1));
      // libpq ignores an empty value, and so would keep the whole list.
      hosts[index][keyword] = value.empty() && keyword == std::string_view("port") ? "5432" : value;
    }
  }
  return hosts;
}

/// libpq takes any host of a URL that answers, so each run would be in only one independent server.
/// Replicas share the identifier of their system.
Result<> refuse_independent_hosts(const std::string& url, std::vector<ConnectionOptions> hosts,
                                  const std::stop_token& stop_token) {
  std::set<std::string> system_ids;
  for (ConnectionOptions& host : hosts) {
    host.insert({{"connect_timeout", "1"}, {"target_session_attrs", "any"}});
    if (auto handle = open_handle(url, stop_token, host)) {
      PostgresqlConnection connection(std::move(*handle), StoreAccess::kRead, {}, stop_token);
      if (const auto rows =
              connection.run_query({"SELECT system_identifier FROM pg_control_system()"})) {
        system_ids.insert(rows->at(0).at(0));
      }
    }
  }
  if (system_ids.size() > 1) {
    return make_input_error(
        "the hosts of this URL are independent servers, and no replicas; give each its own URL");
  }
  return {};
}

/// A silent host delays the comparison, so a process makes it only until it has passed once.
Result<> check_hosts_once(const std::string& url, PGconn& connection,
                          const std::stop_token& stop_token) {
  static std::mutex mutex;
  static std::set<std::string> checked_urls;
  std::vector<ConnectionOptions> hosts = list_hosts(connection);
  if (const std::scoped_lock lock(mutex); hosts.size() <= 1 || checked_urls.contains(url)) {
    return {};
  }
  CURLEW_RETURN_IF_ERROR(refuse_independent_hosts(url, std::move(hosts), stop_token));
  if (const std::scoped_lock lock(mutex); !stop_token.stop_requested()) {
    checked_urls.insert(url);
  }
  return {};
}

}  // namespace

Result<std::unique_ptr<SqlConnection>> connect_to_postgresql(
    const std::string& url, StoreAccess access, std::vector<SqlStatement> rebuild_statements,
    const std::stop_token& stop_token) {
  CURLEW_ASSIGN_OR_RETURN(ConnectionHandle handle, open_handle(url, stop_token));
  CURLEW_RETURN_IF_ERROR(check_hosts_once(url, *handle, stop_token));
  auto connection = std::make_unique<PostgresqlConnection>(
      std::move(handle), access, std::move(rebuild_statements), stop_token);
  // For a writer, the empty transaction only checks the server's settings.
  const std::array barrier{SqlStatement{kReadBarrier}};
  CURLEW_RETURN_IF_ERROR(connection->commit_transaction(
      std::span(barrier).first(access == StoreAccess::kRead ? 1 : 0)));
  return connection;
}

}  // namespace curlew
