// keel vm import
#include "cli/vm_import.h"

#include "base/hash.h"
#include "cli/network.h"
#include "cli/text.h"
#include "cli/vm_accept.h"
#include "host/api/import_json.h"
#include "protocol/devices/stream.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/version.h"
#include "vm/layout.h"

namespace keel::cli {
namespace {

constexpr size_t kPartBytes = host::kMaxImportPart / 2;

struct Options : ImportRequest {
  std::string folder;
};

class Import {
 public:
  Import(ApiClient& api, const ImportRequest& request, const ExportFolder& folder)
      : api_(api), request_(request), folder_(folder), manifest_(folder.manifest()) {}

  // Everything that can be refused is checked before the VM is created.
  Result<Json> run() {
    return read_state()
        .and_then([this] { return each_page(std::bind_front(&Import::note_page, this)); })
        .and_then([this] { return check_level(); })
        .and_then([this] { return create(); })
        .and_then([this] { return upload().map_error(explain_leftover); })
        .and_then([this] { return await_replicas(); });
  }

 private:
  static Error explain_leftover(Error error) {
    if (error.code == Errc::conflict) return error;  // The same command would meet the same.
    error.message +=
        "\nThe VM cannot run until it is whole. Run the same command to go on, or delete the VM, with "
        "--accept-loss if it has no primary";
    if (error.code == Errc::unavailable) error.code = Errc::unknown;
    return error;
  }

  Result<> read_state() {
    const Result<Bytes> image = folder_.read_journal();
    if (!image) return pass_on(image);
    const Result<VmId> id = host::parse_vm_id(manifest_.id);
    if (!id) return pass_on(id);
    end_ = {.state = *image,
            .original = {.name = manifest_.name, .id = *id, .generation = {manifest_.generation}},
            .drill = request_.drill};
    const Result<DeviceState> state = imported_state(end_);
    if (!state) return pass_on(state);
    if (!HeldCopy::is_held(*state)) return {};  // It is a drill.
    for (const std::string& outlet : state->outlets_in_use()) {
      const HeldCopy copy = HeldCopy::of(*state, outlet);
      auto found = read_outcomes_file(request_.outcomes_file, stream_name(copy.origin.id, outlet),
                                      {copy.next(), copy.next() + copy.open.size() - 1});
      if (!found) return pass_on(found);
      end_.decisions[outlet] = std::move(*found);
    }
    return {};
  }

  // A host of 0.6.0 would not say what is wrong.
  Result<> check_level() {
    const Result<Journal> journal = Journal::load(end_.state);
    if (!journal) return pass_on(journal);
    if (!needs_ninth_level(journal->state())) return {};
    const Result<Json> status = api_.get("/v1/status");
    if (!status) return pass_on(status);
    const Json& level = status->at("versions").at("level");
    if (level.is_null()) return fail(Errc::unavailable, "the cluster's level is not known at present");
    if (level >= kNinthLevel) return {};
    return fail(Errc::conflict, reason::kOlderHost,
                "the export needs level {}: upgrade every host, and run `keel host raise-level` first",
                kNinthLevel);
  }

  Result<> each_page(const std::function<Result<>(Space, uint32_t, const char*)>& visit) {
    const auto on_shelf = [&](uint32_t page, const char* bytes) {
      return page < ImageSizes::kStatePages ? Result<>() : visit(Space::state, page, bytes);
    };
    return folder_.read(Space::memory, std::bind_front(visit, Space::memory))
        .and_then([&] { return folder_.read(Space::disk, std::bind_front(visit, Space::disk)); })
        .and_then([&] { return folder_.read(Space::state, on_shelf); });
  }

  Result<> note_page(Space, uint32_t page, const char* bytes) {
    shares_.push_back(digest_share(page, bytes));
    if (shares_.size() % (MiB / kPageSize) == 0)
      progress_.show(fmt::format("checking: {} MiB", shares_.size() * kPageSize / MiB));
    return {};
  }

  Result<> create() {
    return create_for_import(api_, request_, manifest_).map([this](Json record) {
      record_ = std::move(record);
    });
  }

