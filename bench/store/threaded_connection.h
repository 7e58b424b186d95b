#pragma once

#include <memory>
#include <stop_token>
#include <string>

#include "bench/store/sql_connection.h"
#include "common/units.h"

namespace curlew {

/// As connect_to_sqlite(), but a call fails once its disk has stalled for `stall_timeout`. After a
/// stop request, a read waits kStragglerTimeout at most, and a write kOptionalStoreTimeout.
[[nodiscard]] Result<std::unique_ptr<SqlConnection>> connect_to_sqlite_with_timeout(
    const std::string& path, StoreAccess access, Duration stall_timeout,
    const std::stop_token& stop_token);

}  // namespace curlew
