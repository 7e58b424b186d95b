#pragma once

#include <stop_token>
#include <string>
#include <vector>

#include "merger/merger_transport.h"
#include "stream/slice_directory.h"

namespace curlew {

/// Bytes of a file that is the same on each of several mergers.
struct DownloadRequest {
  std::vector<MergerTransport*> mergers;  ///< Not empty.
  std::string name;                       ///< Relative to an output directory.
  std::uint64_t begin_offset = 0;
  std::uint64_t end_offset = 0;
  std::stop_token stop_token;
};

/// Passes the bytes to `write_bytes` in order, with several requests in flight and up to 10 MiB of
/// buffers. It continues after the last received byte if a request fails, and changes to another
/// merger if one fails without progress or is slower. Returns why no merger delivers the rest, or
/// an empty string. An error is that of `write_bytes`.
[[nodiscard]] Result<std::string> download_range(const DownloadRequest& request,
                                                 const ByteWriteFunction& write_bytes);

}  // namespace curlew
