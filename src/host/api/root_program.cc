#include "host/api/root_program.h"

#include <fstream>

#include "base/codec.h"
#include "base/hash.h"
#include "files/tree.h"
#include "protocol/limits.h"
#include "protocol/program/environment.h"
#include "vm/loader.h"
#include "vm/services.h"

namespace keel::host {
namespace {

// For the listings of the largest root. Memory that is not touched costs nothing.
constexpr size_t kErrandRoom = 1 * GiB;
constexpr size_t kRootIdDigits = 32;

Result<Bytes> load(const Program& program, uint32_t memory_pages, std::string_view errand = {}) {
  return load_from_disk(program.name, program.arguments, memory_pages, program.environment, errand);
}

std::string release_in(const Environment& environment) {
  return variable_in(environment, vm::kReleaseVariable).value_or("");
}

// The variables stay in order of name, as a change of settings leaves them.
void name_release(Program& program, const std::string& release) {
  const std::string prefix = std::string(vm::kReleaseVariable) + '=';
  Environment& variables = program.environment;
  std::erase_if(variables, [&](const std::string& text) { return text.starts_with(prefix); });
  const auto follows = [](const std::string& text) {
    return text.substr(0, text.find('=')) > vm::kReleaseVariable;
  };
  variables.insert(std::ranges::find_if(variables, follows), prefix + release);
}

size_t available_memory() {
  std::ifstream file("/proc/meminfo");
  for (std::string word; file >> word && word != "MemAvailable:";) continue;
  size_t kib = 0;
  file >> kib;
  return kib * KiB;
}

struct GivenRoot {
  std::string id;
  Bytes parcel;
};

Result<GivenRoot> read_root(const Exchange& exchange) {
  const Bytes body(nullptr, exchange.request().body);
  const Result<bool> whole = exchange.flag("whole_root");
  if (!whole) return pass_on(whole);
  if (const auto id = exchange.parameter("root")) {
    if (id->size() != kRootIdDigits || id->find_first_not_of("0123456789abcdef") != std::string::npos ||
        *whole)
      return fail(Errc::invalid, "root must be {} hexadecimal digits, and cannot go with whole_root",
                  kRootIdDigits);
    return GivenRoot{*id, body};
  }
  return files::Tree::from_tar(body, limits::kRootChanges).map([&](const auto& tree) {
    return GivenRoot{tree->id(), Bytes(encode(tree->everything(*whole)))};
  });
}

}  // namespace

Result<NewProgram> load_first_root(Program program, std::string_view tar, const ImageSizes& sizes) {
  if (sizes.disk_pages == 0) return fail(Errc::invalid, "a VM with a root needs a disk");
  // Linux would make room by killing the host's guests.
  const size_t room = std::clamp(available_memory() / 4 * 3, limits::kRootChanges, limits::kRoot);
  if (tar.size() > room)
    return fail(Errc::busy, "this host has too little free memory to unpack {} MiB", tar.size() / MiB);
  files::SparseDisk disk(sizes.disk_pages);
  return files::unpack_root(tar, program.name, disk, room)
      .and_then([&] { return files::record_first_release(disk); })
      .and_then([&](const std::string& release) {
        name_release(program, release);
        return load(program, sizes.memory_pages);
      })
      .map([&](const Bytes& memory) {
        return NewProgram{.program = std::move(program), .image = memory, .disk = disk.take_changes()};
      });
}

Result<ErrandImage> load_errand(files::Ask ask, std::string_view parcel, const Program& program,
                                uint32_t memory_pages, const Environment& current,
                                const RootHistory& history) {
  const Environment& previous = history.previous;
  const files::Errand errand{ask, release_in(current),
                             previous.empty() ? std::nullopt : std::optional(release_in(previous)),
                             Bytes(nullptr, parcel), history.early_releases};
  const size_t memory = size_t{memory_pages} * kPageSize + (parcel.size() / MiB + 1) * MiB + kErrandRoom;
  const auto pages = static_cast<uint32_t>(std::min(memory, limits::kMemory) / kPageSize);
  return load(program, pages, encode(errand)).map([pages](Bytes image) {
    return ErrandImage{std::move(image), pages};
  });
}

Result<NewProgram> load_later_root(const Exchange& exchange, Program program, uint32_t memory_pages,
                                   const RootHistory& history) {
  std::optional<ErrandImage> staging;
  if (!exchange.request().body.empty()) {
    const Result<GivenRoot> root = read_root(exchange);
    if (!root) return pass_on(root);
    const Environment current = program.environment;
    const std::string_view parcel = root->parcel.view();
    name_release(program, fmt::format("{}.{:016x}", root->id, hash64(parcel, hash64(release_in(current)))));
    if (exchange.parameter("root")) program.sha256 = "";  // No archive came.
    Result<ErrandImage> loaded =
        load_errand(files::Ask::lay, parcel, program, memory_pages, current, history);
    if (!loaded) return pass_on(loaded);
    staging = std::move(*loaded);
  }
  return load(program, memory_pages).map([&](Bytes image) {
    return NewProgram{.program = std::move(program), .image = std::move(image), .files = staging};
  });
}

Json root_json(const Environment& environment) {
  const std::string release = release_in(environment);
  return release.empty() ? Json() : Json(files::root_of(release));
}

}  // namespace keel::host
