// How a primary reads the pages of its inbox's tables, and when it first puts names and replies there.
#include "protocol/calls/calls.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/devices/used_numbers.h"
#include "protocol/holder/primary.h"

namespace keel {
namespace {

// A move takes the host's core for under a tenth of this. All of its VMs are due when the level rises, and
// moving them in one tick would cost it its leases.
constexpr Duration kPausePerEntry = 10us;
constexpr Duration kPausePerMib = 20ms;

}  // namespace

void Primary::move_clients_to_pages() {
  const DeviceState& state = journal_.state();
  if (context_.level() < kSeventhLevel || inbox_.tables().paged_clients() != nullptr ||
      state.replies.clients().size() == 0 || handing_over_ || context_.now() < context_.next_move_to_pages)
    return;
  size_t entries = state.replies.clients().size();
  size_t bytes = 0;
  Secrets secrets(state);
  const auto look_at = [&](const RequestKey&, const Replies::Reply& reply) {
    ++entries;
    bytes += reply.size();
    if (reply.text) secrets.note_quoted(journal_, *reply.text);
  };
  state.replies.each(look_at);
  state.awaited.each_reply(look_at);
  context_.next_move_to_pages = context_.now() + static_cast<int64_t>(entries) * kPausePerEntry +
                                static_cast<int64_t>(bytes / MiB) * kPausePerMib - timing::kTick;
  inbox_.tables().move_clients_to_pages();
}

void Primary::open_used_numbers() {
  used_numbers_ = std::make_unique<UsedNumbers>(journal_, inbox_.tables().pages(),
                                                [this] { return context_.ports.clock.random(); });
}

void Primary::drive_tables() {
  InboxTables& tables = inbox_.tables();
  PageCache& pages = tables.pages();
  tables.keys().grow_to(local_.meta().sizes);
  const bool all_get_a_turn = lobby_.hear(pages.supplies(), local_.meta().sizes.key_pages);
  if (all_get_a_turn) pages.begin_round();
  // A hand-over waits for the log to come to rest.
  if (!handing_over_) tables.keep_up();
  calls_->read_pages();
  if (!handing_over_ && !journal_.state().import.open) {
    for (CallAnswer& answer : used_numbers_->read_pages()) offer(std::move(answer));
  }
  lobby_.attempt(tables.keys());
  if (all_get_a_turn && !tables_reading_) pages.trim(local_.applied());
  read_tables();
}

void Primary::read_tables() {
  PageCache& pages = inbox_.tables().pages();
  if (tables_reading_ || !pages.wants_supply() || local_.images_will_hold() < tables_from_) return;
  const auto on_read = [this, &pages](const Result<Bytes>& read) {
    tables_reading_.reset();
    const Result<> taken = pages.supply(read ? read->view() : "");
    if (!read || !taken) local_.mark_damaged((read ? taken.error() : read.error()).message);
    wake();
  };
  tables_asked_at_ = leased_;
  context_.ports.store.read_pages(local_.meta().vm, Space::state, pages.take_wanted(),
                                  tables_reading_.emplace().guard(on_read));
}

}  // namespace keel
