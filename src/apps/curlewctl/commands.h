#pragma once

#include <filesystem>

#include "cli/command.h"

namespace curlew {

inline constexpr const char* kDefaultConfigPath = "/etc/curlew/curlewd.toml";

/// Options that are accepted before or after any subcommand. They are set when an action runs.
struct GlobalOptions {
  std::filesystem::path runtime_directory;
  bool use_json = false;
};

// Each function adds one subcommand to `program` and is defined in <name>_command.cpp.
void add_status_commands(Command& program, const GlobalOptions& global);  // now, status, sources
void add_wait_sync_command(Command& program, const GlobalOptions& global);
void add_check_config_command(Command& program, const GlobalOptions& global);
void add_nic_commands(Command& program, const GlobalOptions& global);  // enable-nic, check-nic
void add_survey_command(Command& program, const GlobalOptions& global);
void add_accept_jump_command(Command& program, const GlobalOptions& global);
void add_metrics_command(Command& program, const GlobalOptions& global);
void add_fleet_command(Command& program, const GlobalOptions& global);
void add_audit_command(Command& program, const GlobalOptions& global);
void add_publish_command(Command& program, const GlobalOptions& global);
void add_stream_command(Command& program);
void add_follow_command(Command& program, const GlobalOptions& global);
void add_list_merged_command(Command& program, const GlobalOptions& global);
void add_replay_command(Command& program);
void add_restamp_command(Command& program);
void add_merge_command(Command& program, const GlobalOptions& global);

}  // namespace curlew
