// keel backup restore
#include "backup/revocation_copies.h"
#include "base/hash.h"
#include "cli/backup/bulk.h"
#include "cli/backup/commands.h"
#include "cli/revoke.h"
#include "cli/selector.h"
#include "cli/text.h"
#include "cli/vm_accept.h"
#include "cli/vm_expose.h"
#include "cli/vm_import.h"
#include "net/certificates.h"
#include "protocol/limits.h"
#include "protocol/wire/reasons.h"
#include "storage/try.h"

namespace keel::cli {
namespace {

constexpr const char* kDrillSuffix = "-drill";
constexpr const char* kDrillLabel = "drill-of";

struct Options {
  ArchiveOptions archive;
  std::string suffix;
  bool drill = false;
  bool replace = false;
  bool withdrawn = false;
  bool start = false;
  bool accept_repeats = false;
  WaitOptions wait{.timeout_s = 300};

  std::string copy_of(const std::string& vm) const {
    return vm + (drill && suffix.empty() ? kDrillSuffix : suffix);
  }
};

// Of one VM. Each step is safe to repeat, so the same command goes on from where it was broken off.
class Restore {
 public:
  Restore(Archive& archive, ApiClient api, const Options& options, Backup& backup)
      : archive_(archive),
        api_(std::move(api)),
        options_(options),
        backup_(backup),
        request_{.vm = options.copy_of(backup.vm.name),
                 .id = hash64(backup.instant->hash, options.drill ? 1 : 0),
                 .drill = options.drill,
                 .wait = options.wait} {}

  Result<BackupLine> run(bool name_is_taken) {
    if (!limits::valid_name(request_.vm))
      return fail(Errc::invalid, "{} is not {}", request_.vm, limits::kNameRule);
    Result<Stage> stage = name_is_taken ? stage_of_copy() : Stage::unfinished;
    if (stage == Stage::unfinished) {
      KEEL_TRY(import());
      stage = name_is_taken ? stage_of_copy() : Stage::imported;  // In a takeover it only seemed unfinished.
    }
    KEEL_TRY(stage);
    if (*stage == Stage::stopped_again) {
      return fail(Errc::conflict,
                  "there is already a VM called {}, which an earlier restore made and which has run "
                  "since. Delete it first, or add --suffix",
                  request_.vm);
    }
    line_ = {{{"copy", request_.vm},
              {"instant", instant_json(*backup_.instant)},
              {"held", false},
              {"has_run", *stage == Stage::started}},
             fmt::format("restored as of {}", ms_text(backup_.instant->time_ms))};
    if (request_.vm != backup_.vm.name) line_.text += " to " + request_.vm;
    if (*stage == Stage::started) {
      line_.text =
          fmt::format("left as it is: an earlier command had it {}, and it has run since", line_.text);
      return line_;
    }
    if (const Result<> done = options_.drill ? start_drill() : take_originals_place(); !done)
      return reword(done.error(), "{}, but {}. The same command goes on from there", line_.text,
                    done.error().message);
    return line_;
  }

  // Only for a name that is taken. It fails if any other VM has that.
  Result<Json> find_copy() { return create_for_import(api_, request_, manifest_of(backup_)); }

 private:
  // Starting is the last step. What happens after it is the operator's doing, and a repeat must not undo
  // that.
  enum class Stage : uint8_t { unfinished, imported, started, stopped_again };

  Result<Stage> stage_of_copy() {
    const Result<Json> record = find_copy();
    KEEL_TRY(record);
    const auto has_spoken = [](const Json& vm) -> Pending {
      const bool is_known = !vm.value("unstarted", Json()).is_null();
      return is_known || (vm.at("state") != "paused" && vm.at("state") != "unknown") ? Pending(kDone)
                                                                                     : describe_state(vm);
    };
    return wait_for_vm(api_, *record, options_.wait, has_spoken).map([this](const Json& vm) {
      if (vm.value("unstarted", Json()) == false)
        return vm.at("state") == "stopped" ? Stage::stopped_again : Stage::started;
      // A drill counts as unstarted for good, since that is what keeps its output in.
      if (options_.drill && vm.at("state") == "running") return Stage::started;
      const bool is_whole = std::set<Json>{"stopped", "running", "halted", "exited"}.contains(vm.at("state"));
      return is_whole ? Stage::imported : Stage::unfinished;
    });
  }

  Result<Json> import() {
    return archive_.assemble(backup_, options_.archive.scratch, ExportFolder::Files::unnamed)
        .and_then([this](const ExportFolder& folder) { return import_folder(api_, request_, folder); });
  }

  Result<> post(const std::string& route) {
    return api_.json("POST", vm_target(request_.vm) + route).map([](const Json&) {});
  }

