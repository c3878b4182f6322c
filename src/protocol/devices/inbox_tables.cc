#include "protocol/devices/inbox_tables.h"

namespace keel {

InboxTables::InboxTables(Journal& journal, Sources sources)
    : journal_(journal),
      sources_(std::move(sources)),
      in_journal_(clients_in_journal(journal, sources_.spared)) {
  reopen();
}

void InboxTables::reopen() {
  KEEL_ASSERT_VM(pages_.size() == 0);
  keys_ = std::make_unique<KeyTable>(journal_, pages_, sources_.random, sources_.now);
  awaited_.emplace(journal_, pages_, sources_.random, sources_.after_commit);
  if (journal_.state().has_paged_clients())
    paged_.emplace(journal_, pages_, sources_.random, sources_.spared, sources_.level);
}

bool InboxTables::move_clients_to_pages() {
  if (!PagedClients::would_fit(journal_.state())) return false;
  paged_.emplace(journal_, pages_, sources_.random, sources_.spared, sources_.level).move_in();
  return true;
}

void InboxTables::keep_up() {
  pages_.attempt([this] {
    if (paged_) paged_->keep_up();
    keys_->keep_up();
    awaited_->keep_up();
  });
}

std::string InboxTables::take_changes(CheckpointNumber number) {
  if (paged_) paged_->record();
  keys_->record();
  awaited_->record();
  return pages_.take_changes(number);
}

bool has_sound_tables(const DeviceState& state, ImageSizes sizes) {
  using enum Table::Name;
  return std::ranges::all_of(std::array{names, replies, keys, call_keys, call_responses, awaited_replies,
                                        swap_numbers, retired_names},
                             [&](Table::Name name) { return Table::is_sound(name, state, sizes); }) &&
         AwaitedPages::is_sound(state) && (!state.has_paged_clients() || PagedClients::would_fit(state));
}

}  // namespace keel
