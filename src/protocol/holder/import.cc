#include "protocol/holder/import.h"

#include <algorithm>

#include "protocol/calls/call_book.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/lineage/lineage.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/wire/version.h"

namespace keel {
namespace {

bool is_of_seventh_level(uint32_t kind) {
  return kind == extension::kRun || kind == extension::kDebt || kind == extension::kForgotten ||
         kind == extension::kCallHold || kind == extension::kDrill || kind == extension::kConsolePages;
}

// Requests, calls, jobs and restarts each leave records whose form or meaning depends on the level. Many are
// in pages, which no import can search, so any such use counts.
bool depends_on_level(const DeviceState& state) {
  const auto has = [&](uint32_t kind) {
    const auto first = state.extensions.lower_bound({kind, ""});
    return first != state.extensions.end() && first->first.first == kind;
  };
  return !state.tables.empty() || !state.open.empty() || state.has_paged_clients() ||
         state.replies.clients().size() > 0 || !state.restarts.empty() ||
         std::ranges::any_of(
             std::array{extension::kCall, extension::kRun, extension::kRestart, extension::kUnnamedRestarts},
             has);
}

}  // namespace

Result<DeviceState> imported_state(const ImportEnd& end) {
  const Result<Journal> journal = Journal::load(end.state);
  if (!journal) return pass_on(journal);
  DeviceState state = journal->state();
  if (state.import.open) return fail(Errc::invalid, "the export is of a VM that was only half imported");
  // A copy that is still held has done nothing, so its own copy answers to the same original.
  for (auto& [outlet, stream] : state.streams) {
    if (!state.origin) stream.exported = {stream.inherited.last, stream.sendable()};
    const uint64_t learned = stream.learned;
    std::erase_if(stream.inherited.outcomes, [&](const Outcome& it) { return it.number <= learned; });
    stream.inherited.last = stream.answered();
    stream.ceiling.reset();  // It was about the original's stream.
  }
  if (!state.origin) {
    lineage::add_original(state, end.original.id);
    state.origin = end.original;
  }
  // They were the original's senders.
  // Where the replies go to pages, the copy's inbox does this.
  while (!state.has_paged_clients() && !state.awaited.sessions().empty()) {
    const auto [key, no_list] = Awaited::encode(state.awaited.sessions().begin()->first, {});
    state.awaited.apply(key, no_list, &state.replies);
  }
  lineage::await_start(state);
  if (call_hold::is_needed(state)) state.apply(call_hold::as_event(true));
  state.import = {end.parts, false};
  state.unchecked = false;
  state.halted = "the external service has yet to say what its original did; see `keel vm accept`";
  if (end.drill) lineage::make_drill(state);
  if (lineage::is_drill(state)) {
    state.origin.reset();
    state.halted.clear();
  }
  return state;
}

Result<std::vector<DeviceEvent>> imported_events(const ImportEnd& end, ImageSizes sizes) {
  return imported_state(end).and_then([&](const DeviceState& state) -> Result<std::vector<DeviceEvent>> {
    if (!has_sound_tables(state, sizes))
      return fail(Errc::invalid,
                  "the export's tables are malformed, or its keys need more room than the VM has");
    std::vector<DeviceEvent> events;
    state.snapshot([&](const DeviceEvent& event) { events.push_back(event); });
    return events;
  });
}

bool needs_seventh_level(const DeviceState& state) {
  if (!state.tables.empty()) return true;
  // A host of 0.4.0 that ends the import would keep the senders' lists, which `imported_state` drops.
  return !state.awaited.sessions().empty() || call_hold::is_needed(state) ||
         std::ranges::any_of(state.extensions,
                             [](const auto& each) { return is_of_seventh_level(each.first.first); });
}

void note_eighth_level(Journal& journal) {
  if (journal.state().needed_level < kEighthLevel && depends_on_level(journal.state()))
    journal.record(device::NeedsLevel{kEighthLevel});
}

bool needs_ninth_level(const DeviceEvent& event) {
  if (std::holds_alternative<device::ManyOutlets>(event)) return true;
  if (const auto* note = std::get_if<device::Extension>(&event))
    return note->kind == extension::kConnectionsOwner;
  const auto* marks = std::get_if<device::TableMarks>(&event);
  return marks != nullptr && marks->table >= device::TableName::retired_names;
}

bool needs_ninth_level(const DeviceState& state) {
  return state.many_outlets || state.extensions.contains({extension::kConnectionsOwner, ""}) ||
         std::ranges::any_of(state.tables, [](const auto& each) { return needs_ninth_level(each.second); });
}

bool has_pages_of_ninth_level(std::string_view changes) {
  while (const auto patch = take_patch(changes)) {
    if (ImageSizes::is_far(patch->header.space, patch->header.page) &&
        patch->header.page - ImageSizes::kFirstFarPage >= ImageSizes::kFarPagesOfEighthLevel)
      return true;
  }
  return false;
}

Bytes awaiting_import() {
  Journal journal;
  journal.record(device::Import{0, true});
  return journal.take_changes();
}

}  // namespace keel
