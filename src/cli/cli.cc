#include "cli/cli.h"

#include <atomic>
#include <csignal>

#include "cli/each_vm.h"
#include "client/errors.h"
#include "client/number.h"

namespace keel::cli {
namespace {

std::atomic<bool> signalled = false;

Exit exit_for(Errc code) {
  switch (code) {
    case Errc::invalid:
      return Exit::usage;
    case Errc::unavailable:
      return Exit::no_quorum;
    case Errc::not_found:
    case Errc::conflict:
    case Errc::too_large:
    case Errc::busy:
    case Errc::forbidden:
    case Errc::fenced:
    case Errc::id_required:
      return Exit::refused;
    case Errc::corrupt:
    case Errc::io:
      return Exit::failed;
    default:
      return Exit::unknown;
  }
}

}  // namespace

Cli::Cli(CLI::App& app) : app_(app) {
  app_.require_subcommand(1);
  app_.fallthrough();
  app_.add_flag("--json", json_, "Print JSON");
  app_.add_option("--profile", profile_, "The cluster to ask (default: $KEEL_PROFILE, or .keel/profile.toml)")
      // A script's unset variable must not choose another cluster.
      ->check([](const std::string& file) { return file.empty() ? "the file's name is empty" : ""; })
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
  CLI::App* command = parent.add_subcommand(name, summary);
  return command->callback([this, command, run = std::move(run)] {
    const Result<Exit> exit = for_each_vm(*this, *command, [&] {
      if (const Result<> result = run(); !result) report(result.error());
      return exit_;
    });
    exit ? set_exit(*exit) : report(exit.error());
  });
}

CLI::App* Cli::api_command(CLI::App& parent, const std::string& name, const std::string& summary,
                           std::function<Result<>(ApiClient&)> run) {
  return command(parent, name, summary, [this, run = std::move(run)] {
    return connect().and_then([&](ApiClient client) { return run(client); });
  });
}

Result<ApiClient> Cli::connect() const {
  return load_profile(profile_).and_then(ApiClient::open).map_error([](const Error& error) {
    return Error{Errc::invalid, error.message};
  });
}

void Cli::print(const Json& data, std::string_view text) const {
  const std::string out = json_ ? to_text(data, 2) + "\n" : std::string(text);
  std::fwrite(out.data(), 1, out.size(), stdout);  // A failure stays for `output_is_lost`.
  std::fflush(stdout);
}

void Cli::report(const Error& error) {
  fmt::print(stderr, "keel: {}\n", error.message);
  print(error_json(error), "");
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

Result<Json> parse_pairs(const std::vector<std::string>& texts, std::string_view complaint) {
  Json pairs = Json::object();
  for (const std::string& text : texts) {
    const size_t equals = text.find('=');
    if (equals == std::string::npos) return fail(Errc::invalid, "{}", complaint);
    pairs[text.substr(0, equals)] = text.substr(equals + 1);
  }
  return pairs;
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
