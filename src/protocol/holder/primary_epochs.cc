// How a primary drives its guest, and checks what that claims to have done.
#include <boost/container/small_vector.hpp>

#include <csignal>

#include "protocol/calls/calls.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/devices/used_numbers.h"
#include "protocol/holder/admission.h"
#include "protocol/holder/primary.h"
#include "protocol/limits.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/releases/runs.h"

namespace keel {
namespace {

Haste haste_of(const Epoch& epoch) {
  if (epoch.last) return Haste::all;
  return !epoch.uses_outlet() && epoch.replies.empty() && epoch.packets.empty() ? Haste::none
                                                                                : Haste::majority;
}

}  // namespace

void Primary::drive_guest() {
  const bool is_wanted = lifecycle_.wants_machine() && !reception_.needs_guest_at_rest();
  if (!guest_.runs()) {
    copies_.lose_all();
    if (!is_wanted) return guest_.look_at_kernel();
    if (!guest_.may_start()) return;
    start_guest();
  }
  if (!is_wanted && guest_.bring_to_rest()) return;
  Run& run = *guest_.run();
  accounts_.show_new_list();
  if (const auto up_after = state().up_after;
      up_after && !tenure_.serves_http() && tenure_.is_let_run() && run.has_worked_for(*up_after)) {
    tenure_.journal.record(device::Starting{});
    output_.cut();
  }
  run.machine().allow_large_replies();
  run.lease_until(tenure_.group.lease_deadline());
  pace_guest(run);
}

void Primary::start_guest() {
  MachineStart start = guest_.describe_start(streams_.numbers(state().outlets), tenure_.rules());
  if (Restart* restart = lifecycle_.restart()) restart->prepare(start);
  guest_.start(std::move(start), [this](Epoch epoch) { on_epoch(std::move(epoch)); });
  accounts_.guest_started();
  if (tenure_.serves_http()) {
    for (const uint64_t ticket : inbox_notes::ended_tickets(state())) guest_.run()->machine().abandon(ticket);
  }
  admission_->take_back_requests();
  if (used_numbers_->is_in_use()) guest_.untaken().emplace_back(as_input(kernel_notes::Order::ask_again));
  guest_.deliver_untaken();
}

void Primary::pace_guest(Run& run) {
  const Restart* restart = lifecycle_.restart();
  const Inbox& inbox = reception_.inbox();
  Room room = output_.room();
  if (network_.is_congested()) room.epochs = room.output_epochs = 0;
  Pace pace = run.pace_within(room, tenure_.local.applied());
  if (guest_.untaken().empty() && inbox.open_requests() == 0 && restart == nullptr)
    tenure_.group.note_answered();
  if (room.epochs == 0) tenure_.group.leave_convoy();
  if (restart != nullptr) pace = restart->pace().value_or(pace);
  pace.reply_bytes = inbox.allowance(run.reply_bytes());
  run.set_pace(pace);
}

void Primary::on_epoch(Epoch epoch) {
  Restart* restart = lifecycle_.restart();
  if (restart == nullptr || !restart->keeps_back(epoch)) take_epoch(std::move(epoch));
  tenure_.wake();
}

void Primary::take_epoch(Epoch epoch) {
  KEEL_ASSERT_VM(guest_.runs());
  Run& run = *guest_.run();
  const bool corrupt = !is_plausible(epoch);
  if (corrupt) {
    // The guest has overwritten its runner. That is its own crash, so it causes no failover.
    epoch = {.console = "keel: the guest has corrupted its devices\n",
             .exit = GuestExit{.signal = SIGSYS},
             .last = true};
  }
  guest_.note_vitals();
  if (epoch.switching) run.note_files_switched();
  const Haste haste = haste_of(epoch);
  if (haste != Haste::none) tenure_.group.note_answered();
  copies_.take_verdicts(epoch);
  note_activity(epoch, run.secrets());
  record_epoch(epoch, run.secrets());
  run.note_cut(tenure_.group.log().last().number + 1, epoch.changes.size());
  output_.cut(std::move(epoch.changes), haste);
  for (Device* device : devices_) device->epoch_cut();
  if (epoch.last || epoch.exit) {
    if (!epoch.exit && (tenure_.handing_over || !restarting())) tenure_.note(EventKind::guest_stopped);
    guest_.drop_run();
  }
  // An epoch that was made up above has no word from the kernel.
  if (!corrupt) accounts_.note_owing(std::move(epoch.owing));
}

// If it is, the inputs that it took are now the first of the untaken.
bool Primary::is_plausible(const Epoch& epoch) {
  const auto finds_it_so = [&](const Device* device) { return device->plausible(epoch, guest_.untaken()); };
  return bring_forward(epoch, guest_.untaken()) && std::ranges::all_of(devices_, finds_it_so);
}

void Primary::note_activity(const Epoch& epoch, const Secrets& secrets) {
  Activity& activity = tenure_.activity;
  const std::deque<GuestInput>& untaken = guest_.untaken();
  activity.open_epoch(tenure_.group.log().last().number + 1, tenure_.context.now(), state());
  activity.count(epoch);
  size_t open = state().open.size();
  uint32_t taken = 0;
  const auto take_until = [&](uint32_t count) {
    for (; taken < std::min(count, epoch.inputs_taken); ++taken) {
      activity.took(untaken[taken]);
      open += std::holds_alternative<GuestRequest>(untaken[taken]) ? 1 : 0;
    }
  };
  // An HTTP service gets its inputs through its kernel, which takes them ahead of it.
  const bool in_order = epoch.swaps.empty() || !tenure_.serves_http();
  boost::container::small_vector<uint64_t, limits::kFewOutlets> issued(state().outlets.size());
  for (const GuestSwap& swap : epoch.swaps) {
    take_until(swap.inputs_before);
    const std::string& outlet = state().outlets[swap.outlet];
    const SwapId id{swap.outlet, state().stream(outlet).issued() + ++issued.at(swap.outlet)};
    if (in_order || open <= 1) activity.issued(id.pack(), outlet, secrets.hide(swap.key), open, in_order);
  }
  take_until(epoch.inputs_taken);
  const LatestReplies before = activity.latest_replies();
  for (const GuestReply& reply : epoch.replies) {
    if (const auto error = activity.replied(reply)) tenure_.context.ports.observer.service_failed(*error);
  }
  // It stops changing once it is full of successes.
  if (activity.latest_replies() != before) ReplyTally::save(tenure_.journal, activity.latest_replies());
}

void Primary::record_epoch(Epoch& epoch, Secrets& secrets) {
  Debts& debts = tenure_.debts;
  std::deque<GuestInput>& untaken = guest_.untaken();
  for (uint32_t count = 0; count < epoch.inputs_taken; ++count, untaken.pop_front()) {
    for (Device* device : devices_) device->taken(untaken.front());
    admission_->note_taken(untaken.front());
  }
  admission_->note_outputs(epoch);
  for (GuestCall& call : epoch.calls) call.asks = !guest_.last_vitals().old_kernel;
  for (Device* device : devices_) {
    if (device->take(epoch, secrets)) debts.note_payment();
  }
  if (debts.had_sigterm()) debts.note_ending(calls_->has_callers());
  if (state().up_after && (epoch.up || epoch.exit == GuestExit{})) tenure_.journal.record(device::Starting{});
  debts.note_running();
  debts.acknowledge_inherited(epoch.owing.acknowledges);
  runs::note_start(tenure_.journal);
  if (epoch.exit) record_exit(*epoch.exit);
}

void Primary::record_exit(GuestExit exit) {
  if (lifecycle_.in_phase(RestartPhase::stopping)) {
    lifecycle_.restart()->note_exit();
  } else {
    tenure_.note(EventKind::guest_exited, fmt::format("code {}, signal {}", exit.code, exit.signal));
  }
  // Its end is judged later, perhaps by another holder.
  if (tenure_.debts.is_amid_request()) tenure_.debts.stray().set();
  std::erase_if(guest_.untaken(),
                [](const GuestInput& input) { return std::holds_alternative<CallAnswer>(input); });
  for (Device* device : devices_) device->program_ended();
  if (const auto current = releases_in(state()).current; current && !current->run.empty())
    runs::note_end(tenure_.journal, current->run, exit);
  tenure_.journal.record(device::Ended{exit});
}

}  // namespace keel
