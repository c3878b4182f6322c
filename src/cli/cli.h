// What every command of `keel` shares. Each group of commands is one file with an `add_..._commands`.
#pragma once

#include <CLI/CLI.hpp>
#include <functional>

#include "client/client.h"

namespace keel::cli {

// docs/operations/cli.md lists these.
enum class Exit : int {
  ok = 0,
  failed = 1,        // Also a check that did not hold.
  usage = 2,         // The command line or a file is wrong.
  refused = 3,       // Understood, and not done.
  no_quorum = 4,     // Nothing was done; it may work later.
  unknown = 5,       // It may have taken effect, or may yet.
  interrupted = 130  // Ctrl-C stopped the waiting, not the operation.
};

// Data goes to stdout, and everything else to stderr.
class Cli {
 public:
  explicit Cli(CLI::App& app);

  // Adds a command under `parent`. Options may be added to the result; `run` is called once they are
  // parsed, so it shares them through a shared_ptr. Its Error is printed, and decides the exit code.
  CLI::App* command(CLI::App& parent, const std::string& name, const std::string& summary,
                    std::function<Result<>()> run);
  // The same for a command that asks the cluster which the profile names.
  CLI::App* api_command(CLI::App& parent, const std::string& name, const std::string& summary,
                        std::function<Result<>(ApiClient&)> run);
  // Adds a noun, such as `vm`, to hold commands.
  CLI::App& group(const std::string& name, const std::string& summary);
  Result<ApiClient> connect() const;  // To that cluster.
  CLI::App& root() { return app_; }

  bool json() const { return json_; }  // --json
  const std::string& profile_option() const { return profile_; }
  // Prints `data` under --json, and otherwise `text` as it is.
  void print(const Json& data, std::string_view text) const;
  // For a command that has printed its findings and must not exit with 0.
  void set_exit(Exit exit) { exit_ = exit; }
  Exit exit() const { return exit_; }
  // A selector has chosen the command's VM, so nobody may have looked at that one.
  bool is_bulk() const { return is_bulk_; }
  void set_bulk() { is_bulk_ = true; }

 private:
  void report(const Error& error);

  CLI::App& app_;
  bool json_ = false;
  bool is_bulk_ = false;
  std::string profile_;
  Exit exit_ = Exit::ok;
};

// Makes every unsigned option of `app` and its commands plain decimal. CLI11 alone reads "010" as 8, wraps
// "-1" around, and saturates what is too large.
void read_numbers_strictly(CLI::App& app);

// --hosts, for a command that creates a VM.
void add_hosts_option(CLI::App& command, std::vector<std::string>& hosts);

CLI::Option* add_concurrency_option(CLI::App& command, uint32_t& concurrency);

// Each text is KEY=VALUE. Gives a JSON object, or `complaint`.
Result<Json> parse_pairs(const std::vector<std::string>& texts, std::string_view complaint);

// The hosts that have replicas under this name which no record explains, as far as can be learnt.
std::vector<std::string> unexplained_hosts(ApiClient& api, const std::string& vm);

// From the first call on, SIGINT and SIGTERM only make this true; a second signal ends the process.
bool interrupted();

void add_init_commands(Cli& cli);
void add_run_command(Cli& cli);
void add_status_commands(Cli& cli);
void add_vm_lifecycle_commands(Cli& cli, CLI::App& vm);
void add_vm_show_commands(Cli& cli, CLI::App& vm);
void add_vm_inbox_commands(Cli& cli, CLI::App& vm);
void add_declaration_options(CLI::App& command, Declarations& declarations);
void add_vm_swaps_command(Cli& cli, CLI::App& vm);
void add_vm_calls_command(Cli& cli, CLI::App& vm);
void add_vm_move_command(Cli& cli, CLI::App& vm);
void add_vm_label_command(Cli& cli, CLI::App& vm);
void add_vm_set_command(Cli& cli, CLI::App& vm);
void add_vm_export_command(Cli& cli, CLI::App& vm);
void add_vm_import_command(Cli& cli, CLI::App& vm);
void add_vm_accept_command(Cli& cli, CLI::App& vm);
void add_recovery_commands(Cli& cli, CLI::App& vm);
void add_events_command(Cli& cli);
void add_apply_command(Cli& cli);
void add_top_command(Cli& cli);
void add_trace_command(Cli& cli);
void add_audit_command(Cli& cli);
void add_revoke_commands(Cli& cli, CLI::App& cert);
void add_doctor_command(Cli& cli);
void add_host_commands(Cli& cli);
void add_replica_commands(Cli& cli);

}  // namespace keel::cli
