#include "merger/range_download.h"

#include <algorithm>
#include <deque>

namespace curlew {
namespace {

constexpr std::size_t kDownloadPieceSize = std::size_t{2} << 20;
constexpr std::size_t kMaxRunningPieceCount = 4;

class RangeDownload {
 public:
  RangeDownload(const DownloadRequest& request, const ByteWriteFunction& write_bytes)
      : request_(request), write_bytes_(write_bytes) {
    // The keys can change at any time, so each is read once.
    std::ranges::stable_partition(mergers_, std::not_fn(&MergerTransport::is_slow));
    std::ranges::stable_partition(mergers_, std::not_fn(&MergerTransport::has_slow_data));
  }

  Result<std::string> run_download() {
    const std::stop_callback wake_on_stop(request_.stop_token,
                                          [this] { signal_->notify_waiter(); });
    while (offset_ < request_.end_offset) {
      if (mergers_.empty()) {
        return first_problem_;
      }
      if (request_.stop_token.stop_requested()) {
        return request_.name + ": the download was cancelled";
      }
      start_pieces();
      if (pieces_.front().read.has_finished()) {
        CURLEW_RETURN_IF_ERROR(finish_first_piece());
      } else if (hedge_ && hedge_->read.has_finished()) {
        finish_hedge();
      } else {
        signal_->wait_for_read();
      }
    }
    return "";
  }

 private:
  struct Piece {
    std::uint64_t end_offset = 0;
    MergerRead read;
  };

  Piece start_piece(MergerTransport& merger, std::uint64_t begin_offset, std::uint64_t end_offset) {
    ReadBuffer buffer = std::move(free_buffer_);
    if (!buffer) {
      buffer = std::make_shared_for_overwrite<std::byte[]>(  // NOLINT(*-avoid-c-arrays)
          std::min<std::uint64_t>(kDownloadPieceSize, request_.end_offset - request_.begin_offset));
    }
    return {end_offset,
            merger.start_range_read(request_.name, begin_offset, end_offset - begin_offset,
                                    std::move(buffer), signal_)};
  }

  void start_pieces() {
    for (std::uint64_t begin_offset = pieces_.empty() ? offset_ : pieces_.back().end_offset;
         pieces_.size() < kMaxRunningPieceCount && begin_offset < request_.end_offset;
         begin_offset = pieces_.back().end_offset) {
      pieces_.push_back(
          start_piece(*mergers_.front(), begin_offset,
                      std::min(begin_offset + kDownloadPieceSize, request_.end_offset)));
    }
    // A hedge is a second request for the first piece, to the next merger.
    if (!hedge_ && mergers_.size() > 1 &&
        std::chrono::steady_clock::now() - piece_time_ > hedge_delay_) {
      hedge_ = start_piece(*mergers_[1], offset_, pieces_.front().end_offset);
      // If this process's own link is the limit, hedges only take a share of it.
      hedge_delay_ *= 2;
    }
  }

  /// Returns false, and keeps the first cause, if the finished `read` has failed.
  bool check_read(MergerRead& read) {
    const MergerRead::Contents& contents = read.get_contents();
    if (first_problem_.empty() && !(contents && *contents)) {
      first_problem_ = contents ? read.get_name() + " does not exist" : contents.error().message;
    }
    return contents && *contents;
  }

  Result<> finish_first_piece() {
    Piece& piece = pieces_.front();
    const bool has_succeeded = check_read(piece.read);
    const std::span<const std::byte> bytes = piece.read.get_received_bytes();
    hedge_.reset();
    if (!bytes.empty()) {
      CURLEW_RETURN_IF_ERROR(write_bytes_(bytes));
      offset_ += bytes.size();
    }
    piece_time_ = std::chrono::steady_clock::now();
    if (has_succeeded) {
      free_buffer_ = piece.read.get_buffer();
      pieces_.pop_front();
    } else if (bytes.empty()) {
      mergers_.erase(mergers_.begin());
      pieces_.clear();
    } else if (offset_ < piece.end_offset) {
      piece = start_piece(*mergers_.front(), offset_, piece.end_offset);
    } else {
      pieces_.pop_front();
    }
    return {};
  }

  void finish_hedge() {
    if (check_read(hedge_->read)) {
      mergers_.front()->report_slow_data();
      std::ranges::rotate(mergers_, mergers_.begin() + 1);
      pieces_.clear();
      pieces_.push_back(std::move(*hedge_));
      piece_time_ = std::chrono::steady_clock::now();
    } else {
      mergers_.erase(mergers_.begin() + 1);
    }
    hedge_.reset();
  }

  const DownloadRequest& request_;
  const ByteWriteFunction& write_bytes_;
  std::vector<MergerTransport*> mergers_ = request_.mergers;  ///< `pieces_` are from the first.
  std::shared_ptr<ReadSignal> signal_ = std::make_shared<ReadSignal>();
  std::uint64_t offset_ = request_.begin_offset;  ///< Of the first piece.
  std::deque<Piece> pieces_;
  std::optional<Piece> hedge_;
  SteadyTime piece_time_ = std::chrono::steady_clock::now();  ///< Since when a piece is the first.
  std::chrono::milliseconds hedge_delay_ = MergerTransport::kMaxResponseTime;
  ReadBuffer free_buffer_;
  std::string first_problem_;
};

}  // namespace

Result<std::string> download_range(const DownloadRequest& request,
                                   const ByteWriteFunction& write_bytes) {
  return RangeDownload(request, write_bytes).run_download();
}

}  // namespace curlew
