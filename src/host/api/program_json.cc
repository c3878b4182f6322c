#include "host/api/program_json.h"

#include <algorithm>
#include <future>

#include "client/client.h"
#include "client/sha256.h"
#include "host/api/root_program.h"
#include "host/api/shares.h"
#include "protocol/program/declarations.h"
#include "protocol/program/image_variables.h"
#include "vm/loader.h"

namespace keel::host {
namespace {

constexpr size_t kMaxFileName = 255;

Result<Arguments> from_json(const std::string& text) {
  const Json arguments = parse_json(text).value_or(Json());
  if (!arguments.is_array() || !std::ranges::all_of(arguments, &Json::is_string))
    return fail(Errc::invalid, "args must be a JSON array of strings; argv takes bytes that are not UTF-8");
  return arguments.get<Arguments>();
}

Result<NewProgram> load_given(const Exchange& exchange, const OutletNames& http_outlets, Arguments arguments,
                              uint32_t memory_pages, const Environment& old_environment,
                              std::optional<uint32_t> new_disk_pages, const RootHistory& history) {
  const std::string name = exchange.parameter("program").value_or("");
  if (name.size() > kMaxFileName)
    return fail(Errc::too_large, "a program's name has at most {} bytes", kMaxFileName);
  const Result<Duration> up_after = read_wait(exchange, "up_after_ms", kDefaultUpAfter);
  if (!up_after) return pass_on(up_after);
  const Result<Duration> start_within = read_wait(exchange, "start_within_ms", kDefaultStartWithin);
  if (!start_within) return pass_on(start_within);
  Result<Environment> environment = read_environment(exchange, old_environment, http_outlets);
  if (!environment) return pass_on(environment);
  if (has_files(*environment) != name.starts_with('/')) {
    return fail(Errc::invalid, "{}",
                has_files(*environment)
                    ? "in a VM with a root, the program is a path among its files, such as /app"
                    : "the VM was created without a root, so its program's name cannot be a path");
  }
  if (!has_files(*environment) && variable_in(*environment, kWorkdirVariable))
    return fail(Errc::invalid, "only a VM with a root has a working folder");
  if (!has_files(*environment) && variable_in(*environment, kUserVariable))
    return fail(Errc::invalid, "only a VM with a root has a user");
  const std::string& file = exchange.request().body;
  // To hash a large root takes half as long as to unpack it.
  const bool is_first_root = has_files(*environment) && new_disk_pages;
  std::future<std::string> digest =
      std::async(is_first_root ? std::launch::async | std::launch::deferred : std::launch::deferred,
                 [&file] { return file.empty() ? "" : sha256(file); });
  Program program{name, is_first_root ? "" : digest.get(), std::move(arguments), std::move(*environment)};
  if (has_files(program.environment)) {
    Result<NewProgram> loaded =
        new_disk_pages ? load_first_root(std::move(program), file, {memory_pages, *new_disk_pages})
                       : load_later_root(exchange, std::move(program), memory_pages, history);
    if (loaded && is_first_root) loaded->program.sha256 = digest.get();
    if (loaded) std::tie(loaded->up_after, loaded->start_within) = std::pair(*up_after, *start_within);
    return loaded;
  }
  Result<Bytes> image = load_program(file, program.arguments, memory_pages, program.environment);
  if (!image) return pass_on(image);
  return NewProgram{std::move(program), std::move(*image), *up_after, *start_within, Bytes(file)};
}

}  // namespace

Result<std::optional<Arguments>> read_arguments(const Exchange& exchange) {
  const auto json = exchange.parameter("args");
  const auto bytes = exchange.parameter("argv");
  if (json && bytes) return fail(Errc::invalid, "give args or argv, not both");
  if (!json && !bytes) return std::nullopt;
  return json ? from_json(*json) : split_arguments(*bytes);
}

// A small archive can unpack to the largest root.
Result<NewProgram> read_program(const Exchange& exchange, const OutletNames& http_outlets,
                                Arguments arguments, uint32_t memory_pages,
                                const Environment& old_environment, std::optional<uint32_t> new_disk_pages,
                                const RootHistory& history) {
  const auto hold = std::bind_front(&Shares::hold, exchange.request().place, Shares::Use::image);
  if (const Result<> room = hold(0); !room) return pass_on(room);
  Result<NewProgram> loaded = load_given(exchange, http_outlets, std::move(arguments), memory_pages,
                                         old_environment, new_disk_pages, history);
  if (!loaded) return loaded;
  size_t bytes = loaded->image.size() + (loaded->files ? loaded->files->image.size() : 0);
  for (const Bytes& piece : loaded->disk) bytes += piece.size();
  return hold(bytes).map([&] { return std::move(*loaded); });
}

Json program_json(const ProgramStatus& status) {
  Json out{{"name", status.name},
           {"sha256", status.sha256},
           {"up", status.up},
           {"outgrown", status.outgrown},
           {"restarts", status.restarts},
           {"release", status.release == 0 ? Json() : Json(status.release)},
           {"previous", status.previous == 0 ? Json() : Json(status.previous)},
           {"kept", status.kept},
           {"kind", status.kind.empty() ? Json() : Json(status.kind)},
           {"run", status.run.empty() ? Json() : Json(status.run)},
           {"not_run", status.not_run},
           {"withdrawn", status.withdrawn},
           {"reconciles", status.reconciles}};
  if (status.arguments) {
    out.update({{"args", *status.arguments}, {"argv", argv_parameter(*status.arguments)}});
    out.update(environment_json(status.environment));
    if (const auto grace = declared::grace(status.environment)) out["own_grace_ms"] = grace->count();
    const auto safe_to_end = variable_in(status.environment, declared::kSafeToEndVariable);
    out["safe_to_end"] = safe_to_end ? Json(*safe_to_end) : Json();
    out["job"] = declared::counts_as_job(status.environment);
    out["root"] = status.knows_root ? root_json(status.environment) : Json();
  }
  return out;
}

}  // namespace keel::host
