#pragma once

#include <optional>
#include <string>
#include <vector>

#include "bench/score/score.h"

namespace curlew {

inline constexpr const char* kNoFigure = "-";

/// One figure of a score, for the text output and the report.
struct ScoreFigure {
  struct Value {
    std::string text = kNoFigure;  ///< kNoFigure if the run has no observation of it.
    std::optional<double> number;
    bool is_share = false;
    std::optional<Quantiles> quantiles;  ///< Instead of `number`.
  };

  std::string label;
  Value value;
  std::string definition;
};

[[nodiscard]] std::vector<ScoreFigure> list_figures(const Score& score);

}  // namespace curlew
