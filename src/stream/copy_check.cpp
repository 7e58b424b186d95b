#include <algorithm>
#include <map>
#include <vector>

#include "stream/identified_input.h"

namespace curlew {
namespace {

/// How the contents of two inputs compare. If one is a prefix of the other, it is the lesser.
struct ContentOrder {
  int sign = 0;
  bool is_prefix = false;
};

ContentOrder compare_bytes(std::string_view left, std::string_view right) {
  return {left.compare(right), left.starts_with(right) || right.starts_with(left)};
}

/// A defect ends the contents, and the input's own reader reports it. Any other error is returned.
Result<std::size_t> read_until_defect(Result<InputFile>& file, std::span<char> buffer) {
  Result<std::size_t> size = file ? file->read_bytes(buffer) : tl::unexpected(file.error());
  if (!size && size.error().kind == ErrorKind::kBadInput) {
    return 0;
  }
  return size;
}

enum class ContentRange : std::uint8_t {
  kWithEndRecord,     ///< Of a pipe, only the sample if that has a time.
  kWithoutEndRecord,  ///< Of an unfinished file, as many other bytes are omitted.
};

/// Reads the contents of an input again, in chunks. They end at a defect.
class ContentReader {
 public:
  ContentReader(const IdentifiedInput& input, ContentRange range)
      : input_(input),
        omitted_size_(range == ContentRange::kWithEndRecord ? 0
                                                            : input.reader->get_end_record_size()) {
  }

  /// Returns whether the previous chunk was the last one.
  [[nodiscard]] bool has_ended() const { return has_ended_; }

  Result<std::string> read_chunk() {
    constexpr std::size_t kChunkSize = std::size_t{16} << 10;
    const ContentSample& sample = input_.origin.sample;
    if (has_ended_) {
      return std::string{};
    }
    if (!std::exchange(has_read_sample_, true)) {
      has_ended_ = (omitted_size_ == 0 && !sample.is_reopenable && sample.has_time) ||
                   sample.bytes.size() < ContentSample::kMaxSize;
      return omit_suffix(sample.bytes);
    }
    if (!file_) {
      file_.emplace(sample.reopen_input());
      CURLEW_RETURN_IF_ERROR(read_file(sample.offset + sample.bytes.size()));
    }
    return read_file(kChunkSize).map([this](const std::string& bytes) {
      return omit_suffix(bytes);
    });
  }

 private:
  /// Delays the contents by `omitted_size_` bytes.
  std::string omit_suffix(const std::string& bytes) {
    std::string chunk = suffix_ + bytes;
    const std::size_t size = chunk.size() - std::min(chunk.size(), omitted_size_);
    suffix_ = chunk.substr(size);
    chunk.resize(size);
    return chunk;
  }

  Result<std::string> read_file(std::size_t size) {
    std::string bytes(size, '\0');
    CURLEW_ASSIGN_OR_RETURN(const std::size_t read_size, read_until_defect(*file_, bytes));
    bytes.resize(read_size);
    has_ended_ = bytes.size() < size;
    return bytes;
  }

