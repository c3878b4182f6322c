#include "host/console/scribe.h"

#include <spdlog/spdlog.h>

#include "host/encryption.h"
#include "host/event_log.h"

namespace keel::host {
namespace {

constexpr Duration kLook = 50ms;
constexpr Duration kRetry = 1s;
constexpr Duration kSweep = 1s;

Duration from_seconds(double seconds) {
  return std::chrono::round<Duration>(std::chrono::duration<double>(seconds));
}

ConsoleFolder::Options folder_options(const HostConfig& config) {
  const std::filesystem::path path = config.console->dir / config.name.value;
  const auto as_safe_as_store = [path, store = config.data_dir]() -> Result<> {
    if (!is_encrypted(store) || is_encrypted(path)) return {};
    return fail(Errc::forbidden, "Linux encrypts data_dir, and does not encrypt {}", path.native());
  };
  return {path, config.console->room_mib * MiB, from_seconds(config.console->keep_s), as_safe_as_store};
}

}  // namespace

ConsoleScribe::ConsoleScribe(const HostConfig& config, Executor core, Node& node, Metrics& metrics)
    : host_(config.name),
      repeat_(from_seconds(config.console->repeat_s)),
      core_(std::move(core)),
      node_(node),
      metrics_(metrics),
      folder_(folder_options(config)) {
  look();
}

void ConsoleScribe::look() {
  const Time now = steady_now();
  std::set<VmId> present;
  size_t failing = 0;
  for (ConsoleEnd& end : node_.console_ends()) {
    present.insert(end.vm);
    SourcePointer& source = sources_[end.vm];
    if (!source) source = std::make_shared<Source>();
    source->now = std::move(end);
    if (source->asked != source->now.primary) source->asked.reset();
    if (!source->now.primary) continue;
    failing += source->failed_at ? 1 : 0;
    read(source);
  }
  std::erase_if(sources_, [&](const auto& entry) { return !present.contains(entry.first); });
  metrics_.consoles_unwritten(failing);
  if (next_sweep_ && now >= *next_sweep_) {
    next_sweep_.reset();
    run_soon(disk_.executor(), [this, present, now] {
      folder_.sweep(present, now);
      run_soon(core_, [this] { next_sweep_ = steady_now() + kSweep; });
    });
  }
  timer_.after(kLook, [this] { look(); });
}

void ConsoleScribe::read(const SourcePointer& source) {
  const Time now = steady_now();
  if (source->asked || source->writing || now < source->failed_at.value_or(kLongAgo) + kRetry) return;
  if (source->unfiled && now >= source->unfiled->written_at + repeat_) return file(source);
  if (!source->now.primary || source->taken == source->now) return;
  source->asked = source->now.primary;
  const auto on_text = [this, source, as_of = source->now](Result<ConsoleText> text) {
    if (source->asked != as_of.primary) return;
    source->asked.reset();
    if (text && text->vm == as_of.vm) write(source, std::move(*text), as_of);
  };
  node_.read_console(source->now.name, {.after = source->written, .to_file = true}, on_text);
}

void ConsoleScribe::write(const SourcePointer& source, ConsoleText text, const ConsoleEnd& as_of) {
  source->writing = true;
  run_soon(disk_.executor(), [this, source, text = std::move(text), as_of] {
    const ConsoleLines lines = to_lines(text, host_, as_of.name, wall_clock_ns());
    const Result<> written = folder_.append(as_of.vm, as_of.name, lines.json);
    run_soon(core_, [this, source, as_of, written, next = lines.next, skipped = text.skipped,
                     is_all = text.later == 0] {
      note(*source, written);
      if (!written) return;
      metrics_.console_skipped(skipped);
      source->written = next;
      if (!source->unfiled && next != source->filed) source->unfiled = {next, steady_now()};
      is_all ? void(source->taken = as_of) : read(source);
    });
  });
}

void ConsoleScribe::file(const SourcePointer& source) {
  source->writing = true;
  run_soon(disk_.executor(), [this, source, vm = source->now.vm] {
    run_soon(core_, [this, source, vm, synced = folder_.sync(vm)] {
      note(*source, synced);
      const ConsoleCursor cursor = std::exchange(source->unfiled, std::nullopt)->cursor;
      if (!synced) {
        source->written = source->filed;
        return source->taken.reset();
      }
      node_.note_console_filed(vm, source->filed = cursor);
      if (source->written != cursor) source->unfiled = {source->written, steady_now()};
    });
  });
}

void ConsoleScribe::note(Source& source, const Result<>& result) {
  source.writing = false;
  if (!result && !source.failed_at)
    spdlog::warn("the console of {} is not being written on {}: {}", source.now.name, host_,
                 result.error().message);
  source.failed_at = result ? std::nullopt : std::optional(steady_now());
}

}  // namespace keel::host
