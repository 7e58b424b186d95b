#include "bench/store/store_schema.h"

#include <array>

#include "common/text.h"

namespace curlew {
namespace {

/// Covers the tables and the encoding of payloads. Each version reads the payloads of the earlier
/// ones.
constexpr std::int64_t kSchemaVersion = 3;

constexpr const char* kCreateBatchTable =
    "CREATE TABLE curlew_batches (run_id TEXT NOT NULL, shard BIGINT NOT NULL,"
    " start_id TEXT NOT NULL, sequence BIGINT NOT NULL, copy_index BIGINT NOT NULL,"
    " is_last BIGINT NOT NULL, checksum BIGINT NOT NULL, commit_count BIGINT NOT NULL,"
    " payload BYTEA NOT NULL, PRIMARY KEY (run_id, shard, start_id, sequence, copy_index))";

// After a lost page, an index entry can lead to the row of another start, so the keys are compared.
constexpr const char* kRaiseLastSequence =
    " ON CONFLICT (run_id, shard, start_id) DO UPDATE SET last_sequence = excluded.last_sequence"
    " WHERE (starts.run_id, starts.shard, starts.start_id) ="
    " (excluded.run_id, excluded.shard, excluded.start_id)"
    " AND starts.last_sequence < excluded.last_sequence";

/// Each role gets the rights that it has on curlew_batches.
constexpr const char* kCopyPrivileges =
    "DO $$DECLARE item record; BEGIN FOR item IN SELECT acl.* FROM pg_class,"
    " aclexplode(coalesce(relacl, acldefault('r', relowner))) AS acl"
    " WHERE oid = 'curlew_batches'::regclass LOOP"
    " EXECUTE format('GRANT %s ON curlew_starts TO %s', item.privilege_type,"
    " CASE item.grantee WHEN 0 THEN 'PUBLIC' ELSE item.grantee::regrole::text END);"
    " END LOOP; END$$";

/// SQLite cannot change a primary key, so the table is copied.
std::vector<SqlStatement> list_upgrade_statements(SqlDialect dialect) {
  if (dialect == SqlDialect::kPostgresql) {
    return {
        {"ALTER TABLE curlew_batches ADD start_id TEXT NOT NULL DEFAULT '',"
         " ADD copy_index BIGINT NOT NULL DEFAULT 0, DROP CONSTRAINT curlew_batches_pkey,"
         " ADD PRIMARY KEY (run_id, shard, start_id, sequence, copy_index)"}};
  }
  return {{"ALTER TABLE curlew_batches RENAME TO curlew_batches_version_2"},
          {kCreateBatchTable},
          {"INSERT INTO curlew_batches SELECT run_id, shard, '', sequence, 0, is_last, checksum,"
           " commit_count, payload FROM curlew_batches_version_2"},
          {"DROP TABLE curlew_batches_version_2"}};
}

Result<bool> has_column(SqlConnection& connection, SqlDialect dialect, const char* table,
                        const char* column) {
  const char* text =
      dialect == SqlDialect::kSqlite
          ? "SELECT 1 FROM pragma_table_info($1) WHERE name = $2 COLLATE NOCASE"
          : "SELECT 1 FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = $2";
  CURLEW_ASSIGN_OR_RETURN(const auto rows, connection.run_query({text, {table, column}}));
  return !rows.empty();
}

/// The type is in another catalog than the table and its columns, so it outlasts their lost page.
Result<bool> has_batch_row_type(SqlConnection& connection, SqlDialect dialect) {
  if (dialect == SqlDialect::kSqlite) {
    return false;
  }
  CURLEW_ASSIGN_OR_RETURN(
      const auto rows,
      connection.run_query({"SELECT 1 WHERE to_regtype('curlew_batches') IS NOT NULL"}));
  return !rows.empty();
}

Result<> check_version(SqlConnection& connection) {
  CURLEW_ASSIGN_OR_RETURN(const auto rows,
                          connection.run_query({"SELECT version FROM curlew_schema"}));
  for (const SqlRow& row : rows) {
    if (const auto version = parse_integer<std::int64_t>(row[0]).value_or(0);
        version < 1 || version > kSchemaVersion) {
      return make_input_error(
          "the schema has version {}, and this program supports versions 1 to {}", row[0],
          kSchemaVersion);
    }
  }
  return {};
}

/// The nodes of that store would take the rows of an upgraded table for damage.
Result<> refuse_patroni_cluster(SqlConnection& connection) {
  CURLEW_ASSIGN_OR_RETURN(
      const auto rows,
      connection.run_query({"SELECT 1 FROM pg_proc WHERE proname = 'curlew_confirm_read'"}));
  if (!rows.empty()) {
    return make_input_error(
        "this is a replicated store of release 0.5.0, which takes no new batches; copy it to new "
        "stores with `curlew-bench results deliver`");
  }
  return {};
}

}  // namespace

// The layout follows from the columns, so that damage to curlew_schema hides no batch.
Result<StoreLayout> detect_layout(SqlConnection& connection, SqlDialect dialect) {
  CURLEW_ASSIGN_OR_RETURN(const bool has_version,
                          has_column(connection, dialect, "curlew_schema", "version"));
  if (has_version) {
    CURLEW_RETURN_IF_ERROR(check_version(connection));
  }
  // In this order, a concurrent creation of the tables is not taken for version 2.
  CURLEW_ASSIGN_OR_RETURN(const bool has_row_type, has_batch_row_type(connection, dialect));
  CURLEW_ASSIGN_OR_RETURN(const bool has_batches,
                          has_column(connection, dialect, "curlew_batches", "run_id"));
  if (has_row_type && !has_batches) {
    return make_input_error("the catalog is damaged: it has only the type of curlew_batches");
  }
  if (has_batches) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_start_ids,
                            has_column(connection, dialect, "curlew_batches", "start_id"));
    return has_start_ids ? StoreLayout::kCurrent : StoreLayout::kVersion2;
  }
  CURLEW_ASSIGN_OR_RETURN(const bool is_archive,
                          has_column(connection, dialect, "rows", "compressed_row"));
  return is_archive ? StoreLayout::kNodeArchive : StoreLayout::kEmpty;
}