  const IdentifiedInput& input_;
  std::size_t omitted_size_;
  std::string suffix_;
  std::optional<Result<InputFile>> file_;
  bool has_read_sample_ = false;
  bool has_ended_ = false;
};

/// Reads past the samples only if they are equal.
Result<ContentOrder> compare_contents(const IdentifiedInput& left, const IdentifiedInput& right,
                                      ContentRange range) {
  if (const int sign = left.origin.sample.host_key.compare(right.origin.sample.host_key);
      sign != 0) {
    return ContentOrder{sign, false};
  }
  ContentReader left_reader(left, range);
  ContentReader right_reader(right, range);
  ContentOrder order;
  while (order.sign == 0 && !(left_reader.has_ended() && right_reader.has_ended())) {
    CURLEW_ASSIGN_OR_RETURN(const std::string left_chunk, left_reader.read_chunk());
    CURLEW_ASSIGN_OR_RETURN(const std::string right_chunk, right_reader.read_chunk());
    order = compare_bytes(left_chunk, right_chunk);
  }
  return order;
}

/// Reads past the sample if that has no time.
Result<bool> has_timed_event(const IdentifiedInput& input) {
  const ContentSample& sample = input.origin.sample;
  if (sample.has_time) {
    return true;
  }
  Result<InputFile> file = sample.reopen_input();
  std::string header(sample.offset, '\0');
  Result<std::size_t> size = read_until_defect(file, header);
  CURLEW_RETURN_IF_ERROR(size);
  const bool has_time = sample.contains_time(
      [&](std::span<char> buffer) { return size = read_until_defect(file, buffer); });
  CURLEW_RETURN_IF_ERROR(size);
  return has_time;
}

tl::unexpected<Error> make_copy_error(const IdentifiedInput& copy,
                                      const IdentifiedInput& original) {
  return make_input_error("{}: the file is a copy of the input {}", copy.get_path(),
                          original.get_path());
}

/// `first` is not after `second` in the order of their contents.
Result<> check_neighbors(const IdentifiedInput& first, const IdentifiedInput& second) {
  if (!first.origin.fingerprint.empty() && !second.origin.fingerprint.empty()) {
    return {};
  }
  CURLEW_ASSIGN_OR_RETURN(const ContentOrder order,
                          compare_contents(first, second, ContentRange::kWithEndRecord));
  if (!order.is_prefix) {
    return {};
  }
  const IdentifiedInput& copy = order.sign == 0 ? second : first;
  const IdentifiedInput& original = order.sign == 0 ? first : second;
  const ContentSample& sample = first.origin.sample;
  // A few equal events at the start of a longer file are no proof.
  if (sample.refuses_copy && second.origin.sample.refuses_copy &&
      (order.sign == 0 || sample.bytes.size() == ContentSample::kMaxSize)) {
    CURLEW_ASSIGN_OR_RETURN(const bool has_time, has_timed_event(first));
    if (has_time) {
      return make_copy_error(copy, original);
    }
  }
  copy.add_warning(fmt::format(
      "the file appears to be a copy of the input {}, so the output has its events twice",
      original.get_path()));
  return {};
}

struct IdentifiedCopy {
  const IdentifiedInput* copy;
  const IdentifiedInput* original;
};

/// Of the inputs with one fingerprint, the first with the most events is the original.
std::vector<IdentifiedCopy> find_identified_copies(std::span<const IdentifiedInput> inputs) {
  std::map<std::string_view, const IdentifiedInput*> originals;
  for (const IdentifiedInput& input : inputs) {
    const IdentifiedInput*& original = originals[input.origin.fingerprint];
    if (original == nullptr || input.origin.event_count > original->origin.event_count) {
      original = &input;
    }
  }
  std::vector<IdentifiedCopy> copies;
  for (const IdentifiedInput& input : inputs) {
    if (const IdentifiedInput* original = originals[input.origin.fingerprint];
        !input.origin.fingerprint.empty() && original != &input) {
      copies.push_back({&input, original});
    }
  }
  return copies;
}

Result<> check_fingerprints(std::span<const IdentifiedInput> inputs) {
  if (const auto copies = find_identified_copies(inputs); !copies.empty()) {
    return make_copy_error(*copies.front().copy, *copies.front().original);
  }
  return {};
}

/// Each input is then followed by its copies, and by the inputs that it is a prefix of.
Result<> sort_by_contents(std::span<const IdentifiedInput*> inputs, ContentRange range) {
  Result<ContentOrder> order;
  std::ranges::stable_sort(inputs, [&](const IdentifiedInput* left, const IdentifiedInput* right) {
    if (order) {
      order = compare_contents(*left, *right, range);
    }
    return order && order->sign < 0;
  });
  CURLEW_RETURN_IF_ERROR(order);
  return {};
}

bool has_unread_end_record(const IdentifiedInput& input) {
  return input.origin.is_provisional && !input.origin.sample.is_reopenable;
}

/// Stores the whole of a pipe.
Result<IdentifiedInput> read_fingerprint(const IdentifiedInput& input) {
  if (!has_unread_end_record(input)) {
    return IdentifiedInput{input.summary, input.origin};
  }
  CURLEW_ASSIGN_OR_RETURN(InputFile file, input.origin.sample.reopen_input());
  CURLEW_ASSIGN_OR_RETURN(const std::string suffix,
                          file.skip_to_suffix(input.reader->get_end_record_size()));
  return IdentifiedInput{input.summary, input.reader->identify_by_suffix(suffix)};
}

/// Reads the end record of a pipe only if its events start with all those of a finished input, or
/// are the start of another's. Otherwise it is neither a finished copy nor the original of one.
Result<> check_piped_fingerprints(std::span<const IdentifiedInput> inputs) {
  if (std::ranges::none_of(inputs, has_unread_end_record)) {
    return {};
  }
  std::vector<const IdentifiedInput*> candidates;
  for (const IdentifiedInput& input : inputs) {
    // A file without events would be a prefix of every pipe.
    if (const std::size_t record_size = input.reader->get_end_record_size();
        record_size > 0 && input.origin.sample.bytes.size() >= 2 * record_size) {
      candidates.push_back(&input);
    }
  }
  CURLEW_RETURN_IF_ERROR(sort_by_contents(candidates, ContentRange::kWithoutEndRecord));
  std::vector<IdentifiedInput> identified_inputs;
  for (std::size_t prefix_index = 0, index = 1; index < candidates.size(); ++index) {
    const IdentifiedInput& prefix = *candidates[prefix_index];
    CURLEW_ASSIGN_OR_RETURN(
        const ContentOrder order,
        compare_contents(prefix, *candidates[index], ContentRange::kWithoutEndRecord));
    bool has_finished_prefix = order.is_prefix;
    if (has_finished_prefix && index == prefix_index + 1) {
      CURLEW_ASSIGN_OR_RETURN(identified_inputs.emplace_back(), read_fingerprint(prefix));
      has_finished_prefix = !identified_inputs.back().origin.fingerprint.empty();
    }
    if (has_finished_prefix) {
      CURLEW_ASSIGN_OR_RETURN(identified_inputs.emplace_back(),
                              read_fingerprint(*candidates[index]));
    } else {
      prefix_index = index;
    }
  }
  return check_fingerprints(identified_inputs);
}

}  // namespace

void mark_identified_copies(std::span<const IdentifiedInput> inputs) {
  for (const auto& [copy, original] : find_identified_copies(inputs)) {
    copy->summary->defect =
        make_copy_error(*copy, *original).value().message + ", so the output has its events twice";
  }
}

Result<> check_copies(std::span<const IdentifiedInput> inputs) {
  CURLEW_RETURN_IF_ERROR(check_fingerprints(inputs));
  std::size_t identified_count = 0;
  std::vector<const IdentifiedInput*> candidates;
  for (const IdentifiedInput& input : inputs) {
    identified_count += input.origin.fingerprint.empty() ? 0 : 1;
    if (const ContentSample& sample = input.origin.sample;
        sample.has_time || sample.bytes.size() == ContentSample::kMaxSize) {
      candidates.push_back(&input);
    }
  }
  // Files with identifiers need no comparison among themselves.
  if (identified_count == inputs.size()) {
    return {};
  }
  CURLEW_RETURN_IF_ERROR(sort_by_contents(candidates, ContentRange::kWithEndRecord));
  for (std::size_t index = 1; index < candidates.size(); ++index) {
    CURLEW_RETURN_IF_ERROR(check_neighbors(*candidates[index - 1], *candidates[index]));
  }
  return check_piped_fingerprints(inputs);
}

}  // namespace curlew
