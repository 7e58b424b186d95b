#include "daemon/config_files.h"

#include <glob.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "common/text.h"
#include "estimator/exchange.h"
#include "ntp/packet.h"

namespace curlew {
namespace {

constexpr std::size_t kMaxIncludedFileCount = 64;

/// A directory's name is no pattern.
std::string escape_wildcards(const std::string& text) {
  std::string escaped;
  for (const char character : text) {
    escaped.append(std::string_view("\\*?[").find(character) != std::string_view::npos ? 1 : 0,
                   '\\');
    escaped.push_back(character);
  }
  return escaped;
}

/// Returns the sorted matches of `pattern`. One without wildcards matches itself.
std::vector<std::filesystem::path> expand_pattern(const TomlValue& pattern) {
  const std::filesystem::path directory =
      std::filesystem::path(pattern.get_file_name()).parent_path();
  const std::string text = pattern.get_string();
  if (text.empty() || std::ranges::any_of(text, is_control_character)) {
    pattern.report_error("must be a non-empty pattern without control characters");
    return {};
  }
  if (text.find_first_of("*?[") == std::string::npos) {
    return {directory / text};
  }
  glob_t matches{};
  const std::unique_ptr<glob_t, decltype(&::globfree)> owner(&matches, ::globfree);
  const auto is_fatal_error = [](const char* /*path*/, int error) -> int {
    return error != ENOENT && error != ENOTDIR ? 1 : 0;
  };
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only GLOB_TILDE reads shared state.
  const int result = ::glob((std::filesystem::path(escape_wildcards(directory)) / text).c_str(), 0,
                            is_fatal_error, &matches);
  if (result != 0 && result != GLOB_NOMATCH) {
    pattern.report_error(make_errno_failure("cannot list \"{}\"", text).value().message);
    return {};
  }
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
}

std::vector<TomlValue> read_included_files(const TomlValue& include) {
  if (!include.is_present()) {
    return {};
  }
  std::vector<TomlValue> roots;
  for (const TomlValue& pattern :
       include.is_array() ? include.get_elements(0, kMaxIncludedFileCount) : std::vector{include}) {
    const std::vector<std::filesystem::path> paths = expand_pattern(pattern);
    if (roots.size() + paths.size() > kMaxIncludedFileCount) {
      pattern.report_error(fmt::format("the limit is {} files", kMaxIncludedFileCount));
      return {};
    }
    for (const std::filesystem::path& path : paths) {
      // A pattern such as "*.toml" also matches the file that has it.
      if (std::error_code error; !equivalent(path, include.get_file_name(), error)) {
        roots.push_back(pattern.read_file(path));
      }
    }
  }
  return roots;
}

/// Returns an empty string if the key is absent or is no address.
std::string read_normalized_address(const TomlValue& table, std::string_view key) {
  return parse_host_and_port(trim_whitespace(table.find_key(key).get_string()), kNtpPort)
      .map(normalize_address)
      .value_or("");
}

bool names_same_server(const TomlValue& table, const TomlValue& earlier) {
  if (const TomlValue name = table.find_key("name"); name.is_present()) {
    const std::string default_name = earlier.find_key("address").get_string();
    return equals_ignoring_case(trim_whitespace(name.get_string()),
                                trim_whitespace(earlier.find_key("name").get_string(default_name)));
  }
  return std::ranges::all_of(std::array{"address", "source_address"}, [&](const char* key) {
    return read_normalized_address(table, key) == read_normalized_address(earlier, key);
  });
}

void add_servers(const TomlValue& root, std::vector<TomlValue>& servers) {
  const TomlValue tables = root.find_key("server");
  const std::size_t earlier_count = servers.size();
  for (const TomlValue& table : tables.get_elements(1, kMaxServerCount)) {
    const auto earlier_servers = std::span(servers).first(earlier_count);
    const auto match = std::ranges::find_if(earlier_servers, [&table](const TomlValue& earlier) {
      return names_same_server(table, earlier);
    });
    if (match != earlier_servers.end()) {
      *match = match->merge_table(table);
    } else {
      servers.push_back(table);
    }
  }
}

}  // namespace

ConfigFiles include_config_files(const TomlValue& main_root) {
  ConfigFiles files{.root = main_root};
  add_servers(main_root, files.servers);
  for (const TomlValue& root : read_included_files(main_root.find_key("include"))) {
    files.root = files.root.merge_table(root);
    add_servers(root, files.servers);
  }
  if (files.servers.empty()) {
    std::ignore = main_root.require_key("server");
  }
  return files;
}

std::string normalize_address(const HostAndPort& address) {
  if (const auto numeric = parse_socket_address(address.host, address.port)) {
    return numeric->to_string();
  }
  std::string_view host = address.host;
  host.remove_suffix(host.ends_with('.') ? 1 : 0);
  return fmt::format("{}:{}", to_lower_case(host), address.port);
}

}  // namespace curlew