  Result<> label(const Json& labels) {
    return labels.empty() ? Result<>() : post("/labels?labels=" + url_escape(to_text(labels)));
  }

  // With its original's labels, a drill would be among the VMs of every rollout and selector.
  Result<> start_drill() {
    KEEL_TRY(label({{kDrillLabel, backup_.vm.name}}));
    return start();
  }

  Result<> take_originals_place() {
    const backup::Description& original = *backup_.description;
    KEEL_TRY(label(original.labels));
    if (!original.prefer_site.empty()) {
      const Result<Json> preferred = api_.prefer_site(request_.vm, original.prefer_site);
      if (!preferred && !preferred.error().is(reason::kNoSuchSite)) return pass_on(preferred);
    }
    KEEL_TRY(take_hostnames());
    KEEL_TRY(take_address(original.network.address));
    // A fence cannot be undone, so it comes after all that can be refused.
    return review().and_then([this] { return start(); });
  }

  // Going back in time must not let in callers who have been shut out since. So the newest backup's
  // authority for them counts. This cluster's record may be far older, and counts only if the backups have
  // none.
  Result<> take_hostnames() {
    const backup::Hostnames& hostnames = backup_.description->hostnames;
    if (hostnames.empty()) return {};
    const Result<backup::Hostnames> latest = latest_hostnames();
    KEEL_TRY(latest);
    for (const auto& [hostname, stored] : hostnames) {
      Json settings = gateway::from_stored(stored);
      if (latest->contains(hostname)) keep_guards(gateway::from_stored(latest->at(hostname)), settings);
      for (const std::string& vm : std::set{backup_.vm.name, request_.vm}) {
        // With no settings, a check gives those that the hostname has had under that VM's name.
        const Result<Json> had = expose(api_, vm, {{hostname}, Json::object()}, true, Exposing::only_check);
        if (!had && had.error().code != Errc::conflict) return pass_on(had);
        if (!had) continue;
        Json own = had->at(0).at("settings");
        if (const std::string authority = settings.value("client_ca", ""); !authority.empty()) {
          if (!is_blank(own.at("client_ca")) && own.at("client_ca") != authority)
            line_.text += fmt::format(", with the backup's --client-ca for {}, where it had another",
                                      printable(hostname));
          own.erase("client_ca");
        }
        keep_guards(own, settings);
      }
      KEEL_TRY(
          expose(api_, request_.vm, {{hostname}, settings}, options_.accept_repeats, Exposing::for_real));
    }
    return {};
  }

  // None if the newest object cannot be read, which may be why an earlier instant was chosen.
  Result<backup::Hostnames> latest_hostnames() {
    backup::Hostnames latest;
    if (backup_.newest->hash == backup_.instant->hash) return latest;
    const Result<> read =
        archive_.read_each(backup_.vm, std::span(&*backup_.newest, 1), [&](const backup::Contents& contents) {
          latest = contents.description.hostnames;
          return Result<>();
        });
    if (!read && read.error().code != Errc::corrupt && !read.error().is(reason::kWrongKey))
      return pass_on(read);
    return latest;
  }

  static void keep_guards(const Json& later, Json& settings) {
    if (const std::string authority = later.value("client_ca", ""); !authority.empty())
      settings["client_ca"] = authority;
    auto headers = settings.value("credential_headers", std::set<std::string>());
    headers.merge(later.value("credential_headers", std::set<std::string>()));
    settings["credential_headers"] = headers;
  }

  // The copy goes without it while its original has it, or in a cluster with another prefix.
  Result<> take_address(network::Ipv4 address) {
    if (address == 0) return {};
    const Result<Json> given = api_.set_network(request_.vm, {.address = network::to_text(address)});
    if (!given && given.error().code != Errc::conflict && given.error().code != Errc::invalid)
      return pass_on(given);
    line_.fields["address"] = given ? Json(network::to_text(address)) : Json();
    if (!given) line_.text += fmt::format(", with no address ({})", printable(given.error().message));
    return {};
  }

  Result<> review() {
    const Result<Json> report = review_copy(
        api_, request_.vm,
        fmt::format("?replace={}{}", options_.replace, options_.withdrawn ? "&withdrawn=true" : ""));
    KEEL_TRY(report);
    line_.fields.update({{"held", report->at("held")}, {"review", *report}});
    line_.text +=
        report->at("held") ? "; HELD, as it could repeat " + what_could_repeat(*report) : "; it may run";
    return {};
  }

  Result<> start() { return options_.start && backup_.description->runs ? post("/start") : Result<>(); }

