// keel vm export|core
#include <sys/stat.h>

#include <cstring>
#include <fstream>

#include "cli/core_file.h"
#include "cli/export_folder.h"
#include "cli/network.h"
#include "cli/text.h"
#include "cli/wait.h"
#include "protocol/releases/guest_sizes.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string vm;
  std::string folder;
  std::string host;
};

// Writes the patches of an export as they arrive.
class PatchStream {
 public:
  PatchStream(ExportFolder& folder, ImageSizes sizes) : folder_(folder), sizes_(sizes) {}

  Result<> take(std::string_view piece) {
    unread_ += piece;
    std::string_view rest = unread_;
    for (std::string_view next = rest; const std::optional<Patch> patch = take_patch(next); rest = next) {
      if (!valid_changes(rest.substr(0, rest.size() - next.size()), sizes_, Author::daemon)) return damaged();
      const auto page = sound_page(*patch);
      if (!page) return damaged();
      if (Result<> written = folder_.write(patch->header.space, patch->header.page, page->data()); !written)
        return written;
      ++pages_;
    }
    unread_.erase(0, unread_.size() - rest.size());
    return {};
  }

  Result<> finish() const { return unread_.empty() ? Result<>() : damaged(); }
  uint64_t pages() const { return pages_; }

 private:
  static Result<> damaged() { return fail(Errc::corrupt, "the export arrived damaged"); }

  ExportFolder& folder_;
  ImageSizes sizes_;
  std::string unread_;
  uint64_t pages_ = 0;
};

// A host that hears no majority cannot call a VM paused, but it may have all that is left of it.
bool lacks_primary(const Json& vm) {
  const Json& replicas = vm.at("replicas");
  const auto silent = std::count_if(replicas.begin(), replicas.end(), [](const Json& replica) {
    return replica.value("member", false) && replica.at("state") == "unreachable";
  });
  return vm.at("state") == "paused" || vm.at("primary").is_null() ||
         (vm.at("state") == "unknown" && silent > 1);
}

// Nobody knows the last commit until a new primary has adopted a log. A VM that stays paused may never get
// one, and must still be exportable.
Result<Json> await_primary(ApiClient& api, const Json& first) {
  constexpr Duration kPastAFailover = 5s;
  const Time began = std::chrono::steady_clock::now();
  return wait_for_vm(api, first, {}, [&](const Json& vm) -> Pending {
    const Json& state = vm.at("state");
    const bool adopted = vm.at("checkpoint") != 0 && vm.at("committed") == vm.at("checkpoint");
    if (lacks_primary(vm) ? std::chrono::steady_clock::now() - began < kPastAFailover
                          : state == "unknown" || (state == "starting" && !adopted))
      return describe_state(vm);
    return kDone;
  });
}

// Images trail the commits, and an export must have everything that clients were told before it was asked
// for. Without a primary nothing more is applied, and the replica's images are the best that there is.
Result<> await_commits(ApiClient& api, const Json& vm, const HostId& host) {
  if (lacks_primary(vm)) {
    fmt::print(stderr, "keel: {} {}, so the export may lack its last commits\n", word(vm.at("name")),
               vm.at("state") == "paused" ? "is paused" : "has no primary that answers");
    return {};
  }
  Result<Json> report;
  const Result<> waited = wait_for({}, [&]() -> Pending {
    report = api.get_from(host, "/report");
    if (!report) return kDone;  // A host that is down is not waited for.
    const auto behind = [&](const Json& replica) {
      return replica.at("vm_id") == vm.at("id") && replica.at("applied") < vm.at("committed");
    };
    if (std::ranges::none_of(report->at("replicas"), behind)) return kDone;
    return fmt::format("{} has yet to apply checkpoint {}", host, word(vm.at("committed")));
  });
  return report ? waited : pass_on(report);
}

