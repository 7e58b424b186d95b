#pragma once

#include "bench/store/sql_connection.h"

namespace curlew {

enum class SqlDialect { kSqlite, kPostgresql };

enum class StoreLayout {
  kEmpty,
  /// Versions 1 and 2, whose batches have no start identifier.
  kVersion2,
  /// See node_archive.h.
  kNodeArchive,
  kCurrent,
};

/// Fails on a version that this program does not know.
[[nodiscard]] Result<StoreLayout> detect_layout(SqlConnection& connection, SqlDialect dialect);

/// Creates the tables of StoreLayout::kCurrent, or upgrades earlier ones, in one transaction.
[[nodiscard]] Result<> prepare_schema(SqlConnection& connection, SqlDialect dialect);

/// For PostgreSQL: rebuilds the indexes that a commit uses from their tables.
[[nodiscard]] std::vector<SqlStatement> list_index_rebuild_statements();

}  // namespace curlew
