#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "bench/store/sql_connection.h"

namespace curlew {

/// Connects to the primary among the hosts of `url`. A stop request ends the wait for the server.
/// A connection for kRead sees every commit that was acknowledged before the call. One for kWrite
/// runs `rebuild_statements` when the server reports a corrupted index, and then tries again.
[[nodiscard]] Result<std::unique_ptr<SqlConnection>> connect_to_postgresql(
    const std::string& url, StoreAccess access, std::vector<SqlStatement> rebuild_statements,
    const std::stop_token& stop_token);

}  // namespace curlew
