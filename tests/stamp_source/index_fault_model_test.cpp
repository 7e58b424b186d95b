// Random faults of a host's writers, files and disk. Each complete slice is compared with a list of
// the confirmed events, and a gap needs a fault that lost one.

#include <fcntl.h>
#include <sys/stat.h>

#include <algorithm>
#include <cstdlib>
#include <fstream>
#include <random>
#include <sstream>

#include "stamp_format/file_name.h"
#include "stamp_source/published_directory.h"
#include "stamp_writer/errno_check.h"
#include "stamp_writer/sync_interceptor.h"

namespace curlew {
namespace {

namespace fs = std::filesystem;

constexpr std::int64_t kModelSliceNs = kSecondNs / 2;
constexpr std::int64_t kModelDelayNs = 100'000'000;

/// Each set also has kills, power losses, renames and restarts of the publisher.
enum class FaultSet : std::uint8_t {
  kReindexing,  ///< Merged files are deleted, and the checkpoint or the index is lost.
  kMoves,       ///< Any file is moved away, and restored later.
  kLosses,      ///< Any file is removed, truncated or damaged, syncs fail, and events are refused.
};

std::string read_whole_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path).rdbuf();
  return contents.str();
}

class IndexFaultModelTest : public PublishedDirectory, public testing::WithParamInterface<int> {
 protected:
  void run_model();

  struct ModelEvent {
    std::int64_t time_ns = 0;
    bool is_late = false;
    bool is_synced = false;
    bool is_required = true;  ///< It was refused, or is confirmed.
  };

  struct ModelWriter {
    std::optional<ManualWriter> files;
    std::vector<std::size_t> unsynced_event_ids;
  };

  /// What a merger has of a slice. A gap without a loss does not end its completeness.
  struct ModelSlice {
    ListingVersion version;
    std::set<std::uint64_t> event_ids;
    bool is_final = false;
    bool is_complete = false;
  };

  static StreamInterval get_slice(std::size_t index) {
    const std::int64_t begin_ns = kStartNs + static_cast<std::int64_t>(index) * kModelSliceNs;
    return {begin_ns, begin_ns + kModelSliceNs};
  }

