#include <algorithm>
#include <map>
#include <vector>

#include "stream/identified_input.h"

namespace curlew {
namespace {

/// Most inputs differ within this many bytes. A shorter common prefix proves no copy.
constexpr std::size_t kSampleSize = 1024;

/// Returns the next `size` bytes, or fewer at the end or at a defect, which the input's own reader
/// reports.
Result<std::string> read_until_defect(InputFile& file, std::size_t size) {
  Result<std::string> bytes = file.peek_bytes(size);
  if (!bytes && bytes.error().kind == ErrorKind::kBadInput) {
    return std::string{};
  }
  file.seek_offset(file.get_offset() + size);
  return bytes;
}

struct SampledInput {
  const IdentifiedInput* input;
  std::string sample;

  [[nodiscard]] const ContentKey& get_key() const { return *input->origin.content_key; }

  [[nodiscard]] InputFile open_contents(std::uint64_t skipped_size) const {
    InputFile file = input->reader->get_file().reopen_input();
    file.seek_offset(get_key().offset + skipped_size);
    return file;
  }
};

/// How the contents of two inputs compare. If one is a prefix of the other, it is the lesser.
struct ContentOrder {
  int sign = 0;
  bool is_prefix = false;
};

ContentOrder compare_bytes(std::string_view left, std::string_view right) {
  return {left.compare(right), left.starts_with(right) || right.starts_with(left)};
}

Result<ContentOrder> compare_contents(const SampledInput& left, const SampledInput& right) {
  constexpr std::size_t kChunkSize = std::size_t{16} << 10;
  if (const int sign = left.get_key().host_key.compare(right.get_key().host_key); sign != 0) {
    return ContentOrder{sign, false};
  }
  if (left.sample != right.sample) {
    return compare_bytes(left.sample, right.sample);
  }
  InputFile left_file = left.open_contents(left.sample.size());
  InputFile right_file = right.open_contents(right.sample.size());
  while (true) {
    CURLEW_ASSIGN_OR_RETURN(const std::string left_chunk, read_until_defect(left_file, kChunkSize));
    CURLEW_ASSIGN_OR_RETURN(const std::string right_chunk,
                            read_until_defect(right_file, kChunkSize));
    if (left_chunk != right_chunk || left_chunk.size() < kChunkSize) {
      return compare_bytes(left_chunk, right_chunk);
    }
  }
}

tl::unexpected<Error> make_copy_error(const IdentifiedInput& copy,
                                      const IdentifiedInput& original) {
  return make_input_error("{}: the file is a copy of the input {}", copy.get_path(),
                          original.get_path());
}

/// `first` is not after `second` in the order of their contents.
Result<> check_neighbors(const SampledInput& first, const SampledInput& second) {
  if (!first.input->origin.fingerprint.empty() && !second.input->origin.fingerprint.empty()) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const ContentOrder order, compare_contents(first, second));
  if (!order.is_prefix) {
    return {};
  }
  const IdentifiedInput& copy = *(order.sign == 0 ? second : first).input;
  const IdentifiedInput& original = *(order.sign == 0 ? first : second).input;
  const bool is_long = first.sample.size() == kSampleSize;
  const bool has_time = first.input->reader->contains_time();
  if (has_time && first.get_key().refuses_copy && second.get_key().refuses_copy &&
      (order.sign == 0 || is_long)) {
    return make_copy_error(copy, original);
  }
  if (has_time || is_long) {
    copy.add_warning(fmt::format(
        "the file appears to be a copy of the input {}, so the output has its events twice",
        original.get_path()));
  }
  return {};
}

/// Of two inputs with one fingerprint, the longer or else the first is the original.
Result<> check_fingerprints(std::span<const IdentifiedInput> inputs) {
  std::map<std::string_view, const IdentifiedInput*> originals;
  for (const IdentifiedInput& input : inputs) {
    const IdentifiedInput& other =
        *originals.emplace(input.origin.fingerprint, &input).first->second;
    if (!input.origin.fingerprint.empty() && &other != &input) {
      return input.reader->get_file().get_size() > other.reader->get_file().get_size()
                 ? make_copy_error(other, input)
                 : make_copy_error(input, other);
    }
  }
  return {};
}

}  // namespace

Result<> check_copies(std::span<const IdentifiedInput> inputs) {
  CURLEW_RETURN_IF_ERROR(check_fingerprints(inputs));
  if (std::ranges::none_of(
          inputs, [](const IdentifiedInput& input) { return input.origin.fingerprint.empty(); })) {
    return {};
  }
  std::vector<SampledInput> candidates;
  for (const IdentifiedInput& input : inputs) {
    if (input.origin.content_key) {
      SampledInput& candidate = candidates.emplace_back(SampledInput{&input});
      InputFile file = candidate.open_contents(0);
      CURLEW_ASSIGN_OR_RETURN(candidate.sample, read_until_defect(file, kSampleSize));
    }
  }
  // Each input is then followed by its copies, and by the inputs that it is a prefix of.
  Result<ContentOrder> order;
  std::ranges::stable_sort(candidates, [&](const SampledInput& left, const SampledInput& right) {
    if (order) {
      order = compare_contents(left, right);
    }
    return order && order->sign < 0;
  });
  CURLEW_RETURN_IF_ERROR(order);
  for (std::size_t index = 1; index < candidates.size(); ++index) {
    CURLEW_RETURN_IF_ERROR(check_neighbors(candidates[index - 1], candidates[index]));
  }
  return {};
}

}  // namespace curlew
