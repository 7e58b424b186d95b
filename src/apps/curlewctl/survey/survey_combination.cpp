#include "apps/curlewctl/survey/survey_combination.h"

#include <algorithm>
#include <optional>

#include "apps/curlewctl/survey/survey_formats.h"
#include "common/duration_text.h"
#include "common/json.h"
#include "common/number_text.h"
#include "common/text.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxSurveyByteCount = 1 << 20;
constexpr std::uint64_t kMaxProposalNs = 1'000'000'000;
constexpr const char* kForwardKey = "min_forward_delay_ns";
constexpr const char* kReverseKey = "min_reverse_delay_ns";

struct Proposal {
  std::string server_name;
  std::optional<MinDelays> delays;
};

Result<Proposal> parse_proposal(const Json& server) {
  if (!server.contains("name") || !server["name"].is_string() ||
      std::ranges::any_of(server["name"].get<std::string>(), is_control_character)) {
    return make_input_error("name must be a string without control characters");
  }
  for (const char* key : {kForwardKey, kReverseKey}) {
    if (!server.contains(key) || !(server[key].is_null() || (server[key].is_number_unsigned() &&
                                                             server[key] <= kMaxProposalNs))) {
      return make_input_error("{} must be null or an integer from 0 to {}", key, kMaxProposalNs);
    }
  }
  Proposal proposal{server["name"].get<std::string>()};
  if (!server[kForwardKey].is_null() && !server[kReverseKey].is_null()) {
    proposal.delays = {Duration(server[kForwardKey].get<std::int64_t>()),
                       Duration(server[kReverseKey].get<std::int64_t>())};
  }
  return proposal;
}

Result<std::vector<Proposal>> read_proposals(const std::filesystem::path& path) {
  CURLEW_ASSIGN_OR_RETURN(const std::string text, read_text_file(path, kMaxSurveyByteCount));
  const Json survey = Json::parse(text, nullptr, /*allow_exceptions=*/false);
  if (!survey.contains("servers") || !survey["servers"].is_array() ||
      survey["servers"].size() > kMaxServerCount) {
    return make_input_error("{}: expected the output of `curlewctl survey --json`", path.string());
  }
  std::vector<Proposal> proposals;
  for (const Json& server : survey["servers"]) {
    Result<Proposal> proposal = parse_proposal(server);
    if (!proposal) {
      return make_input_error("{}: servers[{}]: {}", path.string(), proposals.size(),
                              proposal.error().message);
    }
    proposals.push_back(std::move(*proposal));
  }
  return proposals;
}

const auto* find_server(const auto& servers, const std::string& name) {
  const auto server = std::ranges::find_if(servers, [&name](const auto& candidate) {
    return equals_ignoring_case(candidate.server_name, name);
  });
  return server == servers.end() ? nullptr : &*server;
}

CombinedDeclaration combine_proposals(const std::string& name,
                                      std::span<const std::vector<Proposal>> surveys,
                                      std::span<const std::filesystem::path> paths) {
  MinDelays lowest{Duration::max(), Duration::max()};
  MinDelays highest;
  for (std::size_t index = 0; index < surveys.size(); ++index) {
    const Proposal* const proposal = find_server(surveys[index], name);
    // That survey's path may be the shortest.
    if (proposal == nullptr || !proposal->delays) {
      // The JSON string cannot end a comment's line.
      const std::string file_name = format_json(paths[index].string());
      return {.server_name = name,
              .error = fmt::format("{} has no proposal", trim_whitespace(file_name))};
    }
    const auto [forward, reverse] = *proposal->delays;
    lowest = {std::min(lowest.forward, forward), std::min(lowest.reverse, reverse)};
    highest = {std::max(highest.forward, forward), std::max(highest.reverse, reverse)};
  }
  return {name, lowest,
          std::max(highest.forward - lowest.forward, highest.reverse - lowest.reverse)};
}

}  // namespace

Result<std::vector<CombinedDeclaration>> combine_surveys(
    std::span<const std::filesystem::path> paths) {
  std::vector<std::vector<Proposal>> surveys;
  for (const std::filesystem::path& path : paths) {
    CURLEW_ASSIGN_OR_RETURN(surveys.emplace_back(), read_proposals(path));
  }
  std::vector<CombinedDeclaration> declarations;
  for (const std::vector<Proposal>& survey : surveys) {
    for (const Proposal& proposal : survey) {
      if (find_server(declarations, proposal.server_name) == nullptr) {
        declarations.push_back(combine_proposals(proposal.server_name, surveys, paths));
      }
    }
  }
  return declarations;
}

std::string format_combination_toml(std::span<const CombinedDeclaration> declarations,
                                    std::size_t survey_count) {
  std::string text = fmt::format("# The lowest delays of {}, which hold on each surveyed host.\n",
                                 format_count(static_cast<std::int64_t>(survey_count), "survey"));
  for (const CombinedDeclaration& declaration : declarations) {
    if (!declaration.error.empty()) {
      text += fmt::format("\n# {} is undeclared: {}\n", declaration.server_name, declaration.error);
      continue;
    }
    text += fmt::format("\n# Up to {} below a host's own proposal\n{}",
                        format_duration(declaration.max_reduction),
                        format_declaration_table(declaration.server_name, declaration.min_delays));
  }
  return text;
}

std::string format_combination_json(std::span<const CombinedDeclaration> declarations) {
  Json servers = Json::array();
  for (const CombinedDeclaration& declaration : declarations) {
    const bool is_declared = declaration.error.empty();
    const auto to_json = [&](Duration value) { return is_declared ? Json(value.count()) : Json(); };
    servers.push_back({{"name", declaration.server_name},
                       {kForwardKey, to_json(declaration.min_delays.forward)},
                       {kReverseKey, to_json(declaration.min_delays.reverse)},
                       {"max_reduction_ns", to_json(declaration.max_reduction)},
                       {"error", is_declared ? Json() : Json(declaration.error)}});
  }
  return format_json({{"servers", servers}});
}

}  // namespace curlew