  /// An inode number alone is reused.
  static std::tuple<std::uint64_t, std::int64_t, std::uint32_t> identify_file(
      const fs::path& path) {
    struct statx status {};
    ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &status);
    return {status.stx_ino, status.stx_btime.tv_sec, status.stx_btime.tv_nsec};
  }

  std::int64_t draw(std::int64_t limit) {
    return std::uniform_int_distribution<std::int64_t>(0, limit - 1)(random_);
  }
  std::size_t draw_index(std::size_t count) {
    return static_cast<std::size_t>(draw(static_cast<std::int64_t>(count)));
  }

  static std::vector<fs::path> list_files(const fs::path& directory, std::string_view infix) {
    std::vector<fs::path> paths;
    for (const auto& entry : fs::directory_iterator(directory)) {
      if (entry.path().filename().string().find(infix) != std::string::npos) {
        paths.push_back(entry.path());
      }
    }
    std::ranges::sort(paths);
    return paths;
  }

  int sync_file(int descriptor) {
    const fs::path path = fmt::format("/proc/self/fd/{}", descriptor);
    if (std::exchange(fails_next_sync_, false)) {
      return EIO;
    }
    if (fs::is_regular_file(path)) {
      durable_contents_[identify_file(path)] = read_whole_file(path);
    }
    return 0;
  }

  void write_events(ModelWriter& writer) {
    std::map<std::uint64_t, std::int64_t> times_ns;
    std::vector<ModelEvent> events;
    for (std::int64_t count = draw(4) == 0 ? 1500 : 1 + draw(20); count > 0; --count) {
      const bool is_late = events.empty() && draw(30) == 0;
      events.push_back({now_ns_ - draw(is_late ? now_ns_ - kStartNs : 50'000'000), is_late});
      times_ns[events_.size() + times_ns.size()] = events.back().time_ns;
    }
    if (catch_error_number([&] { writer.files->write_events(times_ns); }) != 0) {
      std::ranges::for_each(events, [](ModelEvent& event) { event.is_required = false; });
    }
    for (const ModelEvent& event : events) {
      writer.unsynced_event_ids.push_back(events_.size());
      events_.push_back(event);
    }
  }

  void run_sync(ModelWriter& writer, const std::function<void()>& action) {
    fails_next_sync_ = faults_ == FaultSet::kLosses && draw(40) == 0;
    if (catch_error_number(action) == 0) {
      for (const std::size_t event_id : std::exchange(writer.unsynced_event_ids, {})) {
        events_[event_id].is_synced = true;
      }
    }
    fails_next_sync_ = false;
  }

  void refuse_event(ModelWriter& writer) {
    write_events(writer);
    if (catch_error_number(
            [&] { writer.files->write_block({.totals = {.refused_event_count = 1}}); }) == 0) {
      writer.unsynced_event_ids.push_back(events_.size());
      events_.push_back({now_ns_});
    }
  }

  /// Leaves any part of what was written to each file since its last sync.
  void lose_power() {
    for (ModelWriter& writer : writers_) {
      writer.files.reset();
    }
    for (ModelEvent& event : events_) {
      event.is_required = event.is_required && event.is_synced;
    }
    for (const fs::path& path : list_files(get_path(), ".writer.")) {
      const auto durable = durable_contents_.find(identify_file(path));
      if (draw(2) == 0) {
        std::ofstream(path) << (durable != durable_contents_.end() ? durable->second
                                                                   : std::string(64, '\0'));
      }
      durable_contents_[identify_file(path)] = read_whole_file(path);
    }
    for (const fs::path& path : list_files(get_path(), ".stamps")) {
      std::string contents = read_whole_file(path);
      std::string& durable = durable_contents_[identify_file(path)];
      if (durable.size() < contents.size()) {
        contents.resize(durable.size() + draw_index(contents.size() - durable.size() + 1));
        const std::size_t offset =
            durable.size() + draw_index(contents.size() - durable.size() + 1);
        // The header is within one sector.
        const std::size_t hole_offset = offset < sizeof(stamp_format::FileHeader) ? 0 : offset;
        std::fill_n(contents.begin() + static_cast<std::ptrdiff_t>(hole_offset),
                    std::min<std::size_t>(draw_index(2) * 512, contents.size() - hole_offset),
                    '\0');
        std::ofstream(path) << contents;
      }
      durable = contents;
    }
    ++boot_id_[0];
    restart_publisher();
  }

  void restore_files() {
    for (const fs::path& path : list_files(archive_.get_path(), ".stamps")) {
      // A loss of unsynced bytes that the publisher has already missed would stay a gap.
      durable_contents_[identify_file(path)] = read_whole_file(path);
      fs::rename(path, get_path(path.filename().string()));
    }
  }

  void delete_merged_files() {
    while (!finished_files_.empty() && finished_files_.begin()->first + kSecondNs < watermark_ns_) {
      fs::remove(finished_files_.begin()->second);
      finished_files_.erase(finished_files_.begin());
    }
  }

  void damage_file(const fs::path& path) {
    const std::size_t size = fs::file_size(path);
    if (const std::int64_t kind = draw(4); kind == 0 || size <= sizeof(stamp_format::FileHeader)) {
      fs::remove(path);
    } else if (kind == 1) {
      fs::rename(path, archive_.get_path() / path.filename());
    } else if (kind == 2) {
      fs::resize_file(path, draw_index(size));
    } else {
      constexpr std::size_t kHeaderSize = sizeof(stamp_format::FileHeader);
      const std::size_t offset = kHeaderSize + draw_index(size - kHeaderSize);
      std::fstream(path).seekp(static_cast<std::streamoff>(offset))
          << std::string(std::min<std::size_t>(size - offset, 300), '\0');
    }
  }

  /// The index moves to a new directory. Each other file is moved, copied or left behind.
  void replace_directory() {
    const fs::path old_path = old_directories_.get_path() / std::to_string(++name_count_);
    fs::rename(directory_.get_path(), old_path);
    fs::create_directory(directory_.get_path());
    for (const fs::path& path : list_files(old_path, "")) {
      const fs::path new_path = get_path(path.filename().string());
      const bool is_stamp_file = path.extension() == ".stamps";
      // Without its registration, nothing would show an ended writer's files.
      if (const std::int64_t kind = draw(is_stamp_file ? 3 : 2); kind == 0 || is_directory(path)) {
        fs::rename(path, new_path);
      } else if (kind == 1) {
        fs::copy_file(path, new_path);
        durable_contents_[identify_file(new_path)] = read_whole_file(new_path);
      }
    }
    restart_publisher();
    if (draw(2) == 0) {
      update_slices();
    }
    for (ModelWriter& writer : writers_) {
      if (writer.files) {
        run_sync(writer, [&] { writer.files->record_progress(now_ns_ - kModelDelayNs); });
      }
    }
  }

  /// The publisher prefers each file to its shorter copies.
  void restore_old_directories() {
    for (const fs::path& old_path : list_files(old_directories_.get_path(), "")) {
      for (const fs::path& path : list_files(old_path, ".stamps")) {
        if (path.extension() == ".stamps") {
          fs::rename(path, get_path(fmt::format("restored {}.stamps", ++name_count_)));
        }
      }
    }
  }

  void inject_fault(ModelWriter& writer) {
    if (replaces_directory_ && draw(3) == 0) {
      return replace_directory();
    }
    const std::vector<fs::path> paths = list_files(get_path(), ".stamps");
    if (paths.empty()) {
      return;
    }
    const fs::path& path = paths[draw_index(paths.size())];
    const std::int64_t kind = draw(10);
    if (kind == 0) {
      fs::rename(path, get_path(fmt::format("renamed {}.stamps", ++name_count_)));
    } else if (faults_ == FaultSet::kReindexing) {
      delete_merged_files();
      publisher_.reset();
      fs::remove_all(get_path(kind < 7 ? "curlew-index/checkpoint" : "curlew-index"));
      restart_publisher();
    } else if (kind == 1) {
      restore_files();
    } else if (replaces_directory_) {  // Two directories can give one name to different files.
      fs::rename(path, archive_.get_path() / fmt::format("moved {}.stamps", ++name_count_));
    } else if (faults_ == FaultSet::kMoves) {
      fs::rename(path, archive_.get_path() / path.filename());
    } else if (kind < 4) {
      refuse_event(writer);
    } else {
      damage_file(path);
    }
  }

  void run_step() {
    now_ns_ += draw(100) == 0 ? draw(10 * kSecondNs) : draw(100'000'000);
    const std::size_t index = draw_index(writers_.size());
    ModelWriter& writer = writers_[index];
    if (!writer.files) {
      writer.unsynced_event_ids.clear();
      writer.files.emplace(get_path(fmt::format("w {}.stamps", index > 0 ? index : ++name_count_)),
                           index > 0 ? 1 << 16 : 0, boot_id_);
    }
    writer.files->set_current_time(now_ns_);
    if (const std::int64_t action = draw(200); action < 100) {
      write_events(writer);
    } else if (action < 150) {
      run_sync(writer, [&] { writer.files->record_progress(now_ns_ - kModelDelayNs); });
    } else if (action < 178) {
      // The publisher is down for half of the time.
      if (now_ns_ / (5 * kSecondNs) % 2 == 0) {
        update_slices();
      }
    } else if (action < 181) {
      run_sync(writer, [&] { writer.files->finish_series(); });
      writer.files.reset();
    } else if (action < 185) {
      writer.files.reset();
    } else if (action < 188) {
      restart_publisher();
    } else if (action < 190) {
      lose_power();
    } else {
      inject_fault(writer);
    }
  }

  /// Reads each block as soon as it is listed, and an old slice only after a late change.
  void update_slices() {
    for (const fs::path& path : list_files(get_path(), ".stamps")) {
      if (faults_ == FaultSet::kReindexing && parse_rotated_path(path) &&
          !parse_rotated_path(path)->is_open) {
        finished_files_.emplace(now_ns_, path);
      }
    }
    publish(now_ns_ - kModelDelayNs);
    const SourceListing status = list_interval({});
    watermark_ns_ = status.watermark_ns;
    for (std::size_t index = 0; get_slice(index).begin_ns <= now_ns_; ++index) {
      slices_.resize(std::max(slices_.size(), index + 1));
      ModelSlice& slice = slices_[index];
      if (!slice.is_final || slice.version.index_id != status.version.index_id ||
          std::ranges::any_of(status.late_changes, [&](const LateChange& change) {
            return change.number > slice.version.late_change_count &&
                   change.interval.overlaps(get_slice(index));
          })) {
        const SourceListing listing = list_interval(get_slice(index));
        add_readable_events(listing, slice.event_ids);
        slice.version = listing.version;
        slice.is_final = listing.watermark_ns >= get_slice(index).end_ns;
        slice.is_complete =
            listing.is_complete(get_slice(index)) || (slice.is_complete && listing.losses.empty());
      }
    }
    check_complete_slices(/*includes_late_events=*/false);
  }

  void add_readable_events(const SourceListing& listing, std::set<std::uint64_t>& event_ids) {
    for (const ListedRange& range : listing.ranges) {
      auto file = LocalStampFile::open(get_path(), range.file).value();
      for (std::uint64_t offset = range.begin_offset; file && offset < range.end_offset;) {
        if (const auto valid = file->read_block(offset).value()) {
          for (const auto& event : decode_block(valid->block.header, valid->payload)) {
            event_ids.insert(event.event_id);
          }
        }
        const auto next = file->find_next_block(offset + 1, file->read_size().value()).value();
        offset = next ? next->offset : range.end_offset;
      }
    }
  }

  std::string describe_losses(const StreamInterval& interval) {
    std::string text;
    for (const ListedLoss& loss : list_interval(interval).losses) {
      text += fmt::format("file {} from byte {} to {}; ", loss.file_id.file_index,
                          loss.begin_offset, loss.end_offset);
    }
    return text;
  }

  void check_complete_slices(bool includes_late_events) {
    for (std::size_t event_id = 0; event_id < events_.size(); ++event_id) {
      const ModelEvent& event = events_[event_id];
      const auto index = static_cast<std::size_t>((event.time_ns - kStartNs) / kModelSliceNs);
      if (event.is_required && (includes_late_events || !event.is_late) &&
          slices_.at(index).is_complete && !slices_[index].event_ids.contains(event_id)) {
        FAIL() << "the complete slice " << index << " lacks the event " << event_id;
      }
    }
  }

  bool replaces_directory_ = false;
  TemporaryDirectory old_directories_;
  FaultSet faults_ = static_cast<FaultSet>(GetParam() % 3);
  std::mt19937_64 random_{static_cast<std::uint64_t>(GetParam())};
  TemporaryDirectory archive_;
  std::map<decltype(identify_file({})), std::string> durable_contents_;
  bool fails_next_sync_ = false;
  SyncInterceptor interceptor_{[this](int descriptor) { return sync_file(descriptor); }};
  std::int64_t now_ns_ = kStartNs + kSecondNs;
  std::int64_t watermark_ns_ = stamp_format::kNoTimeNs;
  std::size_t name_count_ = 9;
  std::vector<ModelEvent> events_;  ///< By event identifier.
  std::array<ModelWriter, 3> writers_;
  std::multimap<std::int64_t, fs::path> finished_files_;  ///< By a time at which they were indexed.
  std::vector<ModelSlice> slices_;
};

