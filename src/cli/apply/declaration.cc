#include "cli/apply/declaration.h"

#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/replace.hpp>
#include <ranges>
#include <set>

#include "cli/image/image.h"
#include "cli/network.h"
#include "cli/vm_inputs.h"
#include "client/sha256.h"
#include "config/files.h"
#include "config/toml_reader.h"
#include "host/api/environment.h"
#include "protocol/limits.h"
#include "protocol/program/declarations.h"
#include "protocol/program/image_variables.h"
#include "protocol/program/restart_policy.h"
#include "protocol/records/record.h"
#include "vm/loader.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

constexpr uint64_t kMostInAGroup = 100'000;
constexpr std::string_view kOwnName = "{name}";

uint64_t read_size(const TomlTable& in, std::string_view key, uint64_t fallback, size_t least, size_t most) {
  const Result<uint64_t> mib =
      in.is_text(key) ? parse_mebibytes(in.get<std::string>(key)) : in.get<uint64_t>(key, fallback);
  if (!mib) in.reject(key, mib.error().message);
  if (mib && (*mib < least / MiB || *mib > most / MiB))
    in.reject(key, fmt::format("must be from {} to {} MiB", least / MiB, most / MiB));
  return mib.value_or(0);
}

Json read_texts(const TomlTable& in) {
  Json texts = Json::object();
  for (const std::string& key : in.keys()) texts[key] = in.get<std::string>(key);
  return texts;
}

Json read_secrets(const TomlTable& in) {
  Json secrets = Json::object();
  for (const std::string& name : in.keys()) {
    const Result<std::string> value = read_secret(in.get<fs::path>(name));
    if (!value) in.reject(name, "must name the file that holds it: " + value.error().message);
    secrets[name] = value.value_or("");
  }
  return secrets;
}

std::vector<std::string> read_names(const TomlTable& in) {
  const std::string name = in.name("name");
  if (!in.has("count")) return {name};
  std::vector<std::string> names(in.within<uint64_t>("count", 0, kMostInAGroup));
  for (size_t i = 0; i < names.size(); ++i) names[i] = fmt::format("{}-{}", name, i + 1);
  if (!names.empty() && !limits::valid_name(names.back())) in.reject("name", "is too long to take a number");
  return names;
}

void read_executable(const TomlTable& in, Declaration& declared) {
  const auto file = in.get<fs::path>("program");
  Result<std::string> executable = read_file(file, limits::kProgram);
  if (!executable) return in.reject("program", "cannot be used: " + executable.error().message);
  declared.digest = sha256(*executable);
  declared.spec.program = std::move(*executable);
  declared.spec.program_name = file.filename().string();
}

files::RootOptions read_root_options(const TomlTable& in, bool whole) {
  return {.whole = whole,
          .overwrite = in.get<std::vector<std::string>>("overwrite", {}),
          .overwrites_only_changes = true};
}

// A root may be the folder of the declarations, and a new label there is no reason for a restart.
void read_files(const TomlTable& in, const fs::path& declarations, Declaration& declared) {
  declared.spec.program_name = in.get<std::string>("program");
  if (!declared.spec.program_name.starts_with('/'))
    in.reject("program", "must be a path in the root, such as /app");
  declared.root_options = read_root_options(in, in.get<bool>("whole_root", false));
  const auto tree = read_tree(in.get<fs::path>("root"), {declarations});
  if (!tree) return in.reject("root", "cannot be used: " + tree.error().message);
  declared.root = *tree;
  declared.digest = declared.root->id();
}

// After the other settings, which override the image's.
void read_image(const TomlTable& in, Declaration& declared) {
  if (in.has("root")) in.reject("root", "cannot go with image");
  declared.root_options = read_root_options(in, true);
  const ImageOptions options{in.get<fs::path>("image"), in.find<std::string>("image_name"),
                             in.find<std::string>("program"), in.find<std::string>("user")};
  const auto tree = take_image(options, declared.spec).and_then([&] {
    return files::Tree::from_tar(Bytes(std::exchange(declared.spec.program, {})), limits::kRoot);
  });
  if (!tree) return in.reject("image", "cannot be used: " + tree.error().message);
  declared.root = *tree;
  declared.digest = declared.root->id();
}

