#pragma once

#include <cstdint>
#include <initializer_list>
#include <string>
#include <variant>
#include <vector>

#include "common/byte_stream.h"
#include "common/result.h"

namespace curlew {

using SqlParameter = std::variant<std::int64_t, std::string, ByteView>;

/// An integer column is decimal text, and a text or binary column is its bytes.
using SqlRow = std::vector<std::string>;

enum class StoreAccess { kRead, kWrite };

/// What ResultStore needs from a database. Not thread-safe. After an error, discard the connection.
/// An ErrorKind::kFailure may pass on a new connection; an ErrorKind::kBadInput needs the user.
class SqlConnection {
 public:
  virtual ~SqlConnection() = default;

  /// Runs one statement as one transaction. Its placeholders $1, $2, ... must first appear in that
  /// order. Success means that its writes are durable; after an error they may or may not exist.
  [[nodiscard]] virtual Result<std::vector<SqlRow>> execute_statement(
      const char* statement, std::initializer_list<SqlParameter> parameters) = 0;

  /// Returns a statement that yields a row if the table named $1 exists.
  [[nodiscard]] virtual const char* get_table_lookup_statement() const = 0;

  /// Fails unless a replicated store confirms that this reader's statements have missed no row.
  [[nodiscard]] virtual Result<> confirm_reads() { return {}; }
};

}  // namespace curlew
