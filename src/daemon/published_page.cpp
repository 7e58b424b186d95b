#include "daemon/published_page.h"

#include <fcntl.h>
#include <linux/futex.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>

#include <cstddef>
#include <cstdio>
#include <cstring>
#include <stdexcept>
#include <thread>

#include "client/page_location.h"
#include "client/page_reader.h"
#include "client/system_clock_map.h"
#include "client/time_namespace.h"
#include "curlew/clock.h"
#include "daemon/counter_file.h"
#include "daemon/record_file.h"
#include "daemon/settings_conversion.h"
#include "host/counter_identification.h"
#include "host/host.h"
#include "platform/directory_lock.h"
#include "platform/machine.h"

namespace curlew {
namespace {

static_assert(kWriterExitedFlag == FUTEX_OWNER_DIED);

/// Exceeds the time by which a segment's start follows its publication.
constexpr auto kSegmentStartDelay = std::chrono::milliseconds{2};

/// The thread's list of robust futexes. It replaces that of glibc, because a pthread_mutex_t would
/// put pointers into the page; the daemon has no robust mutex.
thread_local robust_list_head futex_list;
thread_local robust_list futex_entry;

std::uint64_t get_exited_state(const ClockPage& page) {
  return (page.writer_state & kVmClockFlag) | kWriterExitedFlag;
}

/// Makes the kernel set kWriterExitedFlag when the calling thread exits, also by SIGKILL.
void register_writer(ClockPage& page) {
  futex_entry.next = &futex_list.list;
  futex_list = {.list = {&futex_entry},
                .futex_offset = reinterpret_cast<std::intptr_t>(&page.writer_state) -
                                reinterpret_cast<std::intptr_t>(&futex_entry)};
  const bool is_registered = ::syscall(SYS_set_robust_list, &futex_list, sizeof futex_list) == 0;
  SharedMemory::store(page.writer_state, (page.writer_state & kVmClockFlag) |
                                             (is_registered ? static_cast<std::uint64_t>(::gettid())
                                                            : kWriterExitedFlag));
}

/// Proves to readers with a private boot identifier that the page is from this boot. It fails only
/// while another process holds a lock, and then the next claim repeats it.
void lock_page_file(const FileDescriptor& file) {
  const struct flock lock = {.l_type = F_WRLCK, .l_whence = SEEK_SET};
  ::fcntl(file.get(), F_OFD_SETLK, &lock);
}

/// Readers compare the record only while the page has no writer.
void record_location(PublishedPage& page) {
  struct stat status {};
  const LocationRecord location =
      ::fstat(page.file.get(), &status) == 0
          ? PageLocation(page.path, {status.st_dev, status.st_ino}).make_record()
          : LocationRecord{};
  auto& record = const_cast<LocationRecord&>(get_location_record(page.get_page()));
  SharedMemory::store(record.path_hash, location.path_hash);
  SharedMemory::store(record.file_hash, location.file_hash);
}

/// Ignores the page's location, as the libraries of releases before 0.7.0 do.
bool has_answer(const std::filesystem::path& runtime_directory) {
  const Clock clock(runtime_directory);
  const ReadOnlyMapping mapping = map_read_only(runtime_directory / kClockPageFileName);
  return clock.get_counter_kind() && mapping.byte_count >= sizeof(ClockPage) &&
         read_page_at(*static_cast<const ClockPage*>(mapping.address.get()), clock.read_counter())
             .has_time();
}

std::filesystem::path get_new_path(const PublishedPage& page) {
  return page.path.string() + ".new";
}

/// Both files give the same answers until the old one gives none, so a kill at any step is safe.
Result<> replace_page_file(PublishedPage& page, PageWriter& writer) {
  const std::filesystem::path new_path = get_new_path(page);
  if (page.reserved_file.get() < 0) {
    CURLEW_RETURN_IF_ERROR(page.reserve_file());
  }
  FileDescriptor file = std::exchange(page.reserved_file, {});
  Bytes copy(page.mapping.get_bytes().begin(), page.mapping.get_bytes().end());
  const std::uint64_t writer_state = get_exited_state(page.get_page());
  std::memcpy(&copy[offsetof(ClockPage, writer_state)], &writer_state, sizeof writer_state);
  CURLEW_RETURN_IF_ERROR(write_all(file, copy, new_path));
  lock_page_file(file);
  if (std::rename(new_path.c_str(), page.path.c_str()) != 0) {
    return make_errno_failure("cannot create {}", page.path.string());
  }
  // A reader moves only once the new file's time has reached the old file's last segment.
  std::this_thread::sleep_for(kSegmentStartDelay);
  writer.publish_unsynchronized();
  if (const Result<> result = page.mapping.replace_mapping(file, page.path); !result) {
    // The page may now be unmapped, so no orderly shutdown is possible.
    std::ignore = page.ownership.release();
    throw std::runtime_error(result.error().message);
  }
  page.file = std::move(file);
  return {};
}

/// Returns whether there has been no answer since a consent to a backward jump.
bool has_forgotten_served_time(const PageWriter& writer) {
  const auto has_served_time = [](const Segment& segment) { return segment.start_time_ns > 0; };
  return !has_served_time(writer.get_newest_segment()) &&
         writer.find_newest_segment(has_served_time) != nullptr;
}

/// A container that has mounted a runtime directory keeps reading it after a rename.
Result<> check_renamed_pages(const DaemonConfig& config) {
  const std::filesystem::path& runtime_directory = config.runtime_directory;
  for (const std::filesystem::path& directory :
       find_renamed_directories(runtime_directory, config.state_directory)) {
    if (has_answer(directory)) {
      return make_failure(
          "{} was renamed to {}, whose page still answers, so a new page could go backward; "
          "delete {}, or wait until its holdover ends",
          runtime_directory.string(), directory.string(),
          (directory / kClockPageFileName).string());
    }
  }
  return {};
}

/// Returns find_max_counter_before_jump() since the last sample of the previous daemon.
std::optional<CounterTicks> find_inherited_jump(const CounterSource& counter,
                                                const CounterDescription& description,
                                                const std::filesystem::path& runtime_directory) {
  const auto previous = CounterFile(runtime_directory, description).read_sample();
  const CounterScale scale(description.ticks_per_second);
  return previous ? find_max_counter_before_jump(*previous,
                                                 read_counter_sample(counter, scale).sample, scale)
                  : std::nullopt;
}

/// Gives the page of other settings its deadline before any wait for the state directory. After a
/// fault of the counter, the Daemon needs the page as it is.
void limit_outdated_answers(PublishedPage& page, const DaemonConfig& config) {
  const std::filesystem::path& directory = config.runtime_directory;
  HostSettings settings = convert_to_host_settings(config, page.get_freeze_detection());
  settings.settings_record = RecordFile(directory / kSettingsFileName).get_record();
  for (std::size_t index = 0; index < settings.servers.size(); ++index) {
    settings.servers[index].lookup = config.servers[index].make_identity().lookup;
  }
  if (page.get_page().counter_key != page.counter.get_key() || !Host::has_outdated_page(settings) ||
      is_counter_before(page.counter.read_ticks(), page.get_page().publish_counter) ||
      find_inherited_jump(page.counter, page.description, directory)) {
    return;
  }
  PageWriter(page.get_page(), page.description, [&page] { return page.counter.read_ticks(); })
      .shorten_segment(
          page.counter.read_ticks() +
          CounterScale(page.description.ticks_per_second).to_ticks(kWithdrawalTimeout));
}

/// Only the page's own counter tells how far it has run, so this precedes a change of counter.
/// Returns nullptr unless the page is known to be defined on that counter.
std::unique_ptr<EndedPage> end_answers(ClockPage& page,
                                       const std::filesystem::path& runtime_directory) {
  const std::optional<CounterSource> counter =
      CounterSource::open_counter(page.counter_kind, runtime_directory);
  if (!counter || counter->get_key() != page.counter_key) {
    return nullptr;
  }
  const CounterDescription description = counter->measure_description();
  const auto read_ticks = [&counter] { return counter->read_ticks(); };
  PageWriter writer(page, description, read_ticks,
                    find_inherited_jump(*counter, description, runtime_directory));
  writer.publish_unsynchronized();
  return std::make_unique<EndedPage>(
      EndedPage{page, description, writer.take_stalled_commit(),
                sample_system_clock(read_ticks, description.ticks_per_second)});
}

Result<CounterKind> select_counter_kind(const DaemonConfig& config) {
  const std::optional<CounterKind> kind =
      config.counter_kind ? config.counter_kind : detect_counter_kind();
  if (!kind && is_transient_error(errno)) {
    return make_errno_failure("cannot read the name of the kernel's clock source");
  }
  if (kind && *kind != CounterKind::kMonotonicRaw) {
    return *kind;
  }
  std::ignore = pin_namespace_offset();
  // Both kinds have the same values, and a change of kind would reset the page.
  return Clock(config.runtime_directory).get_counter_kind() == CounterKind::kNamespacedMonotonicRaw
             ? CounterKind::kNamespacedMonotonicRaw
             : CounterKind::kMonotonicRaw;
}

}  // namespace

void PageReleaser::operator()(ClockPage* page) const noexcept {
  SharedMemory::store_and_fence(page->writer_state, get_exited_state(*page));
  futex_list.list.next = &futex_list.list;
}

FreezeDetection PublishedPage::get_freeze_detection() const {
  if (vmclock.has_device()) {
    return FreezeDetection::kVmClock;
  }
  // The program that supplies an external counter can stop it, as a hypervisor can.
  return description.kind == CounterKind::kExternal || may_have_hypervisor()
             ? FreezeDetection::kNone
             : FreezeDetection::kBareMetal;
}

Result<> PublishedPage::reserve_file() {
  const std::filesystem::path new_path = get_new_path(*this);
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor new_file, recreate_file(new_path));
  errno = ::posix_fallocate(new_file.get(), 0, std::ssize(mapping.get_bytes()));
  if (errno != 0) {
    return make_errno_failure("cannot allocate {}", new_path.string());
  }
  reserved_file = std::move(new_file);
  return {};
}