std::optional<Duration> read_wait(const TomlTable& in, std::string_view key) {
  return in.has(key) ? std::optional(seconds(in.within<double>(key, 0, 3600))) : std::nullopt;
}

std::optional<std::string> read_safe_to_end(const TomlTable& in) {
  std::optional<std::string> when = in.find<std::string>("safe_to_end");
  if (when && when != declared::kBetweenRequests && when != declared::kOnExit)
    in.reject("safe_to_end",
              fmt::format(R"(must be "{}" or "{}")", declared::kBetweenRequests, declared::kOnExit));
  return when;
}

// Each VM's name takes the place of {name}.
void spell_out_hostnames(const TomlTable& in, const WantedHostnames& patterns, Declaration& declared) {
  for (const std::string& vm : declared.names) {
    WantedHostnames own = patterns;
    for (std::string& hostname : own.hostnames) {
      if (in.has("count") && !boost::contains(hostname, kOwnName))
        return in.reject("expose", "needs {name} in each hostname of a group, since one leads to one VM");
      boost::replace_all(hostname, kOwnName, vm);
    }
    if (const Result<> valid = own.normalise(); !valid)
      return in.reject("expose", "is wrong: " + valid.error().message);
    declared.hostnames[vm] = std::move(own.hostnames);
    declared.exposure = std::move(own.settings);
  }
}

void read_hostnames(const TomlTable& in, Declaration& declared) {
  WantedHostnames wanted{in.is_text("expose") ? std::vector{in.get<std::string>("expose")}
                                              : in.get<std::vector<std::string>>("expose", {})};
  Json& settings = wanted.settings;
  if (const auto lifetime = in.find<uint64_t>("key_lifetime_s")) settings["key_lifetime_s"] = *lifetime;
  if (const auto names = in.find<std::vector<std::string>>("credential_headers"))
    settings["credential_headers"] = *names;
  if (const auto statuses = in.find<std::vector<uint64_t>>("no_effect_statuses"))
    settings["no_effect_statuses"] = *statuses;
  if (const auto file = in.find<fs::path>("client_ca")) {
    const Result<std::string> pem = read_client_ca(*file);
    if (!pem) in.reject("client_ca", "cannot be used: " + pem.error().message);
    settings["client_ca"] = pem.value_or("");
  }
  if (wanted.hostnames.empty()) {
    if (!settings.empty()) in.reject(settings.begin().key(), "needs expose");
  } else if (declared.spec.http_port.value_or(0) == 0) {
    in.reject("expose", "needs http");
  } else {
    spell_out_hostnames(in, wanted, declared);
  }
}

// In the form in which a host shows them, so that the plan can compare the two.
NetworkSpec read_network(const TomlTable& in) {
  const auto listen = in.get<std::vector<std::string>>("listen", {});
  const Result<network::Rules> rules =
      network::parse_rules(listen, in.get<std::vector<std::string>>("connect", {}));
  if (!rules)
    in.reject(network::parse_rules(listen, {}) ? "connect" : "listen", "is wrong: " + rules.error().message);
  NetworkSpec spec = spec_of(rules.value_or(network::Rules{}));
  spec.address = in.find<std::string>("address");
  if (spec.address.value_or("auto") == "auto") return spec;
  if (!network::parse_ipv4(*spec.address)) in.reject("address", R"(must be "auto" or an IPv4 address)");
  if (in.has("count")) in.reject("address", R"(must be "auto" with count)");
  return spec;
}

// As a host would, so that a mistake stops the command before it has changed anything.
Result<> check_settings(const VmSpec& spec) {
  return host::change_environment({}, host::settings_of(spec))
      .and_then([&](const Environment& environment) -> Result<> {
        if (spec.has_root) return {};
        return load_program(spec.program, spec.arguments, spec.memory_mib * MiB / kPageSize, environment)
            .map([](const Bytes&) {});
      });
}

