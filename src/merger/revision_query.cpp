#include "merger/revision_query.h"

#include <algorithm>

#include "merger/record_codec.h"
#include "merger/slice_store.h"

namespace curlew {
namespace {

/// Further queries wait for a slow merger's earlier reads, and mostly end without it.
constexpr std::size_t kMaxSlowMergerReadCount = 24;

}  // namespace

void RevisionQuery::request_manifests(std::span<MergerTransport* const> mergers) {
  answers_.resize(mergers.size());
  for (std::size_t index = 0; index < mergers.size(); ++index) {
    if (mergers[index] == nullptr) {
      answers_[index] = {};
    } else {
      answers_[index].merger = mergers[index];
      answers_[index].needs_read = true;
    }
  }
}

bool RevisionQuery::advance_reads() {
  bool has_new_answer = false;
  for (Answer& answer : answers_) {
    if (answer.read) {
      const bool has_finished = answer.read->has_finished();
      const bool is_late = answer.read->get_duration() > MergerTransport::kMaxResponseTime;
      if (has_finished || is_late) {
        answer.merger->set_slow(is_late);
      }
      if (has_finished) {
        answer.contents = std::move(answer.read->get_contents());
        answer.read.reset();
        has_new_answer = true;
      }
    }
    if (answer.needs_read && !answer.read &&
        (!answer.merger->is_slow() ||
         answer.merger->count_record_reads() < kMaxSlowMergerReadCount)) {
      answer.read = answer.merger->start_record_read(get_manifest_name(slice_index_), signal_);
      answer.needs_read = false;
    }
  }
  return has_new_answer;
}

std::size_t RevisionQuery::count_outstanding_answers() const {
  return std::ranges::count_if(answers_, &Answer::is_outstanding);
}

bool RevisionQuery::awaits_responsive_merger() const {
  return std::ranges::any_of(answers_, [](const Answer& answer) {
    return answer.is_outstanding() && !answer.merger->is_slow();
  });
}

bool RevisionQuery::has_running_read() const {
  return std::ranges::any_of(answers_,
                             [](const Answer& answer) { return answer.read.has_value(); });
}

bool RevisionQuery::has_manifest() const {
  return std::ranges::any_of(
      answers_, [](const Answer& answer) { return answer.contents && *answer.contents; });
}

RevisionList RevisionQuery::list_revisions() const {
  RevisionList list;
  for (std::size_t index = 0; index < answers_.size(); ++index) {
    const Answer& answer = answers_[index];
    if (answer.merger == nullptr) {
      continue;
    }
    const std::string name = answer.merger->get_location() + get_manifest_name(slice_index_);
    std::optional<Error> error;
    if (!answer.contents) {
      error = answer.contents.error();
    } else if (*answer.contents) {
      auto manifest = decode_stream_record<SliceManifest>(view_as_bytes(**answer.contents), name);
      if (!manifest) {
        error = std::move(manifest.error());
      } else if (manifest->interval != grid_.get_interval(slice_index_)) {
        error = Error{ErrorKind::kBadInput, name + " is that of another slice"};
      } else {
        list.revisions.push_back({.merger_index = index, .manifest = std::move(*manifest)});
      }
    }
    list.has_failure = list.has_failure || answer.is_outstanding();
    if (error) {
      list.has_failure = list.has_failure || error->kind == ErrorKind::kFailure;
      list.warnings.push_back(std::move(error->message));
    }
  }
  return list;
}

}  // namespace curlew