// Only a running VM's primary has shown that it has the lease. Any other may be cut off, and long replaced.
Result<> check_not_replaced(ApiClient& api, const Json& vm) {
  if (vm.at("state") == "running") return {};
  for (const Json& member : vm.at("replicas")) {
    const HostId host{word(member.at("host"))};
    const Result<Json> report = api.call_host(host, "/report", {.timeout = 2s}).and_then(body_json);
    const auto is_later = [&](const Json& replica) {
      return replica.at("vm_id") == vm.at("id") && replica.at("stamp") > vm.at("generation");
    };
    if (!report || std::ranges::none_of(report->at("replicas"), is_later)) continue;
    return fail(Errc::unavailable, "{} has a later history of {} than the host that was asked; try again",
                host, word(vm.at("name")));
  }
  return {};
}

// A paused VM's primary may be the very host that is down.
HostId source_of(ApiClient& api, const Json& vm) {
  HostId best{word(vm.at("primary"))};
  if (!lacks_primary(vm)) return best;
  std::pair<uint64_t, uint64_t> freshest;
  for (const Json& member : vm.at("replicas")) {
    const HostId host{word(member.at("host"))};
    const Json report = api.get_from(host, "/report").value_or(Json{{"replicas", Json::array()}});
    for (const Json& replica : report.at("replicas")) {
      const std::pair<uint64_t, uint64_t> held{replica.at("stamp"), replica.at("applied")};
      if (replica.at("vm_id") == vm.at("id") && !replica.at("copying") && held > freshest)
        std::tie(best, freshest) = std::tie(host, held);
    }
  }
  return best;
}

Result<Manifest> download(ApiClient& api, const Options& options, const Json& vm) {
  const HostId host = options.host.empty() ? source_of(api, vm) : HostId{options.host};
  const Result<network::Rules> rules = rules_in(vm.value("network", Json()));
  if (!rules) return pass_on(rules);
  Manifest manifest{.name = vm.at("name"),
                    .id = vm.at("id"),
                    .host = host.value,
                    .memory_mib = vm.at("memory_mib"),
                    .disk_mib = vm.at("disk_mib"),
                    .key_room_mib = vm.value("key_room_mib", uint64_t{0}),
                    .network = *rules};
  ExportFolder folder(options.folder);
  PatchStream patches(folder, manifest.sizes());
  Result<> written = await_commits(api, vm, host).and_then([&] { return folder.create(manifest.sizes()); });
  if (!written) return pass_on(written);
  Progress progress;
  const auto take = [&](std::string_view piece) {
    written = interrupted() ? fail(Errc::io, "interrupted") : patches.take(piece);
    progress.show(fmt::format("{} MiB from {}", patches.pages() * kPageSize / MiB, host));
    return written.has_value();
  };
  Result<HttpResponse> response = api.call_host(host, "/replicas/" + url_escape(options.vm) + "/export",
                                                {.timeout = 3600s, .on_body = take});
  if (!response && patches.pages() > 0) {
    // It is too late for a status, but a host that still answers has most likely met a bad page.
    const bool answers = written && api.get_from(host, "/report");
    return fail(answers ? Errc::corrupt : Errc::unavailable,
                "the export broke off, and the log of {} may say why: {}", host, response.error().message);
  }
  if (!response) return pass_on(response);
  if (written = written.and_then([&] { return patches.finish(); }); !written) return pass_on(written);
  if (manifest.id != response->headers[kVmIdHeader])
    return fail(Errc::conflict, "{} has another VM of that name", host);
  manifest.generation = std::stoull(response->headers[kGenerationHeader]);
  manifest.checkpoint = std::stoull(response->headers[kCheckpointHeader]);
  if (manifest.checkpoint == 0) return fail(Errc::conflict, "the replica on {} is still empty", host);
  return folder.finish(manifest);
}

