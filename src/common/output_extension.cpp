#include "common/output_extension.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "common/text.h"

namespace curlew {

std::string get_lower_case_extension(const std::filesystem::path& path) {
  return to_lower_case(path.extension().string());
}

std::string strip_compression_extension(const std::string& path) {
  for (const std::string_view extension : kCompressionExtensions) {
    if (path.ends_with(extension)) {
      return path.substr(0, path.size() - extension.size());
    }
  }
  return path;
}

Result<> check_output_extension(std::string_view command, const std::filesystem::path& path,
                                std::span<const std::string_view> supported_extensions,
                                std::string_view option_name) {
  static constexpr auto kFormatExtensions = std::to_array<std::string_view>(
      {".7z",   ".arrow",  ".avro",   ".csv", ".db",     ".feather", ".h5",      ".hdf5", ".html",
       ".json", ".jsonl",  ".npy",    ".npz", ".ndjson", ".orc",     ".parquet", ".pcap", ".pcapng",
       ".pkl",  ".sqlite", ".stamps", ".tar", ".tgz",    ".tsv",     ".xls",     ".xlsx", ".xml"});
  const std::string extension = get_lower_case_extension(path);
  const std::string prefix = option_name.empty() ? "" : fmt::format("{}: ", option_name);
  if (strip_compression_extension(extension) != extension) {
    return make_input_error("{}{} does not compress, but {} has the extension {}", prefix, command,
                            path.string(), path.extension().string());
  }
  if (std::ranges::count(kFormatExtensions, extension) >
      std::ranges::count(supported_extensions, extension)) {
    return make_input_error("{}{} has the extension {}, but {} writes only {}", prefix,
                            path.string(), path.extension().string(), command,
                            fmt::join(supported_extensions, ", "));
  }
  return {};
}

}  // namespace curlew