void IndexFaultModelTest::run_model() {
  update_slices();
  for (int step = 0; step < 400 && !HasFailure(); ++step) {
    run_step();
  }
  for (ModelWriter& writer : writers_) {
    writer.files.reset();
  }
  restore_files();
  restore_old_directories();
  now_ns_ += 10 * kSecondNs;
  // The publisher examines one page, and the losses, in every tenth update.
  for (int update = 0; update < 60; ++update) {
    publish(now_ns_ - kModelDelayNs);
  }
  update_slices();
  check_complete_slices(/*includes_late_events=*/true);
  EXPECT_GT(watermark_ns_, now_ns_ - kSecondNs)
      << testing::PrintToString(publish(now_ns_).warnings);
  for (std::size_t index = 0; get_slice(index).end_ns <= watermark_ns_; ++index) {
    ASSERT_TRUE(slices_[index].is_complete || faults_ == FaultSet::kLosses)
        << "the slice " << index << " has a gap; losses: " << describe_losses(get_slice(index));
  }
}

TEST_P(IndexFaultModelTest, CompleteSlicesHaveEveryConfirmedEventAndGapsHaveACause) { run_model(); }

TEST_P(IndexFaultModelTest, HoldsWithoutNotifications) {
  change_detection_ = ChangeDetection::kPolling;
  restart_publisher();
  run_model();
}

class DirectoryModelTest : public IndexFaultModelTest {};

TEST_P(DirectoryModelTest, HoldsIfTheDirectoryIsReplaced) {
  replaces_directory_ = true;
  faults_ = FaultSet::kMoves;
  run_model();
}

int get_seed_count() {
  const char* const text = std::getenv("CURLEW_MODEL_SEED_COUNT");  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoi(text) : 30;
}

INSTANTIATE_TEST_SUITE_P(Seeds, IndexFaultModelTest, testing::Range(0, get_seed_count()));
INSTANTIATE_TEST_SUITE_P(Seeds, DirectoryModelTest, testing::Range(0, get_seed_count() * 2 / 5));

}  // namespace
}  // namespace curlew