Result<Json> describe_for_export(ApiClient& api, const std::string& name) {
  const Result<Json> vm =
      api.get_vm(name).and_then([&](const Json& first) { return await_primary(api, first); });
  if (!vm) return pass_on(vm);
  if (vm->at("memory_mib").is_null()) return fail(Errc::unavailable, "the lease store does not answer");
  return check_not_replaced(api, *vm).map([&] { return *vm; });
}

Result<Manifest> save_once(ApiClient& api, const Options& options) {
  Result<Json> vm = describe_for_export(api, options.vm);
  if (!vm && vm.error().code == Errc::unavailable) {
    api.change_host();
    vm = describe_for_export(api, options.vm);
  }
  if (!vm) return pass_on(vm);
  if (mkdir(options.folder.c_str(), 0700) != 0) {
    return fail(Errc::invalid, "cannot make the folder {}: {}", options.folder, std::strerror(errno));
  }
  Result<Manifest> manifest = download(api, options, *vm);
  // It was made just above, and half an export looks like a whole one.
  if (!manifest) fs::remove_all(options.folder);
  return manifest;
}

// A host that meets a bad page ends the export, and mends its replica.
Result<Manifest> save(ApiClient& api, const Options& options) {
  constexpr int kMostTries = 3;
  Result<Manifest> manifest = save_once(api, options);
  for (int tries = 1; tries < kMostTries && !manifest && manifest.error().code == Errc::corrupt; ++tries) {
    fmt::print(stderr, "keel: {}; trying again\n", manifest.error().message);
    const Result<> mended = wait_for({}, [&]() -> Pending {
      manifest = save_once(api, options);
      if (manifest || manifest.error().code != Errc::busy) return kDone;
      return manifest.error().message;
    });
    if (!mended) break;
  }
  return manifest;
}

Result<> save_core(const Cli& cli, ApiClient& api, const std::string& vm, const std::string& file) {
  const Options options{vm, file + ".export"};
  const Result<Manifest> manifest = save(api, options);
  if (!manifest) return pass_on(manifest);
  std::ifstream memory(ExportFolder(options.folder).image(Space::memory), std::ios::binary);
  // Its layout is for the size that it was loaded with, and the VM may have grown since.
  ExportFolder folder(options.folder);
  const Result<Journal> devices =
      folder.open().and_then([&](const Manifest&) { return folder.read_devices(); });
  fs::remove_all(options.folder);
  if (!devices) return pass_on(devices);
  const ImageSizes sizes = pinned_sizes(devices->state()).value_or(manifest->sizes());
  memory.exceptions(std::ios::failbit);
  const auto read = [&](vm::PageRun run, char* out) {
    memory.seekg(static_cast<std::streamoff>(vm::address_of(run.first)))
        .read(out, static_cast<std::streamsize>(run.bytes()));
  };
  return write_core(read, sizes.memory_pages, file).map([&] {
    cli.print({{"vm", vm}, {"file", file}, {"checkpoint", manifest->checkpoint}},
              fmt::format("Open it with: gdb PROGRAM {}\n", file));
  });
}

Result<> export_vm(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<Manifest> manifest = save(api, options);
  if (!manifest) return pass_on(manifest);
  cli.print(manifest->json(),
            fmt::format("checkpoint {} of {} is in {}\n", manifest->checkpoint, options.vm, options.folder));
  return {};
}

}  // namespace

void add_vm_export_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "export", "Save a VM's committed state, while it runs",
                       [&cli, options](ApiClient& api) { return export_vm(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  command.add_option("FOLDER", options->folder, "A new folder, for `vm import` to read")->required();
  command.add_option("--host", options->host, "The replica to read (default: the primary's)")
      ->type_name("HOST");

  CLI::App& core = *cli.api_command(
      vm, "core", "Save a guest's memory and registers as a core file for gdb",
      [&cli, options](ApiClient& api) { return save_core(cli, api, options->vm, options->folder); });
  core.add_option("VM", options->vm)->required();
  core.add_option("FILE", options->folder, "A new file")->required();
}

}  // namespace keel::cli
