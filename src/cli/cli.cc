#include "cli/cli.h"

#include <atomic>
#include <csignal>

#include "api/errors.h"
#include "api/number.h"

namespace keel::cli {
namespace {

std::atomic<bool> signalled = false;

Exit exit_for(Errc code) {
  switch (code) {
    case Errc::invalid:
      return Exit::usage;
    case Errc::unavailable:
      return Exit::no_quorum;
    case Errc::unknown:
      return Exit::unknown;
    case Errc::corrupt:
    case Errc::io:
      return Exit::failed;
    default:
      return Exit::refused;
  }
}

}  // namespace

Cli::Cli(CLI::App& app) : app_(app) {
  app_.require_subcommand(1);
  app_.fallthrough();
  app_.add_flag("--json", json_, "Print JSON");
  app_.add_option("--profile", profile_, "The cluster to ask (default: $KEEL_PROFILE, or .keel/profile.toml)")
      ->type_name("FILE");
}

CLI::App& Cli::group(const std::string& name, const std::string& summary) {
  for (CLI::App* known : app_.get_subcommands({})) {
    if (known->get_name() == name) return *known;
  }
  return *app_.add_subcommand(name, summary)->require_subcommand(1);
}

CLI::App* Cli::command(CLI::App& parent, const std::string& name, const std::string& summary,
                       std::function<Result<>()> run) {
  return parent.add_subcommand(name, summary)->callback([this, run = std::move(run)] {
    if (const Result<> result = run(); !result) report(result.error());
  });
}

CLI::App* Cli::api_command(CLI::App& parent, const std::string& name, const std::string& summary,
                           std::function<Result<>(ApiClient&)> run) {
  return command(parent, name, summary, [this, run = std::move(run)]() -> Result<> {
    Result<ApiClient> client = load_profile(profile_).and_then(ApiClient::open);
    if (!client) return fail(Errc::invalid, "{}", client.error().message);
    return run(*client);
  });
}

void Cli::print(const Json& data, std::string_view text) const {
  if (json_) {
    fmt::print("{}\n", to_text(data, 2));
  } else {
    fmt::print("{}", text);
  }
  std::fflush(stdout);
}

void Cli::report(const Error& error) {
  fmt::print(stderr, "keel: {}\n", error.message);
  print({{"error", error_code(error.code)}, {"message", error.message}}, "");
  exit_ = signalled ? Exit::interrupted : exit_for(error.code);
}

void read_numbers_strictly(CLI::App& app) {
  const auto decimal = [](std::string& text) -> std::string {
    const Result<uint64_t> number = parse_number(text, "it");
    if (number) text = std::to_string(*number);
    return number ? "" : number.error().message;
  };
  for (CLI::Option* option : app.get_options()) {
    if (option->get_type_name().starts_with("UINT")) option->transform(CLI::Validator(decimal, ""));
  }
  for (CLI::App* command : app.get_subcommands({})) read_numbers_strictly(*command);
}

void add_hosts_option(CLI::App& command, std::vector<std::string>& hosts) {
  command.add_option("--hosts", hosts, "Three hosts, the primary first (default: the cluster chooses)")
      ->delimiter(',')
      ->allow_extra_args(false)
      ->type_name("A,B,C");
}

bool interrupted() {
  [[maybe_unused]] static const bool installed = [] {
    struct sigaction action {};
    action.sa_handler = [](int) { signalled = true; };
    action.sa_flags = SA_RESETHAND | SA_RESTART;
    return sigaction(SIGINT, &action, nullptr) == 0 && sigaction(SIGTERM, &action, nullptr) == 0;
  }();
  return signalled;
}

}  // namespace keel::cli
