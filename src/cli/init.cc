// keel init and keel cert issue: a cluster's configuration and certificates. Neither contacts the cluster.
#include "setup/init.h"

#include "cli/cli.h"
#include "net/certificates.h"
#include "setup/files.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

struct InitOptions {
  fs::path file;
  fs::path directory;
  std::string name;
  std::vector<std::string> vms;
  bool as_operator = false;
  bool as_viewer = false;
};

void warn_if_cut_short(const fs::path& folder) {
  const Result<Tls> tls = Tls::load(cluster::tls_files(folder));
  if (!tls) return;
  const auto left =
      std::chrono::ceil<std::chrono::days>(tls->expiry().time - std::chrono::system_clock::now());
  if (left >= kCertificateValidity) return;
  fmt::print(stderr,
             "keel: the authority expires within {} days, and its certificates with it. "
             "Replace it, as the runbook says\n",
             left.count());
}

Result<> init(const Cli& cli, const InitOptions& options) {
  auto spec = cluster::load_cluster_spec(options.file);
  if (!spec) return fail(Errc::invalid, "{}", spec.error().message);
  KEEL_TRY(cluster::write_cluster(*spec, options.directory));
  warn_if_cut_short(options.directory);

  Json servers = Json::array();
  std::string text = "Copy each folder to its machine, and start its `run` there:\n";
  auto list = [&](const std::string& name, const Address& address) {
    std::string folder = options.directory / cluster::kServersFolder / name;
    servers.push_back({{"name", name}, {"address", address.host}, {"folder", folder}});
    text += fmt::format("  {:<16} {}\n", address.host, folder);
  };
  for (const auto& member : spec->lease_members) list(member.name, member.client);
  if (spec->bank) list(cluster::kBankName, *spec->bank);
  for (const auto& host : spec->hosts) list(host.name, host.api);
  std::string profile = options.directory / cluster::kProfileFile;
  cli.print({{"profile", profile}, {"servers", servers}},
            text + fmt::format("Each new host then waits for `keeld init-disk --config FOLDER/keeld.toml`.\n"
                               "The operator's profile: {}\n",
                               profile));
  return {};
}

Result<> issue(const Cli& cli, const InitOptions& options) {
  if (std::ranges::count(std::array{!options.vms.empty(), options.as_operator, options.as_viewer}, true) != 1)
    return fail(Errc::invalid, "give one of --vm, --operator and --viewer");
  const Role role = options.as_operator ? Role::operator_ : options.as_viewer ? Role::viewer : Role::client;
  const Identity identity{options.name, role, options.vms};
  return cluster::issue_profile(options.directory, identity).map([&](const fs::path& profile) {
    warn_if_cut_short(profile.parent_path());
    TlsFiles files = cluster::tls_files(profile.parent_path());
    cli.print(
        {{"profile", profile}, {"ca", files.ca}, {"certificate", files.certificate}, {"key", files.key}},
        profile.string() + "\n");
  });
}

}  // namespace

void add_init_commands(Cli& cli) {
  auto options = std::make_shared<InitOptions>();
  CLI::App* command = cli.command(cli.root(), "init", "Write a cluster's certificates and configuration",
                                  [&cli, options] { return init(cli, *options); });
  command->add_option("file", options->file, "The cluster file")->required();
  command->add_option("--dir", options->directory, "Where to write; an authority already there is kept")
      ->required();

  options->directory = fs::path(kLocalProfile).parent_path();
  CLI::App& cert = cli.group("cert", "Issue and revoke certificates");
  command =
      cli.command(cert, "issue", "Write a certificate and a profile for a client, an operator or a viewer",
                  [&cli, options] { return issue(cli, *options); });
  command->add_option("name", options->name, "Its holder")->required();
  command->add_option("--vm", options->vms, "A VM whose inbox the client may reach, or * for all");
  command->add_flag("--operator", options->as_operator, "Let it administer the cluster");
  command->add_flag("--viewer", options->as_viewer, "Let it read metrics, events and the live page");
  command->add_option("--dir", options->directory, "What `keel init` or `keel dev up` wrote")
      ->capture_default_str();
  add_revoke_commands(cli, cert);
}

}  // namespace keel::cli
