#pragma once

#include <optional>
#include <string>

#include "bench/store/batch.h"

// A node of release 0.5.0's replicated store kept every batch in the SQLite file archive-ID.db.
// These functions return std::nullopt for a column that is damaged or belongs to another table.
namespace curlew {

/// `identity` is the JSON text [TABLE, [RUN_ID, SHARD, SEQUENCE], DIGEST].
[[nodiscard]] std::optional<BatchKey> parse_archived_key(const std::string& identity);

/// `compressed_row` is a zlib stream of a JSON object. Does not verify the batch's checksum.
[[nodiscard]] std::optional<Batch> decode_archived_batch(const std::string& compressed_row);

}  // namespace curlew
