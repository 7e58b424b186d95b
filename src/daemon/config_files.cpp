#include "daemon/config_files.h"

#include <fcntl.h>
#include <glob.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <memory>

#include "common/text.h"
#include "daemon/ptp_config.h"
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

int is_fatal_path_error(const char* /*path*/, int error) {
  return error != ENOENT && error != ENOTDIR ? 1 : 0;
}

/// Returns the sorted matches of `path_pattern`, and reports errors at `pattern`.
std::vector<std::filesystem::path> find_matches(const std::filesystem::path& path_pattern,
                                                const TomlValue& pattern) {
  glob_t matches{};
  const std::unique_ptr<glob_t, decltype(&::globfree)> owner(&matches, ::globfree);
  // NOLINTNEXTLINE(concurrency-mt-unsafe): only GLOB_TILDE reads shared state.
  const int result = ::glob(path_pattern.c_str(), 0, is_fatal_path_error, &matches);
  if (result != 0 && result != GLOB_NOMATCH) {
    pattern.report_error(
        make_errno_failure("cannot list \"{}\"", pattern.get_string()).value().message);
    return {};
  }
  return {matches.gl_pathv, matches.gl_pathv + matches.gl_pathc};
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
  std::filesystem::path prefix = escape_wildcards(directory);
  std::vector<std::filesystem::path> matches;
  for (const std::filesystem::path& component : std::filesystem::path(text)) {
    // glob() takes a directory that it cannot search for one without a literal `component`.
    for (const std::filesystem::path& parent : matches) {
      if (::faccessat(AT_FDCWD, (parent / ".").c_str(), F_OK, AT_EACCESS) != 0 &&
          is_fatal_path_error(parent.c_str(), errno) != 0) {
        pattern.report_error(
            make_errno_failure("cannot search \"{}\"", parent.native()).value().message);
        return {};
      }
    }
    matches = find_matches(prefix /= component, pattern);
  }
  return matches;
}

std::vector<TomlValue> read_included_files(const TomlValue& include) {
  if (!include.is_present()) {
    return {};
  }
  std::vector<TomlValue> roots;
  // A pattern such as "*.toml" also matches the file that has it.
  std::vector<std::filesystem::path> read_paths{include.get_file_name()};
  for (const TomlValue& pattern :
       include.is_array() ? include.get_elements(0, kMaxIncludedFileCount) : std::vector{include}) {
    for (const std::filesystem::path& path : expand_pattern(pattern)) {
      const auto is_same_file = [&path](const std::filesystem::path& other) {
        std::error_code error;
        return equivalent(path, other, error);
      };
      if (std::ranges::any_of(read_paths, is_same_file)) {
        continue;
      }
      if (roots.size() == kMaxIncludedFileCount) {
        pattern.report_error(fmt::format("the limit is {} files", kMaxIncludedFileCount));
        return {};
      }
      read_paths.push_back(path);
      roots.push_back(pattern.read_file(path));
    }
  }
  return roots;
}

/// `root` has the top-level keys of all files.
bool names_same_server(const TomlValue& table, const TomlValue& earlier, const TomlValue& root) {
  if (table.find_key("name").is_present() || !find_address_key(earlier, "address").is_present()) {
    return equals_ignoring_case(read_server_name(table), read_server_name(earlier));
  }
  const auto get_path = [&root](const TomlValue& server) {
    const TomlValue source = find_address_key(server, "source_address");
    return std::array{normalize_address_value(find_address_key(server, "address")),
                      normalize_address_value(
                          source.is_present() ? source : find_address_key(root, "source_address"))};
  };
  return get_path(table) == get_path(earlier) &&
         (!table.find_key("protocol").is_present() ||
          read_source_kind(table) == read_source_kind(earlier));
}

void add_servers(const TomlValue& file_root, ConfigFiles& files) {
  const std::size_t earlier_count = files.servers.size();
  for (const TomlValue& table : file_root.find_key("server").get_elements(1, kMaxServerCount)) {
    const auto earlier_servers = std::span(files.servers).first(earlier_count);
    const auto match = std::ranges::find_if(earlier_servers, [&](const TomlValue& earlier) {
      return names_same_server(table, earlier, files.root);
    });
    if (match != earlier_servers.end()) {
      *match = match->merge_table(table);
    } else {
      files.servers.push_back(table);
    }
  }
}

/// Merges each unnamed entry from `first_index` on into a later entry of another file that has its
/// path. A named entry's path is final only after the last file, which may add a source_address.
void merge_unnamed_servers(std::size_t first_index, ConfigFiles& files) {
  auto table = files.servers.begin() + static_cast<std::ptrdiff_t>(first_index);
  while (table != files.servers.end()) {
    const auto match = std::find_if(table + 1, files.servers.end(), [&](const TomlValue& later) {
      return !table->find_key("name").is_present() &&
             table->get_file_name() != later.get_file_name() &&
             names_same_server(*table, later, files.root);
    });
    if (match == files.servers.end()) {
      ++table;
    } else {
      *match = match->merge_table(*table);
      table = files.servers.erase(table);
    }
  }
}

}  // namespace

ConfigFiles include_config_files(const TomlValue& main_root) {
  ConfigFiles files{.root = main_root};
  add_servers(main_root, files);
  const std::size_t main_server_count = files.servers.size();
  for (const TomlValue& root : read_included_files(main_root.find_key("include"))) {
    files.root = files.root.merge_table(root);
    add_servers(root, files);
  }
  merge_unnamed_servers(main_server_count, files);
  if (files.servers.empty()) {
    std::ignore = main_root.require_key("server");
  }
  return files;
}

std::string read_server_name(const TomlValue& table) {
  const auto read_text = [&table](std::string_view key) {
    return to_lower_case(trim_whitespace(find_address_key(table, key).get_string()));
  };
  const std::string source = read_text("source_address");
  const std::string default_name =
      to_lower_case(table.find_key("phc").get_string(read_text("address"))) +
      (read_source_kind(table) == SourceKind::kPtp ? " (ptp)" : "") +
      (source.empty() ? "" : " from " + source);
  return std::string(trim_whitespace(table.find_key("name").get_string(default_name)));
}

std::string normalize_address_value(const TomlValue& value) {
  const std::string text = value.get_string();
  return parse_host_and_port(trim_whitespace(text), kNtpPort).map(normalize_address).value_or(text);
}

std::filesystem::path resolve_path_value(const TomlValue& value) {
  return std::filesystem::path(value.get_file_name()).parent_path() / value.get_string();
}

TomlValue find_path_key(const TomlValue& table, std::string_view key) {
  return table.find_key(key, [](const TomlValue& value) {
    return resolve_path_value(value).lexically_normal().string();
  });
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
