#include "merger/revision_loader.h"

#include <algorithm>

#include "merger/slice_store.h"
#include "stream/slice_layers.h"

namespace curlew {
namespace {

/// After this time, revisions with other data files are downloaded beside the preferred one.
constexpr std::chrono::seconds kOtherRevisionDelay{1};
/// The directory takes three requests, so a smaller file is downloaded as a whole.
constexpr std::uint64_t kMinPartlyReadSize = std::uint64_t{4} << 20;

bool has_data_file(const StoredRevision& revision, std::uint64_t data_id) {
  return std::ranges::count(revision.manifest.list_data_files(), data_id, &SliceData::id) != 0;
}

}  // namespace

RevisionLoader::DownloadKey RevisionLoader::get_key(const SliceManifest& manifest,
                                                    const SliceData& file) const {
  // The flags of combined layers also depend on events outside of the interval.
  return {file.id, manifest.lower_layers.empty() && file.size >= kMinPartlyReadSize &&
                       (interval_.begin_ns > manifest.interval.begin_ns ||
                        interval_.end_ns < manifest.interval.end_ns)};
}

void RevisionLoader::set_revisions(std::vector<StoredRevision> revisions, bool needs_data) {
  revisions_ = std::move(revisions);
  needs_data_ = needs_data;
  attempted_keys_.clear();
  // While no merger offers a revision, as during an outage, the partial downloads stay.
  std::erase_if(downloads_, [this](const auto& download) {
    return has_revision() && std::ranges::none_of(revisions_, [&](const StoredRevision& revision) {
             return has_data_file(revision, download.first.first);
           });
  });
}

void RevisionLoader::clear_revisions() {
  revisions_.clear();
  downloads_.clear();
}

std::uint64_t RevisionLoader::get_download_size() const {
  std::uint64_t size = 0;
  for (const SliceData& file : revisions_.front().manifest.list_data_files()) {
    size += needs_data_ ? file.size : 0;
  }
  return size;
}

std::vector<MergerTransport*> RevisionLoader::list_holders(const SliceData& file) const {
  std::vector<MergerTransport*> holders;
  for (const StoredRevision& revision : revisions_) {
    if (has_data_file(revision, file.id)) {
      holders.push_back(&mergers_.get_transport(revision.merger_index));
    }
  }
  return holders;
}

Result<std::optional<std::string>> RevisionLoader::advance_revision(const SliceManifest& manifest) {
  bool is_running = false;
  for (const SliceData& file : manifest.list_data_files()) {
    const DownloadKey key = get_key(manifest, file);
    DataDownload& download =
        downloads_
            .try_emplace(key, get_data_name(slice_index_, file), file,
                         key.second ? std::optional(interval_) : std::nullopt, signal_)
            .first->second;
    if (attempted_keys_.insert(key).second) {
      download.start_attempt(list_holders(file));
    }
    std::optional<Result<std::string>> result = download.get_result();
    if (result && !(*result && (*result)->empty())) {
      return std::move(*result);
    }
    is_running = is_running || !result;
  }
  return is_running ? std::nullopt : std::optional<std::string>("");
}

Result<bool> RevisionLoader::advance_downloads(std::vector<std::string>& warnings) {
  if (!needs_data_) {
    return has_revision();
  }
  const SteadyTime now = std::chrono::steady_clock::now();
  start_time_ = has_download() ? start_time_ : now;
  for (auto revision = revisions_.begin(); revision != revisions_.end();) {
    CURLEW_ASSIGN_OR_RETURN(auto problem, advance_revision(revision->manifest));
    if (!problem) {
      revision = now - start_time_ < kOtherRevisionDelay ? revisions_.end() : revision + 1;
    } else if (problem->empty()) {
      std::rotate(revisions_.begin(), revision, revision + 1);
      return true;
    } else {
      warnings.push_back(std::move(*problem));
      revision = revisions_.erase(revision);
    }
  }
  return false;
}

Result<std::optional<SliceReader>> RevisionLoader::open_events() const {
  if (!needs_data_) {
    return std::nullopt;
  }
  std::vector<SliceReader> layers;
  const SliceManifest& manifest = revisions_.front().manifest;
  for (const SliceData& file : manifest.list_data_files()) {
    CURLEW_ASSIGN_OR_RETURN(SliceReader layer,
                            downloads_.at(get_key(manifest, file)).open_reader());
    layers.push_back(std::move(layer));
  }
  return combine_layers(std::move(layers));
}

}  // namespace curlew
