#pragma once

#include <span>
#include <string>
#include <vector>

#include "bench/score/score.h"

namespace curlew {

/// Returns the JSON object of bench/docs/score.md, with a final newline.
[[nodiscard]] std::string format_score_json(const Score& score);

/// Returns a JSON array of those objects.
[[nodiscard]] std::string format_score_list_json(std::span<const Score> scores);

/// Returns the main figures and the verdict on each promise, with a final newline.
[[nodiscard]] std::string format_score_text(const Score& score);

/// Returns a text table with one column for each score.
[[nodiscard]] std::string format_score_comparison(std::span<const Score> scores);

/// Returns a text table with one row for each score.
[[nodiscard]] std::string format_score_list_text(std::span<const Score> scores);

/// Returns text such as "simulate, 4,000 hosts, 2h after 6h of warmup, seed 1".
[[nodiscard]] std::string format_run_settings(const RunDescription& run);

/// Returns "held", "broken" or "not exercised".
[[nodiscard]] std::string format_status_label(PromiseStatus status);

/// Returns "met", "missed" or "unknown".
[[nodiscard]] std::string_view get_goal_label(const Score& score);

/// Returns sentences that say whether the 50 us goal is met.
[[nodiscard]] std::string describe_goal(const Score& score);

/// Returns what is missing from the run and what makes it invalid, one line each.
[[nodiscard]] std::vector<std::string> list_run_defects(const Score& score);

}  // namespace curlew