Declaration read_declaration(const TomlTable& in, const fs::path& file) {
  Declaration declared{read_names(in)};
  VmSpec& spec = declared.spec;
  spec.has_root = in.has("root") || in.has("image");
  spec.memory_mib = read_size(in, "memory", kDefaultMemoryMib, kMinMemory, limits::kMemory);
  spec.disk_mib = read_size(in, "disk", spec.has_root ? kRootDiskMib : 0, 0, limits::kDisk);
  spec.concurrency = static_cast<uint32_t>(in.within<uint64_t>("concurrency", 1, limits::kOpenRequests, 0));
  if (in.has("prefer_site")) spec.prefer_site = in.name("prefer_site");
  spec.network = read_network(in);
  spec.arguments = in.get<std::vector<std::string>>("args", {});
  spec.environment = read_texts(in.table("env"));
  spec.secrets = read_secrets(in.table("secrets"));
  spec.labels = read_texts(in.table("labels"));
  if (in.has("workdir")) spec.environment[kWorkdirVariable] = in.get<std::string>("workdir");
  if (in.has("workdir") && !spec.has_root) in.reject("workdir", "needs root or image");
  if (in.has("http") || !in.has("image"))
    spec.http_port = static_cast<uint16_t>(in.within<uint64_t>("http", 0, UINT16_MAX, 0));
  spec.outlets =
      fmt::to_string(fmt::join(in.get<std::vector<std::string>>("outlets", {kDefaultOutlet}), ","));
  spec.restart = in.get<std::string>("restart", std::string(restart_policy::kNever));
  spec.health = in.find<std::string>("health");
  spec.declarations = {in.find<std::string>("kind"), in.find<std::string>("run"),
                       in.find<bool>("reconciles")};
  if (spec.declarations.run && spec.declarations.kind.value_or("").empty())
    spec.declarations.kind = declared::kJob;
  spec.declarations.safe_to_end = read_safe_to_end(in);
  spec.up_after = read_wait(in, "up_after_s");
  declared.grace = read_wait(in, "grace_s");
  spec.start_within = read_wait(in, "start_within_s");
  if (in.has("image")) {
    read_image(in, declared);
  } else {
    spec.has_root ? read_files(in, file, declared) : read_executable(in, declared);
  }
  read_hostnames(in, declared);
  if (!declared.hostnames.empty()) spec.key_room_mib = limits::kDefaultKeyRoom / MiB;
  if (spec.labels.contains(kRolloutLabel))
    in.reject("labels", fmt::format("must not have {}, which a rollout sets", kRolloutLabel));
  if (const Result<> valid = check_labels(spec.labels.get<Labels>()); !valid)
    in.reject("labels", "are wrong: " + valid.error().message);
  if (const Result<> valid = check_settings(spec); !valid)
    in.reject("program", "cannot run as declared: " + valid.error().message);
  return declared;
}

}  // namespace

bool Declaration::is_job() const {
  const bool listens = spec.network.listen && !spec.network.listen->empty();
  return declared::counts_as_job(
      host::change_environment(host::with_listening({}, listens), host::settings_of(spec)).value());
}

bool Declaration::runs_again() const {
  return spec.declarations.kind == declared::kWorker || spec.restart == restart_policy::kAlways;
}

Declarations in_full(Declarations given, const Json& program) {
  // A host of 0.6.0 refuses this parameter, even if it is empty.
  if (!given.safe_to_end && !program.value("safe_to_end", Json()).is_null()) given.safe_to_end = "";
  given.kind = given.kind.value_or("");
  given.reconciles = given.reconciles.value_or(false);
  return given;
}

Result<std::vector<Declaration>> read_declarations(const fs::path& file) {
  const auto read = [&](const TomlTable& in) {
    std::vector<Declaration> all;
    std::set<std::string> names;
    std::set<std::string> hostnames;
    for (const TomlTable& table : in.tables("vm")) {
      for (const std::string& name : all.emplace_back(read_declaration(table, file)).names) {
        if (!names.insert(name).second) table.reject("name", fmt::format("declares {} a second time", name));
      }
      for (const std::string& name : all.back().hostnames | std::views::values | std::views::join) {
        if (!hostnames.insert(name).second) table.reject("expose", fmt::format("has {} a second time", name));
      }
    }
    // With --prune, a file that was cut short would otherwise delete everything.
    if (all.empty()) in.reject("vm", "is missing: begin each VM with [[vm]]");
    return all;
  };
  return read_toml(file, read).map_error([](const Error& error) {
    return Error{Errc::invalid, error.message};
  });
}

}  // namespace keel::cli
