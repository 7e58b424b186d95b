#pragma once

#include "bench/store/batch.h"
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

// PostgreSQL takes a zeroed page for an unused one, so nothing in curlew_batches shows the loss of
// a start or of its end. Each commit therefore also records its sequence number in curlew_starts,
// and no page has both. SQLite's integrity check finds such a loss. Release 0.6.0 ignores the
// table.

/// Returns whether curlew_starts exists, and this role has the rights for `access`.
[[nodiscard]] Result<bool> can_use_start_table(SqlConnection& connection, StoreAccess access);

/// Creates curlew_starts if it is missing and this role may. Requires StoreLayout::kCurrent.
[[nodiscard]] Result<> prepare_start_table(SqlConnection& connection);

/// Raises curlew_starts to the contents of curlew_batches.
[[nodiscard]] SqlStatement make_start_backfill_statement();

[[nodiscard]] SqlStatement make_start_statement(const BatchKey& last_key);

/// For PostgreSQL: rebuilds the indexes that a commit uses from their tables.
[[nodiscard]] std::vector<SqlStatement> list_index_rebuild_statements();

}  // namespace curlew
