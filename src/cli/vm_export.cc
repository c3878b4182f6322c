// keel vm export
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cstring>

#include "base/changes.h"
#include "cli/cli.h"
#include "cli/text.h"
#include "config/files.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

struct Options {
  std::string vm;
  std::string folder;
  std::string host;
};

// Turns the patches of an export, as they arrive, into two flat sparse files.
class ImageWriter {
 public:
  ImageWriter(fs::path folder, ImageSizes sizes) : folder_(std::move(folder)), sizes_(sizes) {}
  ImageWriter(const ImageWriter&) = delete;
  ~ImageWriter() {
    for (const int file : files_) close(file);
  }

  Result<> create() {
    for (const Space space : {Space::memory, Space::disk}) {
      const fs::path file = folder_ / (space == Space::memory ? "memory.img" : "disk.img");
      files_.push_back(open(file.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, 0600));
      if (files_.back() < 0 || ftruncate(files_.back(), offset_of(sizes_.pages(space))) != 0)
        return io_error();
    }
    return {};
  }

  Result<> take(std::string_view piece) {
    unread_ += piece;
    std::string_view rest = unread_;
    for (std::string_view next = rest; const std::optional<Patch> patch = take_patch(next); rest = next) {
      if (!valid_changes(rest.substr(0, rest.size() - next.size()), sizes_, Author::guest)) return damaged();
      std::array<char, kPageSize> page{};
      apply_patch(*patch, page.data());
      if (page_sum(page.data()) != patch->header.sum) return damaged();
      const int file = files_[static_cast<size_t>(patch->header.space)];
      if (pwrite(file, page.data(), kPageSize, offset_of(patch->header.page)) != kPageSize) return io_error();
      ++pages_;
    }
    unread_.erase(0, unread_.size() - rest.size());
    return {};
  }

  Result<> finish() {
    if (!unread_.empty()) return damaged();
    return std::ranges::all_of(files_, [](int file) { return fsync(file) == 0; }) ? Result<>() : io_error();
  }

  uint64_t pages() const { return pages_; }

 private:
  static off_t offset_of(uint32_t page) { return static_cast<off_t>(page * kPageSize); }
  static Result<> damaged() { return fail(Errc::corrupt, "the export arrived damaged"); }
  Result<> io_error() const {
    return fail(Errc::io, "cannot write in {}: {}", folder_.string(), std::strerror(errno));
  }

  fs::path folder_;
  ImageSizes sizes_;
  std::vector<int> files_;  // By Space.
  std::string unread_;
  uint64_t pages_ = 0;
};

Result<Json> download(ApiClient& api, const Options& options, const Json& vm) {
  const auto pages = [&](const char* mib) {
    return static_cast<uint32_t>(vm.at(mib).get<size_t>() * MiB / kPageSize);
  };
  const HostId host{options.host.empty() ? word(vm.at("primary")) : options.host};
  ImageWriter writer(options.folder, {pages("memory_mib"), pages("disk_mib")});
  Result<> written = writer.create();
  if (!written) return pass_on(written);
  Progress progress;
  const auto take = [&](std::string_view piece) {
    written = interrupted() ? fail(Errc::io, "interrupted") : writer.take(piece);
    progress.show(fmt::format("{} MiB from {}", writer.pages() * kPageSize / MiB, host));
    return written.has_value();
  };
  Result<HttpResponse> response = api.call_host(host, "/replicas/" + url_escape(options.vm) + "/export",
                                                {.timeout = 3600s, .on_body = take});
  if (!response) return pass_on(response);
  if (written = written.and_then([&] { return writer.finish(); }); !written) return pass_on(written);
  if (vm.at("id") != response->headers[kVmIdHeader])
    return fail(Errc::conflict, "{} has another VM of that name", host);

  Json manifest{
      {"format", 1}, {"host", host.value}, {"checkpoint", std::stoull(response->headers[kCheckpointHeader])}};
  for (const char* field : {"name", "id", "memory_mib", "disk_mib"}) manifest[field] = vm.at(field);
  return replace_file(fs::path(options.folder) / "vm.json", to_text(manifest, 2) + "\n").map([&] {
    return manifest;
  });
}

Result<> export_vm(const Cli& cli, ApiClient& api, const Options& options) {
  const Result<Json> vm = api.get(vm_target(options.vm));
  if (!vm) return pass_on(vm);
  if (vm->at("memory_mib").is_null()) return fail(Errc::unavailable, "the lease store does not answer");
  if (mkdir(options.folder.c_str(), 0700) != 0) {
    return fail(Errc::invalid, "cannot make the folder {}: {}", options.folder, std::strerror(errno));
  }
  const Result<Json> manifest = download(api, options, *vm);
  if (!manifest) {
    fs::remove_all(options.folder);  // It was made just above, and half an export looks like a whole one.
    return pass_on(manifest);
  }
  cli.print(*manifest, fmt::format("checkpoint {} of {} is in {}\n", word(manifest->at("checkpoint")),
                                   options.vm, options.folder));
  return {};
}

}  // namespace

void add_vm_export_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "export", "Save a VM's committed memory and disk, while it runs",
                       [&cli, options](ApiClient& api) { return export_vm(cli, api, *options); });
  command.add_option("VM", options->vm)->required();
  command.add_option("FOLDER", options->folder, "A new folder, for memory.img, disk.img and vm.json")
      ->required();
  command.add_option("--host", options->host, "The replica to read (default: the primary's)")
      ->type_name("HOST");
}

}  // namespace keel::cli
