#pragma once

#include <filesystem>
#include <memory>

#include "bench/store/sql_connection.h"

namespace curlew {

/// StoreAccess::kWrite creates a missing file.
[[nodiscard]] Result<std::unique_ptr<SqlConnection>> connect_to_sqlite(
    const std::filesystem::path& path, StoreAccess access);

}  // namespace curlew
