#include "stream/merged_output.h"

#include <tbb/parallel_pipeline.h>

#include <algorithm>
#include <array>
#include <atomic>

#include "stream/thread_arena.h"

namespace curlew {
namespace {

constexpr std::size_t kPipelineDepth = 16;

/// A batch on its way through the pipeline.
struct PipelineSlot {
  EventBatch batch;
  std::vector<char> buffer;
  std::string_view bytes;
};

}  // namespace

Result<> write_merged_events(StampMerger& merger, const BatchEncoder& encode_batch,
                             const OutputFunction& write_bytes, int max_thread_count) {
  std::array<PipelineSlot, kPipelineDepth> slots;
  std::size_t batch_count = 0;
  Result<> read_result;
  Result<> write_result;
  std::atomic<bool> has_write_failed = false;
  const auto read_slot = [&](tbb::flow_control& flow) {
    PipelineSlot* slot = &slots[batch_count++ % slots.size()];
    auto batch = merger.read_batch();
    if (batch && *batch && !has_write_failed) {
      slot->batch = std::move(**batch);
    } else {
      read_result = batch.map([](const auto&) {});
      flow.stop();
    }
    return slot;
  };
  const auto encode_slot = [&](PipelineSlot* slot) {
    slot->bytes = encode_batch(slot->batch, slot->buffer);
    return slot;
  };
  const auto write_slot = [&](PipelineSlot* slot) {
    if (write_result) {
      write_result = write_bytes(slot->bytes);
      has_write_failed = !write_result;
    }
    slot->batch = {};
  };
  using enum tbb::filter_mode;
  make_thread_arena(max_thread_count).execute([&] {
    tbb::parallel_pipeline(
        kPipelineDepth, tbb::make_filter<void, PipelineSlot*>(serial_in_order, read_slot) &
                            tbb::make_filter<PipelineSlot*, PipelineSlot*>(parallel, encode_slot) &
                            tbb::make_filter<PipelineSlot*, void>(serial_in_order, write_slot));
  });
  return write_result ? read_result : write_result;
}

}  // namespace curlew
