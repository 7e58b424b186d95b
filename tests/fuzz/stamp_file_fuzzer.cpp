#include <algorithm>

#include "common/byte_stream.h"
#include "fuzz/require_invariant.h"
#include "stream/input_formats.h"
#include "stream/merge_source.h"
#include "support/temporary_directory.h"

extern "C" int LLVMFuzzerTestOneInput(const std::uint8_t* data, std::size_t size) {
  using namespace curlew;
  static const TemporaryDirectory directory;
  const std::string path = directory.write_file("input", view_as_text({data, size}));
  for (const TimeSlice slice : {TimeSlice{}, TimeSlice{800, 1'800'000'000'000'000'500}}) {
    ReaderContext context{{.buffer_byte_count = 40'000,
                           .slice = slice,
                           .carries_only_event_ids = size % 2 == 0,
                           .salvages = size % 3 == 0}};
    auto reader = InputFile::open_inputs({&path, 1}, context.options.salvages)
                      .and_then([&](const std::vector<InputFile>& files) {
                        return open_stamps(files[0], context);
                      });
    if (!reader || !(*reader)->read_origin()) {
      break;
    }
    ScratchFile scratch_file;
    MergeSource source(std::move(*reader), context.options, 400, scratch_file,
                       *std::pmr::new_delete_resource());
    require_invariant(slice == TimeSlice{} || source.seek_slice(kMaxBoundNs).has_value());
    std::uint64_t event_count = 0;
    while (source.has_unread_input()) {
      require_invariant(source.extend_buffer(200).has_value());
      std::vector<std::int64_t> times_ns;
      for (std::size_t index = 0; index < source.get_settled_count(); ++index) {
        times_ns.push_back(source.get_time_ns(index));
      }
      require_invariant(std::ranges::is_sorted(times_ns));
      require_invariant(times_ns.empty() ||
                        (times_ns.front() >= slice.first_ns && times_ns.back() <= slice.last_ns));
      event_count += times_ns.size();
      source.consume_events(times_ns.size(), TimeSlice::kMinNs);
    }
    require_invariant(event_count == source.get_summary().event_count);
  }
  std::filesystem::remove(path);
  return 0;
}