  static std::string what_could_repeat(const Json& report) {
    std::vector<std::string> parts;
    for (const Json& risk : report.at("risks")) {
      if (!risk.at("swaps").is_null()) parts.push_back("swaps " + word(risk.at("swaps")));
    }
    if (report.value("calls", false)) parts.emplace_back("calls");
    const size_t taken = report.value("taken_requests", Json::array()).size();
    return fmt::to_string(fmt::join(parts, " and ")) +
           (taken == 0 ? "" : fmt::format(", and will go on with {} taken requests", taken));
  }

  Archive& archive_;
  ApiClient api_;
  const Options& options_;
  Backup& backup_;
  const ImportRequest request_;
  BackupLine line_;
};

// The copies that an earlier try made may be in the store by now, and are not to be restored themselves.
Result<std::vector<Backup>> choose(Archive& archive, const std::function<ApiClient()>& connect,
                                   const Options& options, const Json& present) {
  const bool renames = !options.copy_of("").empty();
  std::set<backup::VmFolder> own;
  for (const Json& vm : present) own.insert({vm.at("name"), {from_hex(vm.at("id"))}});
  if (!renames) return archive.choose_current(own);
  Result<std::vector<Backup>> backups = archive.choose_current();
  KEEL_TRY(backups);
  std::map<std::string, Backup*> originals;  // By their copies' names.
  for (Backup& backup : *backups) originals[options.copy_of(backup.vm.name)] = &backup;
  std::set<backup::VmFolder> copies;
  for (Backup& backup : *backups) {
    if (!own.contains(backup.vm) || !originals.contains(backup.vm.name)) continue;
    Backup& original = *originals.at(backup.vm.name);
    if (!original.error && Restore(archive, connect(), options, original).find_copy()) {
      copies.insert(backup.vm);
      continue;
    }
    backup.error =
        fail(Errc::conflict, reason::kAmbiguous,
             "it has the name that a copy of {} would get, and may be an earlier one. Restore it by its "
             "own name, or give another --suffix",
             original.vm.name)
            .value();
  }
  std::erase_if(*backups, [&](const Backup& backup) { return copies.contains(backup.vm); });
  return backups;
}

Result<> restore(Cli& cli, ApiClient& api, const Options& options) {
  const Result<Profile> profile = load_profile(cli.profile_option());
  KEEL_TRY(profile);
  const auto archive = Archive::open(options.archive);
  KEEL_TRY(archive);
  const Result<Json> listing = select_vms(api, "");
  KEEL_TRY(listing);
  std::set<std::string> taken;
  for (const Json& vm : listing->at("vms")) taken.insert(word(vm.at("name")));
  const auto connect = [&] { return ApiClient(*profile, api.tls()); };
  Result<std::vector<Backup>> backups = choose(**archive, connect, options, listing->at("vms"));
  KEEL_TRY(backups);
  // All of them, whatever the instant, and before any VM can take a request.
  if (!options.drill) {
    KEEL_TRY(read_fingerprints(profile->tls.ca)
                 .and_then([&](const auto& authorities) {
                   return backup::read_revocations((*archive)->store(), authorities);
                 })
                 .and_then([&](const std::string& lines) { return restore_revocations(cli, api, lines); }));
  }

  std::atomic<size_t> held = 0;
  for_each_backup(cli, **archive, *backups, "restoring", [&](Backup& backup) {
    Result<BackupLine> line =
        Restore(**archive, connect(), options, backup).run(taken.contains(options.copy_of(backup.vm.name)));
    if (line && line->fields.at("held")) ++held;
    return line;
  });
  if (held == 0) return {};
  fmt::print(stderr, "keel: {} of {} VMs are held. `keel vm accept VM` shows what one could repeat{}\n",
             held.load(), backups->size(),
             options.replace ? "" : ", and --replace would fence their originals");
  if (cli.exit() == Exit::ok) cli.set_exit(Exit::refused);
  return {};
}

}  // namespace

void add_backup_restore_command(Cli& cli, CLI::App& group) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(group, "restore", "Make new VMs from backups, as `vm import` does",
                       [&cli, options](ApiClient& api) { return restore(cli, api, *options); });
  options->archive.add_to(command);
  options->archive.add_at(command);
  options->archive.add_scratch(command);
  command.add_option("--suffix", options->suffix, "Added to each VM's name (default: none, or -drill)");
  CLI::Option* replace =
      command.add_flag("--replace", options->replace, "Fence each original for good, once its copy is whole");
  add_withdrawn_flag(command, options->withdrawn)->needs(replace);
  command.add_flag("--drill", options->drill, "Give the copies no outlets, hostnames or backups, for good")
      ->excludes(replace);
  command.add_flag("--start", options->start,
                   "Start those that were running. A held one runs once it is accepted");
  add_accept_repeats_flag(command, options->accept_repeats);
}

}  // namespace keel::cli
