#include <algorithm>
#include <cstring>

#include "common/prefetch.h"
#include "platform/recording_guard.h"
#include "stream/capture_encoding.h"
#include "stream/decimal_digits.h"
#include "stream/host_history.h"
#include "stream/merged_output.h"

namespace curlew {
namespace {

/// The constant parts of the comments of one capture's packets.
struct CommentLayout {
  std::string host_field;
  std::string source_field;
};

/// Limits a name in a comment. It is PATH_MAX.
constexpr std::size_t kMaxCommentNameSize = 4096;
/// Holds two names, and the other fields.
using CommentBuffer = std::array<char, 3 * kMaxCommentNameSize>;

char* write_text(char* output, std::string_view text) {
  return output + text.copy(output, text.size());
}

std::string_view format_comment(const CommentLayout& layout, const StampedEvent& event,
                                std::int64_t system_time_ns, TimeFormatter& formatter,
                                CommentBuffer& buffer) {
  char* output = write_text(buffer.data(), layout.host_field);
  if (event.is_synchronized) {
    output = formatter.write_time(write_text(output, " earliest_ns="), event.stamp.earliest_ns);
    output = formatter.write_time(write_text(output, " latest_ns="), event.stamp.latest_ns);
  } else {
    output = formatter.write_time(write_text(output, " system_time_ns="), system_time_ns);
    if (event.estimate_kind != EstimateKind::kSystemClock) {
      output = write_text(write_text(output, " estimate_kind="),
                          get_estimate_kind_name(event.estimate_kind));
    }
    if (event.estimate_kind == EstimateKind::kProved) {
      output =
          formatter.write_time(write_text(output, " wide_earliest_ns="), event.stamp.earliest_ns);
      output = formatter.write_time(write_text(output, " wide_latest_ns="), event.stamp.latest_ns);
    }
  }
  output = write_text(output, event.is_uncertain ? " uncertain=1" : " uncertain=0");
  return {buffer.data(), write_text(output, layout.source_field)};
}

std::string_view encode_packets(std::span<const CommentLayout> layouts, const EventBatch& batch,
                                std::vector<char>& buffer) {
  TimeFormatter formatter;
  CommentBuffer comment_buffer;
  std::size_t size = 0;
  for (std::size_t index = 0; index < batch.events.size(); ++index) {
    // Consecutive packets come from different captures, so their bytes are far apart.
    constexpr std::size_t kPrefetchDistance = 8;
    constexpr std::size_t kMaxPrefetchSize = 256;
    const StampedEvent& later_event =
        batch.events[std::min(index + kPrefetchDistance, batch.events.size() - 1)];
    prefetch_range(std::span(batch.get_text(later_event).substr(0, kMaxPrefetchSize)));
    const StampedEvent& event = batch.events[index];
    const std::string_view text = batch.get_text(event);
    PacketPrefix prefix{};
    std::memcpy(&prefix, text.data(), sizeof prefix);
    const CapturedPacket packet{.time_ns = std::max<std::int64_t>(event.get_time_ns(), 0),
                                .interface_index = prefix.interface_index,
                                .original_size = prefix.original_size,
                                .bytes = text.substr(sizeof prefix)};
    const std::string_view comment = format_comment(
        layouts[event.source_index], event, prefix.system_time_ns, formatter, comment_buffer);
    const std::size_t end = size + get_pcapng_packet_size(packet.bytes.size(), comment.size());
    if (end > buffer.size()) [[unlikely]] {
      buffer.resize(end + end / 8);
    }
    write_pcapng_packet(&buffer[std::exchange(size, end)], packet, comment);
  }
  return {buffer.data(), size};
}

/// Names the interface "HOST:NAME", which Wireshark can show as a column.
std::string encode_host_interface(CaptureCatalog::HostInterface entry) {
  std::string& name = entry.interface.name;
  name = entry.history->get_host_name() + (name.empty() ? "" : ":") + name;
  return encode_pcapng_interface(entry.interface, entry.history->get_state_directory().string());
}

}  // namespace

Result<> write_merged_pcapng(StampMerger& merger, const OutputFunction& write_bytes) {
  std::vector<CommentLayout> layouts;
  for (const MergeSource& file : merger.get_sources()) {
    const SourceSummary& summary = file.get_summary();
    layouts.push_back({"host=" + summary.host_name.substr(0, kMaxCommentNameSize),
                       " source=" + summary.source.substr(0, kMaxCommentNameSize)});
  }
  std::size_t interface_count = 0;
  std::size_t secret_count = 0;
  // A capture can add an interface or secrets at any point.
  const auto write_packets = [&](std::string_view bytes) -> Result<> {
    std::string descriptions;
    for (const auto& interface : merger.get_capture_catalog().list_interfaces(interface_count)) {
      descriptions += encode_host_interface(interface);
      ++interface_count;
    }
    for (const auto* const secrets : merger.get_capture_catalog().list_secrets(secret_count)) {
      descriptions += encode_pcapng_secrets(*secrets);
      ++secret_count;
    }
    CURLEW_RETURN_IF_ERROR(write_bytes(descriptions));
    return write_bytes(bytes);
  };
  CURLEW_RETURN_IF_ERROR(write_bytes(encode_pcapng_section(kMergeApplicationName)));
  CURLEW_RETURN_IF_ERROR(write_packets(""));
  const auto encode_batch = [&layouts](EventBatch& batch, std::vector<char>& buffer) {
    return encode_packets(layouts, std::exchange(batch, {}), buffer);
  };
  CURLEW_RETURN_IF_ERROR(write_merged_events(merger, encode_batch, write_packets));
  return write_packets("");
}

}  // namespace curlew
