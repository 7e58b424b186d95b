#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

#include "apps/curlewctl/advice/bound_advice.h"
#include "apps/curlewctl/commands.h"
#include "common/json.h"
#include "common/number_text.h"
#include "daemon/daemon_config.h"
#include "host/host_status.h"
#include "host/identity/server_identities.h"
#include "platform/deadline_call.h"

namespace curlew {
namespace {

/// For all names together.
constexpr Duration kNameCheckTimeout = std::chrono::seconds{2};

/// Returns the servers with their present addresses. A name that does not resolve has none.
std::vector<ServerIdentity> resolve_servers(const DaemonConfig& config) {
  const SteadyTime deadline = std::chrono::steady_clock::now() + kNameCheckTimeout;
  std::vector<ServerIdentity> servers;
  for (const ServerConfig& server : config.servers) {
    ServerIdentity& identity = servers.emplace_back(server.make_identity());
    if (!identity.lookup.addresses.empty()) {
      continue;
    }
    const auto resolve_name = [name = server.address] {
      return resolve_addresses(name).value_or(std::vector<SocketAddress>{});
    };
    for (const SocketAddress& address :
         call_until(deadline, resolve_name).value_or(std::vector<SocketAddress>{})) {
      identity.lookup.addresses.push_back(address.to_string());
    }
  }
  return servers;
}

void warn_of_merged_votes(const std::vector<ServerIdentity>& resolved_servers,
                          DaemonConfig& config) {
  ServerIdentities identities;
  std::ignore = identities.assign_servers(resolved_servers, config.tolerated_liars);
  std::vector<ServerStatus> servers;
  ServerMask polled_servers;
  for (const ServerIdentity& server : identities.get_servers()) {
    polled_servers[servers.size()] = !server.is_duplicate;
    servers.push_back(
        {.name = server.name,
         .verdict = server.is_duplicate ? ServerVerdict::kDuplicate : ServerVerdict::kSilent,
         .reason = server.shared_vote_reason,
         .vote_index = server.vote_index});
  }
  if (identities.get_votes().count_votes(polled_servers) < config.get_vote_count()) {
    config.warnings.push_back("votes with the present addresses of the names: " +
                              describe_shared_votes(servers, config.get_liar_count()));
  }
}

/// Returns the addresses of the names that `addresses` map back to.
Addresses resolve_reverse_names(const Addresses& addresses) {
  Addresses aliases;
  for (const std::string& text : addresses) {
    for (const SocketAddress& alias : parse_socket_address(text, 0)
                                          .map(resolve_aliases)
                                          .value_or(std::vector<SocketAddress>{})) {
      aliases.push_back(alias.to_string());
    }
  }
  return aliases;
}

/// A reverse name proves nothing, because the members of a pool may share one.
void warn_of_reverse_names(const std::vector<ServerIdentity>& servers, DaemonConfig& config) {
  const SteadyTime deadline = std::chrono::steady_clock::now() + kNameCheckTimeout;
  const std::vector<std::size_t> votes = config.get_vote_indexes();
  ServerMask reported_servers;
  for (std::size_t index = 0; index < servers.size(); ++index) {
    const LookupResult& lookup = servers[index].lookup;
    const Addresses aliases = call_until(deadline, [lookup] {
                                return resolve_reverse_names(lookup.addresses);
                              }).value_or(Addresses{});
    for (std::size_t other = 0; other < servers.size(); ++other) {
      const auto alias = std::ranges::find_first_of(aliases, servers[other].lookup.addresses);
      if (votes[other] != votes[index] && !reported_servers[index] && alias != aliases.end() &&
          !lookup.has_address(*alias)) {
        reported_servers.set(index).set(other);
        config.warnings.push_back(
            fmt::format("the reverse name of {} also has {}, the address of {}; give both the same "
                        "group if they are one machine",
                        servers[index].name, *alias, servers[other].name));
      }
    }
  }
}

/// The daemon's user may have other permissions than the caller, so only faults count that no user
/// can avoid.
void warn_of_unwritable_state(DaemonConfig& config) {
  const auto find_error_number = [directory = config.state_directory] {
    std::error_code error;
    std::filesystem::path path = std::filesystem::absolute(directory, error) / ".";
    while (::faccessat(AT_FDCWD, path.c_str(), W_OK, AT_EACCESS) != 0) {
      if (errno != ENOENT || path == path.parent_path()) {
        return errno;
      }
      path = path.parent_path();
    }
    return 0;
  };
  const int error_number =
      call_until(std::chrono::steady_clock::now() + kNameCheckTimeout, find_error_number)
          .value_or(ETIMEDOUT);
  if (error_number != 0 && error_number != EACCES) {
    config.warnings.push_back(fmt::format(
        "state_dir {} is not writable ({}), so the host will have no answers unless "
        "durable_ceiling = false",
        config.state_directory.string(), std::generic_category().message(error_number)));
  }
}

Result<int> check_config(const std::filesystem::path& path, const GlobalOptions& global) {
  CURLEW_ASSIGN_OR_RETURN(DaemonConfig config, load_daemon_config(path));
  const std::vector<ServerIdentity> resolved_servers = resolve_servers(config);
  warn_of_merged_votes(resolved_servers, config);
  warn_of_reverse_names(resolved_servers, config);
  if (config.guards.requires_durable_ceiling) {
    warn_of_unwritable_state(config);
  }
  const std::size_t server_count = config.servers.size();
  const std::size_t vote_count = config.get_vote_count();
  const std::size_t max_liar_count = get_tolerated_liar_count(vote_count);
  const std::size_t liar_count = config.get_liar_count();
  const std::vector<std::size_t> vote_indexes = config.get_vote_indexes();
  std::vector<PathDescription> paths;
  paths.reserve(server_count);
  for (const ServerConfig& server : config.servers) {
    paths.push_back({.name = server.name,
                     .min_delays = server.min_delays,
                     .max_error = server.max_error,
                     .vote_index = vote_indexes[paths.size()]});
  }
  const std::string advice = advise_on_bound(paths, liar_count);
  for (const std::string& warning : config.warnings) {
    fmt::print(stderr, "warning: {}\n", warning);
  }
  if (global.use_json) {
    fmt::print("{}", format_json({{"server_count", server_count},
                                  {"vote_count", vote_count},
                                  {"tolerated_liar_count", liar_count},
                                  {"advice", advice},
                                  {"warnings", config.warnings}}));
    return kExitSuccess;
  }
  const bool has_shared_vote = vote_count < server_count;
  fmt::print(
      "valid: {}{}, tolerates {} ({})\n", format_count(std::ssize(config.servers), "server"),
      has_shared_vote ? " with " + format_count(static_cast<std::int64_t>(vote_count), "vote") : "",
      format_count(static_cast<std::int64_t>(liar_count), "liar"),
      liar_count < max_liar_count
          ? fmt::format("tolerated_liars could be {}", max_liar_count)
          : fmt::format("{} {} would tolerate {}", 2 * liar_count + 3,
                        has_shared_vote ? "votes" : "servers", liar_count + 1));
  if (!advice.empty()) {
    fmt::print("{}\n", advice);
  }
  return kExitSuccess;
}

}  // namespace

void add_check_config_command(Command& program, const GlobalOptions& global) {
  Command command =
      program.add_subcommand("check-config", "Validate a configuration file and its keys");
  auto& path = command.make_options<std::filesystem::path>();
  path = kDefaultConfigPath;
  command.add_option("FILE", path, "Configuration file of curlewd");
  command.set_action([&path, &global] { return check_config(path, global); });
}

}  // namespace curlew