void PublishedPage::record_consent(std::uint64_t now) {
  auto& record = const_cast<ConsentRecord&>(get_consent_record(get_page()));
  SharedMemory::store(record.counter, now);
  SharedMemory::store(record.counter_key, get_page().counter_key);
}

Result<> PublishedPage::claim_file(PageWriter& writer) {
  // The previous daemon may have been killed between a consent and the rename of its reserved file.
  if (std::error_code error; !ownership && has_forgotten_served_time(writer) &&
                             std::filesystem::exists(get_new_path(*this), error)) {
    needs_new_file = true;
    // Another process could take the space if the file were recreated.
    reserved_file =
        open_owned_file(get_new_path(*this), kPublicFileMode).value_or(FileDescriptor{});
  }
  if (needs_new_file || !is_descriptor_at_path(file, path)) {
    const Result<> result = replace_page_file(*this, writer);
    if (!result && needs_new_file) {
      throw std::runtime_error(result.error().message);
    }
    CURLEW_RETURN_IF_ERROR(result);
    needs_new_file = false;
    ownership.reset();
  }
  // Readers take a page that names a writer and has no lock for a copy.
  lock_page_file(file);
  if (!ownership) {
    register_writer(get_page());
    record_location(*this);
    ownership.reset(&get_page());
  }
  return {};
}