Result<> prepare_schema(SqlConnection& connection, SqlDialect dialect) {
  CURLEW_ASSIGN_OR_RETURN(const StoreLayout layout, detect_layout(connection, dialect));
  if (layout == StoreLayout::kCurrent) {
    return {};
  }
  if (layout == StoreLayout::kNodeArchive) {
    return make_input_error(
        "this is a node's archive of release 0.5.0, which takes no new batches; copy it to a new "
        "store with `curlew-bench results deliver`");
  }
  if (dialect == SqlDialect::kPostgresql) {
    CURLEW_RETURN_IF_ERROR(refuse_patroni_cluster(connection));
  }
  // Of two concurrent transactions, the second fails at its first statement.
  std::vector<SqlStatement> statements{
      {"CREATE TABLE curlew_run_stores (run_id TEXT NOT NULL, store_count BIGINT NOT NULL,"
       " store_names TEXT NOT NULL, PRIMARY KEY (run_id, store_count))"},
      {"CREATE TABLE IF NOT EXISTS curlew_identity (store_id TEXT NOT NULL)"},
      {"INSERT INTO curlew_identity VALUES ($1)", {generate_random_id()}},
      {"CREATE TABLE IF NOT EXISTS curlew_schema (version BIGINT PRIMARY KEY)"},
      {"INSERT INTO curlew_schema VALUES ($1) ON CONFLICT DO NOTHING", {kSchemaVersion}}};
  for (const SqlStatement& statement : layout == StoreLayout::kEmpty
                                           ? std::vector<SqlStatement>{{kCreateBatchTable}}
                                           : list_upgrade_statements(dialect)) {
    statements.push_back(statement);
  }
  const auto outcome = connection.commit_transaction(statements);
  if (!outcome && (outcome.error().kind == ErrorKind::kFailure ||
                   detect_layout(connection, dialect) != StoreLayout::kCurrent)) {
    return tl::unexpected(outcome.error());
  }
  return {};
}

Result<bool> can_use_start_table(SqlConnection& connection, StoreAccess access) {
  const char* text =
      access == StoreAccess::kRead
          ? "SELECT 1 WHERE has_table_privilege(to_regclass('curlew_starts'), 'SELECT')"
          : "SELECT 1 FROM to_regclass('curlew_starts') AS id WHERE has_table_privilege(id, "
            "'SELECT') AND has_table_privilege(id, 'INSERT') AND has_table_privilege(id, 'UPDATE')";
  CURLEW_ASSIGN_OR_RETURN(const auto rows, connection.run_query({text}));
  return !rows.empty();
}

Result<> prepare_start_table(SqlConnection& connection) {
  CURLEW_ASSIGN_OR_RETURN(const bool has_table, has_column(connection, SqlDialect::kPostgresql,
                                                           "curlew_starts", "last_sequence"));
  if (has_table) {
    return {};
  }
  // The lock conflicts only with itself, so that a concurrent writer waits and then sees the table.
  const auto creation = connection.commit_transaction(std::array<SqlStatement, 3>{
      {{"LOCK TABLE curlew_identity IN SHARE UPDATE EXCLUSIVE MODE"},
       {"CREATE TABLE IF NOT EXISTS curlew_starts (run_id TEXT NOT NULL, shard BIGINT NOT NULL,"
        " start_id TEXT NOT NULL, last_sequence BIGINT NOT NULL,"
        " PRIMARY KEY (run_id, shard, start_id))"},
       {kCopyPrivileges}}});
  if (!creation) {
    // A role without the right to create it commits as release 0.6.0 does.
    return creation.error().kind == ErrorKind::kFailure ? tl::unexpected(creation.error())
                                                        : Result<>{};
  }
  // A damaged page among the earlier batches must not refuse new ones. A repair tries again.
  const auto backfill = connection.commit_transaction(std::array{make_start_backfill_statement()});
  if (!backfill && backfill.error().kind == ErrorKind::kFailure) {
    return tl::unexpected(backfill.error());
  }
  return {};
}

SqlStatement make_start_backfill_statement() {
  static const std::string text = fmt::format(
      "INSERT INTO curlew_starts AS starts SELECT run_id, shard, start_id, max(sequence)"
      " FROM curlew_batches GROUP BY 1, 2, 3 EXCEPT SELECT * FROM curlew_starts ORDER BY 1, 2, 3{}",
      kRaiseLastSequence);
  return {text.c_str()};
}

SqlStatement make_start_statement(const BatchKey& last_key) {
  static const std::string text = fmt::format(
      "INSERT INTO curlew_starts AS starts VALUES ($1, $2, $3, $4){}", kRaiseLastSequence);
  return {text.c_str(),
          {last_key.run_id, last_key.shard_index, last_key.start_id, last_key.sequence}};
}

std::vector<SqlStatement> list_index_rebuild_statements() {
  return {{"REINDEX TABLE curlew_batches"},
          {"REINDEX TABLE curlew_run_stores"},
          {"DO $$BEGIN REINDEX TABLE curlew_starts;"
           " EXCEPTION WHEN undefined_table OR insufficient_privilege THEN NULL; END$$"}};
}

}  // namespace curlew
