// keel vm cp
#include "cli/vm_cp.h"

#include <sys/stat.h>

#include <random>

#include "cli/text.h"
#include "config/files.h"
#include "files/local_copy.h"
#include "files/root.h"
#include "protocol/limits.h"

namespace keel::cli {
namespace {

namespace fs = std::filesystem;

constexpr Duration kTimeout = 300s;
constexpr std::string_view kStream = "-";

struct Options {
  std::string from;
  std::string to;
  std::string request;
  bool old_copies_settled = false;
};

struct VmPath {
  std::string vm;
  std::string path;

  std::string target(std::string_view route) const {
    return fmt::format("{}/{}?path={}", vm_target(vm), route, url_escape(path));
  }
};

std::optional<VmPath> in_vm(const std::string& text) {
  const size_t colon = text.find(':');
  if (colon == std::string::npos || !limits::valid_name(text.substr(0, colon))) return std::nullopt;
  const std::string path = text.substr(colon + 1);
  return VmPath{text.substr(0, colon), path.starts_with('/') ? path : "/" + path};
}

void print_summary(const Cli& cli, const Json& summary, const std::string& to) {
  cli.print(summary, fmt::format("copied {} file{} ({} bytes) to {}\n", word(summary.at("files")),
                                 summary.at("files") == 1 ? "" : "s", word(summary.at("bytes")), to));
}

Result<HttpCall> call_to_copy(const std::string& from, const VmPath& to) {
  const auto call_with = [](const std::string& target) {
    return [target](std::string body) {
      return HttpCall{"PUT", target, std::move(body), "application/octet-stream", {}, kTimeout};
    };
  };
  if (from == kStream) return read_file("/dev/stdin", limits::kCopyBytes).map(call_with(to.target("file")));
  struct stat status {};
  if (::stat(from.c_str(), &status) != 0)
    return fail(Errc::invalid, "cannot read {}: {}", from, std::generic_category().message(errno));
  const std::string name = "&name=" + url_escape(files::name_to_copy(from));
  if (S_ISDIR(status.st_mode))
    return files::pack_folder(from, files::kLargestCopyArchive, {}, files::Times::in_seconds)
        .map(call_with(to.target("archive") + name));
  return read_file(from, limits::kCopyBytes)
      .map(call_with(fmt::format("{}{}&mode={:o}&modified={}", to.target("file"), name,
                                 status.st_mode & ACCESSPERMS, std::max<time_t>(status.st_mtime, 0))));
}

Result<> copy_in(const Cli& cli, ApiClient& api, const Options& options, const VmPath& to) {
  Result<HttpCall> call = call_to_copy(options.from, to);
  if (!call) return pass_on(call);
  std::random_device random;
  const std::string request = options.request.empty()
                                  ? fmt::format("{}{:08x}{:08x}", files::kDrawnRequest, random(), random())
                                  : options.request;
  call->target += "&request=" + url_escape(request);
  if (options.old_copies_settled) call->target += "&old_copies_settled=true";
  const Result<Json> summary = api.call(*call).and_then(body_json);
  if (!summary && summary.error().code == Errc::unknown) {
    return reword(summary.error(),
                  "{}. With `--request {}`, the same command copies it only if this one has not",
                  summary.error().message, request);
  }
  return summary.map([&](const Json& made) { print_summary(cli, made, options.to); });
}

// As `cp` has it.
Result<fs::path> local_target(const std::string& to, const std::string& name, bool is_folder) {
  std::error_code error;
  if (fs::is_directory(to, error)) return fs::canonical(to, error).concat(name.empty() ? "" : "/" + name);
  if (to.ends_with('/') && !is_folder) return fail(Errc::invalid, "{} is not a folder", to);
  const fs::path path = to.substr(0, to.find_last_not_of('/') + 1);
  if (!fs::exists(path, error)) return path;
  if (!fs::is_regular_file(path, error))
    return fail(Errc::invalid, "{} is not a file; `-` is standard output", to);
  return fs::canonical(path, error);
}

Result<> copy_out(const Cli& cli, ApiClient& api, const VmPath& from, const std::string& to) {
  if (to == kStream && cli.json())
    return fail(Errc::invalid, "--json cannot go with standard output as the target");
  Result<HttpResponse> response =
      api.call({.target = from.target(to == kStream ? "file" : "archive"), .timeout = kTimeout});
  if (!response) return pass_on(response);
  if (to == kStream) {
    cli.print({}, guest_text(response->body));
    return {};
  }
  const std::string name = files::name_to_copy(from.path);
  const Result<files::Copy> copy = files::Copy::from_tar(Bytes(std::move(response->body)), name);
  if (!copy) return pass_on(copy);
  return local_target(to, name, copy->is_folder())
      .and_then([&](const fs::path& target) { return files::write_copy(*copy, target); })
      .map([&] {
        print_summary(cli, {{"vm", from.vm}, {"files", copy->files()}, {"bytes", copy->bytes()}}, to);
      });
}

Result<> copy(const Cli& cli, ApiClient& api, const Options& options) {
  const std::optional<VmPath> from = in_vm(options.from);
  const std::optional<VmPath> to = in_vm(options.to);
  if (from.has_value() == to.has_value() || options.to.empty())
    return fail(Errc::invalid, "one of the two must be VM:PATH, and the other a local path, such as ./a:b");
  return from ? copy_out(cli, api, *from, options.to) : copy_in(cli, api, options, *to);
}

}  // namespace

void add_vm_cp_command(Cli& cli, CLI::App& vm) {
  const auto options = std::make_shared<Options>();
  CLI::App& command =
      *cli.api_command(vm, "cp", "Copy a file or a folder into a VM that has a root, or out of it",
                       [&cli, options](ApiClient& api) { return copy(cli, api, *options); });
  command.add_option("FROM", options->from, "VM:PATH, a local path, or - for standard input")->required();
  command.add_option("TO", options->to, "VM:PATH, a local path, or - for standard output")->required();
  command
      .add_option("--request", options->request,
                  "A name for a copy in. The VM makes only one copy under each")
      ->type_name("ID");
  command.add_flag("--old-copies-settled", options->old_copies_settled,
                   "Confirm for good that no copy which release 0.5.0 made will be repeated");
}

}  // namespace keel::cli
