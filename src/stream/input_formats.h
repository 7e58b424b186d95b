#pragma once

#include <memory>
#include <string>

#include "common/output_extension.h"
#include "stream/capture_catalog.h"
#include "stream/carried_columns.h"
#include "stream/stamp_reader.h"

namespace curlew {

/// What the readers of one merge share. It must outlive them.
struct ReaderContext {
  MergeOptions options;
  CarriedColumns columns;
  CaptureCatalog capture_catalog;
};

using OpenedReader = Result<std::unique_ptr<StampReader>>;

// Each of these functions reads the header of `file` and adds its columns to `context`. A file that
// ends inside its header gives a defective reader, not an error.

/// Selects the format by the first bytes.
[[nodiscard]] OpenedReader open_stamps(const InputFile& file, ReaderContext& context);
/// Stamp files of version 3.
[[nodiscard]] OpenedReader open_block_stamps(InputFile file, ReaderContext& context);
/// Stamp files of versions 1 and 2.
[[nodiscard]] OpenedReader open_record_stamps(InputFile file, ReaderContext& context);
[[nodiscard]] OpenedReader open_csv_stamps(InputFile file, ReaderContext& context);
[[nodiscard]] OpenedReader open_capture_stamps(InputFile file, ReaderContext& context);

/// Returns a reader whose first read fails with `error`, or `error` unless it is an input error.
[[nodiscard]] OpenedReader make_defective_reader(const InputFile& file, const Error& error,
                                                 const ReaderContext& context);

/// Returns what the name of a stamp file without an identifier tells.
[[nodiscard]] InputOrigin infer_stamp_file_origin(const std::string& path);

}  // namespace curlew
