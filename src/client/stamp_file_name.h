#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

// The names of a rotating writer's files.
#include "client/owned_descriptor.h"

namespace curlew {

struct RotatedFileName {
  std::filesystem::path writer_path;  ///< The path that the writer was given.
  std::uint64_t file_number = 0;
};

/// Returns "capture.00000007.stamps" for "capture.stamps" and 7.
[[nodiscard]] std::filesystem::path format_rotated_path(const RotatedFileName& name);

/// Returns std::nullopt unless `path` is a possible result of format_rotated_path().
[[nodiscard]] std::optional<RotatedFileName> parse_rotated_path(const std::filesystem::path& path);

[[nodiscard]] std::filesystem::path get_writer_directory(const std::filesystem::path& writer_path);

/// The writer's directory holds the next number, so that it survives the archiving of every file:
/// in an extended attribute or, if that fails, in the file ".NAME.next". Returns 0 without either.
[[nodiscard]] std::uint64_t read_next_file_number(const std::filesystem::path& writer_path);

/// Returns the descriptor of ".NAME.next", which the caller must sync, or an empty one if the
/// attribute has the number. Throws std::system_error if neither can be written. The result of
/// read_next_file_number() never decreases, because only a caller that excludes the other writers
/// (`has_lock`) and has read no higher number sets the attribute.
[[nodiscard]] OwnedDescriptor record_next_file_number(const std::filesystem::path& writer_path,
                                                      std::uint64_t file_number, bool has_lock);

/// Returns the identifier that a rotating writer has after one restart.
[[nodiscard]] std::uint64_t get_successor_id(std::uint64_t writer_id);

/// Returns get_successor_id() of the earlier writer whose numbers this one continues, or else
/// `new_id`. Records the result in an extended attribute of the directory if it can.
[[nodiscard]] std::uint64_t inherit_writer_id(const std::filesystem::path& writer_path,
                                              std::uint64_t new_id);

}  // namespace curlew