  Result<> upload() {
    std::string part;
    size_t pages_sent = 0;
    const auto flush = [&] {
      progress_.show(fmt::format(
          "{} {} MiB", Progress::bar(static_cast<double>(pages_sent) / static_cast<double>(shares_.size())),
          pages_sent * kPageSize / MiB));
      return send("PUT", fmt::format("/{}", ++end_.parts), std::exchange(part, {}));
    };
    return each_page([&](Space space, uint32_t page, const char* bytes) -> Result<> {
             // A part is never sent twice, so the image's own digest would come too late.
             if (pages_sent == shares_.size() || shares_[pages_sent] != digest_share(page, bytes))
               return fail(Errc::invalid, "{} is damaged: it changed after it was checked",
                           folder_.image(space).string());
             std::array<char, kMaxPatchSize> patch;
             part.append(patch.data(), write_page_patch(patch.data(), space, page, bytes));
             ++pages_sent;
             return part.size() < kPartBytes ? Result<>() : flush();
           })
        .and_then([&] { return part.empty() ? Result<>() : flush(); })
        .and_then([&] { return send("POST", "", host::write_import_end(end_)); });
  }

  // Repeats the call through failovers, and while the replicas are behind.
  Result<> send(const char* method, const std::string& suffix, std::string body) {
    const HttpCall call{
        .method = method,
        .target = fmt::format("{}/import{}?id={}", vm_target(request_.vm), suffix, word(record_.at("id"))),
        .body = std::move(body),
        .content_type = suffix.empty() ? "application/json" : "application/octet-stream",
        .timeout = 30s};
    return wait_for(request_.wait, [&]() -> Pending {
      const Result<HttpResponse> response = api_.call(call);
      if (response) return kDone;
      return response.error().code == Errc::busy ? Pending(response.error().message) : pass_on(response);
    });
  }

  Result<Json> await_replicas() {
    return wait_for_vm(api_, record_, request_.wait, [](const Json& vm) -> Pending {
      return vm.at("protected") ? Pending(kDone) : "waiting for three current replicas";
    });
  }

  ApiClient& api_;
  const ImportRequest& request_;
  const ExportFolder& folder_;
  const Manifest& manifest_;
  ImportEnd end_;
  std::vector<uint64_t> shares_;  // Of each page, as it was when its image passed its digest.
  Json record_;
  Progress progress_;
};

Result<> import_vm(const Cli& cli, ApiClient& api, Options options) {
  ExportFolder folder(options.folder);
  const Manifest& from = folder.manifest();
  const Result<Json> vm = folder.open().and_then([&](const Manifest&) {
    // The same export is the same request, so running the command again resumes it.
    options.id = hash64(to_text(from.json()));
    return import_folder(api, options, folder);
  });
  if (!vm) return pass_on(vm);
  std::string text = fmt::format("{} is imported from checkpoint {} of {}, with the new stream {}.\n",
                                 options.vm, from.checkpoint, from.name, word(vm->at("id")));
  if (from.network.address != 0)
    text += fmt::format(
        "It has no address. Once {} is deleted, `keel vm set {} --address {}` gives it that one's.\n",
        from.name, options.vm, network::to_text(from.network.address));
  text += fmt::format(
      "It has no labels, by which backups may choose VMs, unless it replaces {} in this cluster.\n",
      from.name);
  if (!cli.json()) {
    const Result<Json> report = review_copy(api, options.vm);
    text += report ? describe_review(*report) : report.error().message + "\n";
  }
  cli.print(*vm, text);
  return {};
}

}  // namespace

Result<Json> create_for_import(ApiClient& api, const ImportRequest& request, const Manifest& manifest) {
  std::string target =
      fmt::format("{}/import?memory_mib={}&disk_mib={}&generation={}&request={}", vm_target(request.vm),
                  manifest.memory_mib, manifest.disk_mib, manifest.generation, to_hex(request.id));
  if (manifest.key_room_mib != 0) target += fmt::format("&key_room_mib={}", manifest.key_room_mib);
  if (!request.drill) target += spec_of(manifest.network).parameters();
  if (!request.hosts.empty()) target += "&hosts=" + url_escape(fmt::to_string(fmt::join(request.hosts, ",")));
  return api.call({.method = "PUT", .target = target, .timeout = 60s}).and_then(body_json);
}

Result<Json> import_folder(ApiClient& api, const ImportRequest& request, const ExportFolder& folder) {
  return Import(api, request, folder).run();
}

void add_vm_import_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "import", "Make a new, stopped VM from an export",
                       [&cli, options](ApiClient& api) { return import_vm(cli, api, *options); });
  command.add_option("VM", options->vm, "The new VM's name")->required();
  command.add_option("FOLDER", options->folder, "What `vm export` wrote")->required();
  add_outcomes_option(command, options->outcomes_file);
  command.add_flag("--send-undecided")->description("No effect: see `vm accept --resend-open`");
  add_hosts_option(command, options->hosts);
  options->wait.add_to(command);
}

}  // namespace keel::cli
