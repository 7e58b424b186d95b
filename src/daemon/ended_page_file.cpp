#include "daemon/ended_page_file.h"

#include <fcntl.h>

#include <algorithm>
#include <map>
#include <string>
#include <tuple>
#include <utility>

#include "common/checksum.h"
#include "common/field_codec.h"
#include "common/text.h"

namespace curlew {
namespace {

constexpr std::string_view kEndedPageFilePrefix = "clock.ended.";

void visit_ended_page_fields(MaybeConst<EndedPage> auto& ended,
                             MaybeConst<CounterRange> auto& stall, auto visitor) {
  auto& sample = ended.clock_sample;
  visitor(ended.description.ticks_per_second, sample.counter.earliest, sample.counter.latest,
          sample.system_time_ns, sample.monotonic_time_ns, stall.earliest, stall.latest);
}

Result<> write_ended_page_file(const std::filesystem::path& path, const EndedPage& ended) {
  Bytes bytes;
  ByteWriter writer(bytes);
  writer.write_bytes({reinterpret_cast<const std::uint8_t*>(&ended.page), sizeof ended.page});
  const CounterRange stall = ended.stalled_commit.value_or(CounterRange{});
  visit_ended_page_fields(ended, stall, FieldEncoder{writer});
  writer.write_number(compute_crc32(bytes));
  CURLEW_ASSIGN_OR_RETURN(const FileDescriptor file, recreate_file(path, kPrivateFileMode));
  return write_all(file, bytes, path);
}

/// Returns nullptr if the file is missing, corrupt or not from the boot `boot_id`.
std::unique_ptr<EndedPage> read_ended_page_file(const std::filesystem::path& path,
                                                const BootId& boot_id) {
  const Result<FileDescriptor> file = open_file(path, O_RDONLY | O_NOFOLLOW | O_NONBLOCK);
  if (!file) {
    return nullptr;
  }
  const Bytes bytes = read_prefix(*file, 2 * sizeof(EndedPage), path).value_or(Bytes{});
  ByteReader reader(bytes);
  auto ended = std::make_unique<EndedPage>();
  std::ranges::copy(reader.read_bytes(sizeof(ClockPage)),
                    reinterpret_cast<std::uint8_t*>(&ended->page));
  CounterRange stall;
  visit_ended_page_fields(*ended, stall, FieldDecoder{reader});
  const ByteView body = ByteView(bytes).first(bytes.size() - reader.get_remaining_size());
  reader.require_valid(reader.read_number<std::uint32_t>() == compute_crc32(body));
  if (reader.has_failed() ||
      ended->page.counter_key != compute_counter_key(ended->page.counter_kind, boot_id)) {
    return nullptr;
  }
  ended->description.kind = ended->page.counter_kind;
  ended->description.boot_id = boot_id;
  ended->saved_path = path;
  if (stall != CounterRange{}) {
    ended->stalled_commit = stall;
  }
  return ended;
}

/// Returns the paths by sequence number.
std::map<std::uint64_t, std::filesystem::path> list_ended_page_files(
    const std::filesystem::path& directory) {
  std::map<std::uint64_t, std::filesystem::path> paths;
  std::error_code error;
  for (std::filesystem::directory_iterator entry(directory, error), end; !error && entry != end;
       entry.increment(error)) {
    if (const std::string name = entry->path().filename(); name.starts_with(kEndedPageFilePrefix)) {
      if (const auto number =
              parse_integer<std::uint64_t>(name.substr(kEndedPageFilePrefix.size()))) {
        paths.emplace(*number, entry->path());
      }
    }
  }
  return paths;
}

}  // namespace

void preserve_ended_page(const DaemonConfig& config, PublishedPage& page) {
  std::vector<std::unique_ptr<EndedPage>> new_pages = std::exchange(page.ended_pages, {});
  std::uint64_t next_number = 0;
  for (const auto& [number, path] : list_ended_page_files(config.runtime_directory)) {
    auto saved_page = read_ended_page_file(path, page.description.boot_id);
    if (saved_page && config.history.is_enabled) {
      page.ended_pages.push_back(std::move(saved_page));
      next_number = number + 1;
    } else {
      remove_ended_page_file(path);
    }
  }
  if (!config.history.is_enabled) {
    return;
  }
  for (std::unique_ptr<EndedPage>& ended : new_pages) {
    ended->saved_path = config.runtime_directory / kEndedPageFilePrefix;
    ended->saved_path += std::to_string(next_number++);
    // A full runtime directory must not stop the time service.
    std::ignore = write_ended_page_file(ended->saved_path, *ended);
    page.ended_pages.push_back(std::move(ended));
  }
}

void remove_ended_page_file(const std::filesystem::path& path) {
  if (std::error_code error; !path.empty()) {
    std::filesystem::remove(path, error);
  }
}

}  // namespace curlew
