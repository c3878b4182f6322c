#include "protocol/holder/reception.h"

#include "protocol/calls/caller_fence.h"
#include "protocol/calls/service_reply.h"
#include "protocol/calls/vm_calls.h"
#include "protocol/devices/inbox_notes.h"
#include "protocol/devices/inbox_tables.h"
#include "protocol/devices/secrets.h"
#include "protocol/program/http_guest.h"
#include "protocol/records/names.h"
#include "protocol/wire/reasons.h"
#include "protocol/wire/senders.h"

namespace keel {
namespace {

// A move to pages takes the host's core for under a tenth of this. All of its VMs are due when old data is
// first opened, and moving them in one tick would cost it its leases.
constexpr Duration kPausePerEntry = 10us;
constexpr Duration kPausePerMib = 20ms;

}  // namespace

Reception::Reception(Tenure& tenure, OutputCommit& output, Hooks hooks)
    : tenure_(tenure),
      context_(tenure.context),
      journal_(tenure.journal),
      output_(output),
      hooks_(std::move(hooks)),
      inbox_(
          journal_, tenure.generation(),
          [this](std::function<void()> action) { output_.after_commit(std::move(action)); },
          [this] { return context_.now(); }, [this] { return context_.ports.clock.random(); },
          [this] { return context_.level(); }) {
  inbox_.tables().keys().grow_to(tenure.meta().sizes);
  inbox_.hostnames().open(tenure.meta().vm);
  tenure.activity.begin(tenure.generation());
  recall_open_requests();
}

void Reception::recall_open_requests() {
  const DeviceState& state = journal_.state();
  std::map<std::tuple<std::string, uint64_t, uint64_t>, uint64_t> tickets;
  for (const auto& [ticket, taken] : state.open) {
    const auto& [name, owner] = Inbox::name_and_owner(taken.key.client);
    tenure_.activity.admit(ticket, name, taken.key.number, owner, std::nullopt);
    tickets[{name, taken.key.number, Activity::owner_key(name, owner)}] = ticket;
  }
  if (tickets.empty()) return;
  for (const ties::Tie& tie : ties::open(state)) {
    const auto ticket = tickets.find({tie.client, tie.number, tie.owner});
    const size_t place = std::ranges::find(state.outlets, tie.outlet) - state.outlets.begin();
    if (ticket != tickets.end() && place < state.outlets.size())
      tenure_.activity.recall_swap(ticket->second, SwapId{place, tie.swap}.pack());
  }
}

PageCache& Reception::pages() const { return inbox_.tables().pages(); }

void Reception::submit(Submission submission, Callback<std::string> done,
                       std::function<bool()> caller_has_left) {
  if (submission.terms) return learn_terms(std::move(submission), std::move(done));
  if (submission.idempotency)
    inbox_.tables().keys().grow_to(tenure_.meta().sizes);  // It may just have grown.
  const Inbox::Wait wait = try_submit(submission, done);
  if (wait == Inbox::Wait::nothing) return;
  const size_t bytes = submission.body.size();
  const auto refuse = [done](const Error& error) { done(tl::unexpected(error)); };
  const auto waiting = std::make_shared<Submission>(std::move(submission));
  auto attempt = [this, waiting, done, since = context_.now()]() mutable {
    const Time now = context_.now();
    waiting->count_wait(now - std::exchange(since, now));
    return try_submit(*waiting, done);
  };
  lobby_.add({std::move(attempt), refuse, bytes, wait, std::move(caller_has_left),
              waiting->idempotency ? waiting : nullptr});
  ask_for_pages();
}

void Reception::learn_terms(Submission question, Callback<std::string> done) {
  if (question.vm_id != tenure_.meta().vm)
    return done(fail(Errc::not_found, reason::kOtherVm, "{} is now another VM", question.vm));
  // The import's end replaces the journal's whole state.
  if (journal_.state().import.open) return done(fail(Errc::unavailable, "{}", hooks_.why_closed()));
  const std::string hostname = question.terms->edition.hostname;
  const bool is_news = inbox_.hostnames().learn(std::move(*question.terms));
  const std::string known = encode_hostname_terms(*inbox_.hostnames().find(hostname));
  // One that waits may have come from a caller who is now kept out, and the next release may rely on that.
  if (is_news) inbox_.withdraw_unsuited();
  output_.commit_change([done = std::move(done), known] { done(known); });
  tenure_.wake();
}

Inbox::Wait Reception::try_submit(Submission& submission, Callback<std::string>& done) {
  if (submission.awaits) {
    if (!inbox_.can_hear(submission)) return Inbox::Wait::pages;
    const bool is_urgent = inbox_.waiting_clients().may_hold_guest();
    inbox_.hear(submission);
    if (is_urgent) output_.cut_if_changed();
  }
  // The replica takes a new size at its next tick.
  if (submission.idempotency && tenure_.record().sizes.key_pages > tenure_.meta().sizes.key_pages)
    return Inbox::Wait::keys;
  const Inbox::Wait wait = inbox_.wait_of(submission);
  if (wait == Inbox::Wait::nothing) admit(std::move(submission), std::move(done));
  return wait;
}

void Reception::admit(Submission submission, Callback<std::string> done) {
  const VmId vm = tenure_.meta().vm;
  const bool name_reused = tenure_.record().name_reused || inbox_notes::is_name_reused(journal_.state(), vm);
  const bool is_fenced = is_from_replaced_caller(journal_, submission, context_.directory);
  if (submission.is_question) {
    auto answer = inbox_.numbering(submission).map([&](Numbering numbering) {
      numbering.vm = vm;
      numbering.name_reused = name_reused;
      return encode_numbering(numbering);
    });
    // Numbers that are not committed yet only make the sender begin higher, so it need not wait for those.
    if (answer && tenure_.leased()) return done(std::move(answer));
    return output_.after_commit([done = std::move(done), answer] { done(answer); });
  }
  const Result<> addressed =
      check_names_its_vm(submission, name_reused).and_then([&] { return inbox_.address(submission, vm); });
  if (!addressed)
    return output_.after_commit([done = std::move(done), addressed] { done(pass_on(addressed)); });
  if (closes_number(submission)) return close_number(std::move(submission), std::move(done));
  const std::string owner = submission.client == kCommonClient ? submission.owner : "";
  auto request =
      inbox_.submit(std::move(submission), std::move(done),
                    is_fenced ? "a later generation of the caller has taken over" : hooks_.why_closed());
  if (!request) return;
  tenure_.activity.admit(request->ticket, request->client, request->number, owner, context_.now());
  inbox_.hold(std::move(*request));
  hooks_.on_waiting();
}

void Reception::close_number(Submission submission, Callback<std::string> done) {
  if (inbox_.knows(submission)) return done("");
  if (const auto request = inbox_.submit(std::move(submission), std::move(done), ""))
    inbox_.turn_away(request->ticket, std::string(kWithdrawn));
  output_.cut_if_changed();
}

void Reception::taken(const GuestInput& input) {
  if (const auto* request = std::get_if<GuestRequest>(&input)) inbox_.taken(*request, context_.now());
}

bool Reception::take(Epoch& epoch, Secrets& secrets) {
  for (GuestReply& reply : epoch.replies) {
    secrets.note_quoted(journal_, reply.body);
    if (!inbox_.is_open(reply.ticket)) continue;
    // Its handler may run on, or may have died in the middle of a transfer.
    if (http_guest::says_cut_off(reply.body) ||
        (tenure_.debts.is_paying(reply.ticket) && http_guest::says_no_response(reply.body)))
      tenure_.debts.stray().set();
    inbox_.replied(reply.ticket, std::move(reply.body));
  }
  return false;
}

std::string Reception::record(CheckpointNumber number) { return inbox_.tables().take_changes(number); }

void Reception::program_ended() { inbox_.abandon_open(); }

void Reception::tick(bool /*guest_runs*/) {
  inbox_.tick(context_.now());
  if (tenure_.replicated()) {
    if (tenure_.record().name_reused) inbox_notes::note_name_reused(journal_, tenure_.meta().vm);
    inbox_notes::note_replaced(journal_, tenure_.meta().vm, tenure_.record().goal.replaced_by);
  }
  move_clients_to_pages();
  for (const auto& [session, list] : inbox_.waiting_clients().questions_for_vms(context_.now()))
    ask_calling_vm(session, list.numbers);
}

void Reception::move_clients_to_pages() {
  const DeviceState& state = journal_.state();
  if (inbox_.tables().paged_clients() != nullptr || state.replies.clients().size() == 0 ||
      tenure_.handing_over || context_.now() < context_.next_move_to_pages)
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

void Reception::ask_calling_vm(const Awaited::Session& session, const std::vector<uint64_t>& numbers) {
  const std::function<void(const std::vector<uint64_t>&)> conclude =
      tenure_.guard(life_, [this, session](const std::vector<uint64_t>& ended) {
        inbox_.waiting_clients().hear_ended(session, ended, context_.now());
      });
  std::string owner;
  if (!inbox_.attempt([&] { owner = inbox_.owner_of(session.client); })) return conclude({});
  if (!senders::is_vm(owner)) return conclude(numbers);  // Only an import can bring that.
  const std::string caller = owner.substr(senders::kVm.size());
  const auto answered = [=, &directory = context_.directory](Result<std::string> answer) {
    if (answer) return conclude(decode_ended(std::move(*answer)));
    if (answer.error().code != Errc::not_found) return conclude({});
    read_present_id(directory, caller, [=](const Result<VmId>& present) {
      present && !is_client_of(*present, session.client) ? conclude(numbers) : conclude({});
    });
  };
  context_.submit(callees_question(tenure_.meta().name, caller, session.client, numbers), answered, nullptr);
}

void Reception::read_pages(const std::function<void()>& read_others) {
  InboxTables& tables = inbox_.tables();
  tables.keys().grow_to(tenure_.meta().sizes);
  const bool all_get_a_turn = lobby_.hear(pages().supplies(), tenure_.meta().sizes.key_pages);
  if (all_get_a_turn) pages().begin_round();
  // A hand-over waits for the log to come to rest.
  if (!tenure_.handing_over) tables.keep_up();
  read_others();
  lobby_.attempt(tables.keys());
  if (all_get_a_turn && !reading_) pages().trim(tenure_.local.applied());
  ask_for_pages();
}

void Reception::ask_for_pages() {
  if (reading_ || !pages().wants_supply() || tenure_.local.images_will_hold() < pages_from_) return;
  const auto on_read = [this](const Result<Bytes>& read) {
    reading_.reset();
    const Result<> taken = pages().supply(read ? read->view() : "");
    if (!read || !taken) tenure_.local.mark_damaged((read ? taken.error() : read.error()).message);
    tenure_.wake();
  };
  read_since_ = tenure_.leased_time.now();
  context_.ports.store.read_pages(tenure_.meta().vm, Space::state, pages().take_wanted(),
                                  tenure_.guard(reading_.emplace(), on_read));
}

bool Reception::reading_hangs() const {
  return reading_ && tenure_.leased_time.now() - read_since_ > kLongestRead;
}

void Reception::imported() {
  pages_from_ = tenure_.group.log().last().number;
  inbox_.imported();
  inbox_.hostnames().open(tenure_.meta().vm);
}

void Reception::describe(VmStatus& status) const {
  status.open_requests = inbox_.open_requests();
  status.queued_requests = inbox_.untaken_requests();
  status.stuck_requests = inbox_.older_than(timing::kSubmit);
  status.keys_full = inbox_.tables().keys().is_full_for_some();
  for (const auto& [name, marks] : journal_.state().tables) {
    if (name != device::TableName::keys)
      status.table_pages += (marks.end - marks.begin) / kPageSize + marks.buckets;
  }
}

}  // namespace keel