Result<PublishedPage> open_published_page(const DaemonConfig& config) {
  CURLEW_ASSIGN_OR_RETURN(const CounterKind kind, select_counter_kind(config));
  std::optional<CounterSource> counter =
      CounterSource::open_counter(kind, config.runtime_directory);
  if (!counter || !counter->has_boot_id()) {
    return make_failure("the {} counter or its boot identifier is unavailable", get_name(kind));
  }
  const std::filesystem::path path = config.runtime_directory / kClockPageFileName;
  // libcurlew cannot read an external counter.
  if (kind != CounterKind::kExternal) {
    CURLEW_RETURN_IF_ERROR(check_renamed_pages(config));
  }
  CURLEW_ASSIGN_OR_RETURN(VmClockMonitor vmclock,
                          VmClockMonitor::open_device(config.guards.vmclock_path));
  CURLEW_ASSIGN_OR_RETURN(FileDescriptor file, open_owned_file(path, kPublicFileMode));
  CURLEW_ASSIGN_OR_RETURN(MappedFile mapping,
                          MappedFile::allocate_and_map(file, kClockPageFileSize, path));
  // The measurement of the TSC takes as long as this delay.
  const auto start_time = std::chrono::steady_clock::now() + kNewPageDelay;
  const CounterDescription description = counter->measure_description();
  std::this_thread::sleep_until(start_time);
  PublishedPage page{std::move(*counter), description,        path,
                     std::move(file),     std::move(mapping), std::move(vmclock)};
  if (page.get_page().counter_kind != kind) {
    if (auto ended_page = end_answers(page.get_page(), config.runtime_directory)) {
      page.ended_pages.push_back(std::move(ended_page));
    }
  }
  page.vmclock.attach_page(page.get_page(), page.get_page().counter_key == page.counter.get_key(),
                           page.counter.read_ticks());
  limit_outdated_answers(page, config);
  return page;
}

}  // namespace curlew
