#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <variant>
#include <vector>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

using SqlParameter = std::variant<std::int64_t, std::string, ByteView>;

/// An integer column is decimal text, and a text or binary column is its bytes.
using SqlRow = std::vector<std::string>;

/// The placeholders $1, $2, ... of `text` must first appear in that order.
struct SqlStatement {
  const char* text;
  std::vector<SqlParameter> parameters;
};

enum class StoreAccess { kRead, kWrite };

/// What ResultStore needs from a database. Not thread-safe. An ErrorKind::kBadInput needs the user,
/// and leaves the connection usable. After an ErrorKind::kFailure, open a new connection.
class SqlConnection {
 public:
  virtual ~SqlConnection() = default;

  [[nodiscard]] virtual Result<std::vector<SqlRow>> run_query(const SqlStatement& statement) = 0;

  /// Runs `statements` as one transaction, and returns the rows of each. Success means that the
  /// writes are durable; after an error they may or may not exist. Requires StoreAccess::kWrite.
  [[nodiscard]] virtual Result<std::vector<std::vector<SqlRow>>> commit_transaction(
      std::span<const SqlStatement> statements) = 0;

  /// Fails if the storage is damaged, so that a query may omit rows. Reads a whole SQLite file.
  [[nodiscard]] virtual Result<> check_integrity() { return {}; }
  /// The part of that check which concerns a SQLite file's write-ahead log.
  [[nodiscard]] virtual Result<> check_log() { return {}; }
};

}  // namespace curlew
