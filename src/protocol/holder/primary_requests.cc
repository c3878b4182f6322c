// What clients, operators and other holders ask of a primary, where no one part has the whole answer.
#include "protocol/calls/calls.h"
#include "protocol/devices/console.h"
#include "protocol/holder/admission.h"
#include "protocol/holder/primary.h"
#include "protocol/releases/guest_sizes.h"
#include "protocol/wire/reasons.h"

namespace keel {

void Primary::submit(Submission submission, Callback<std::string> done,
                     std::function<bool()> caller_has_left) {
  bulkhead().run([&] { route(std::move(submission), std::move(done), std::move(caller_has_left)); });
}

void Primary::route(Submission submission, Callback<std::string> done,
                    std::function<bool()> caller_has_left) {
  if (output_.is_full()) return done(fail(Errc::busy, "too many answers are waiting for a commit"));
  if (asks_for_waits(submission)) return done(encode_waits(leased() ? admission_->waits() : Waits{}));
  if (is_callees_question(submission)) return answer_callee(submission, std::move(done));
  if (is_about_a_call(submission)) return reception_.tell_of_call(submission, done);
  reception_.submit(std::move(submission), std::move(done), std::move(caller_has_left));
}

void Primary::answer_callee(const Submission& question, Callback<std::string> done) {
  if (!is_client_of(tenure_.meta().vm, question.client))
    return done(fail(Errc::not_found, "{} is now another VM", question.vm));
  const std::string ended = encode_ended(calls_->ended_among(question.awaits->numbers));
  output_.commit_change([done = std::move(done), ended] { done(ended); });
}

void Primary::note_console_filed(const ConsoleCursor& cursor) { console_->note_filed(cursor); }

void Primary::read_console(const ConsoleQuery& query, Callback<ConsoleText> done) {
  Console::Reading reading = console_->read(query);
  reading.text.vm = tenure_.meta().vm;
  // A value may have become a secret since, or a holder of 0.4.0 may have kept one that came in two epochs.
  auto answer = [this, hides = !query.to_file, done = std::move(done)](Result<ConsoleText> read) {
    if (read && hides && !read->text.empty()) read->text = without_secrets(read->text, state());
    done(std::move(read));
  };
  output_.after_commit([this, reading = std::move(reading), answer = std::move(answer)] {
    if (reading.pages.empty()) return answer(reading.text);
    const auto on_read = [this, reading, answer](const Result<Bytes>& pages) {
      Result<ConsoleText> read =
          pages.and_then([&](const Bytes& changes) { return console_->complete(reading, changes.view()); });
      if (read) return answer(std::move(read));
      tenure_.local.mark_damaged(read.error().message);
      answer(fail(Errc::unavailable, "the primary's replica is being repaired: {}", read.error().message));
    };
    output_.once_in_images(tenure_.group.committed(), [this, pages = reading.pages, on_read] {
      tenure_.context.ports.store.read_pages(tenure_.meta().vm, Space::state, pages,
                                             tenure_.guard(life_, on_read));
    });
    output_.release_for_images();
  });
}

// An import's end brings the original's settings and lists.
Result<> Primary::check_imported() const {
  if (state().import.open) return fail(Errc::conflict, "{}", lifecycle_.why_closed());
  return {};
}

void Primary::set_concurrency(uint32_t concurrency, Callback<> done) {
  if (const Result<> imported = check_imported(); !imported) return done(imported);
  tenure_.journal.record(concurrency_event(concurrency));
  if (is_guarded(state())) tenure_.journal.record(guard_event(false));
  output_.commit_change({}, std::move(done));
  tenure_.wake();
}

void Primary::pin_sizes(Callback<> done) {
  if (const Result<> imported = check_imported(); !imported) return done(imported);
  if (!pinned_sizes(state())) tenure_.journal.record(pin(guest_sizes()));
  output_.commit_change({}, std::move(done));
}

void Primary::owed_swaps(Acknowledgement seen, Callback<DebtReport> done) {
  if (const Result<> imported = check_imported(); !imported) return done(pass_on(imported));
  accounts_.inquire(std::move(seen), std::move(done));
}

void Primary::list_calls(Callback<CallList> done) {
  output_.after_commit([done = std::move(done), list = calls_->list()] { done(list); });
}

void Primary::trace_key(const std::string& key, const std::vector<std::string>& hostnames,
                        Callback<KeyTrace> done) {
  if (const Result<> imported = check_imported(); !imported) return done(pass_on(imported));
  const auto find_calls = [this, key] { return calls_->trace(key); };
  reception_.trace_key(key, hostnames, find_calls, std::move(done));
}

void Primary::resolve_call(CallId id, Resolution resolution, Callback<> done) {
  output_.commit_change(calls_->resolve(id, resolution), std::move(done));
}

void Primary::give_up_call(CallId id, Callback<GivenUp> done) {
  calls_->give_up(id, std::move(done));
  tenure_.wake();
}

void Primary::on(const HostId& from, const CallReport& report) {
  bulkhead().run([&] {
    if (!calls_->on(report)) return;
    output_.after_commit([this, from, taken = CallReportTaken{report.vm, report.call, report.sender}] {
      tenure_.context.send(from, taken);
    });
    tenure_.wake();
  });
}

Result<> Primary::may_copy_in() const {
  const bool comes_back = installer_.policy_restarts() && lifecycle_.restart() == nullptr;
  if (restarting()) return fail(Errc::conflict, reason::kAlreadyRestarting, "the VM is restarting");
  if (tenure_.replicated() && !lifecycle_.should_run() && !comes_back) {
    const std::string why = lifecycle_.why_closed();
    return fail(Errc::conflict, reason::kNotRunning, "files can be copied only into a VM that runs, and {}",
                why.empty() ? "its program is held back" : why);
  }
  const std::optional<Vitals> vitals = guest_.vitals();
  if (!vitals || guest_.run()->is_finishing())
    return fail(Errc::unavailable, "the VM's guest is being started or moved");
  if (!vitals->old_kernel) return {};
  return fail(
      Errc::conflict, reason::kOldKernel,
      "an earlier release of Keel started the VM's program, so it takes files only after `keel vm restart`");
}

void Primary::copy_in(uint64_t attempt, const std::vector<Bytes>& pieces, Callback<CopyVerdict> done) {
  if (const Result<> possible = may_copy_in(); !possible) return done(pass_on(possible));
  copies_.send(guest_.run()->machine(), attempt, pieces, std::move(done));
}

void Primary::snapshot_disk(Callback<std::shared_ptr<const DiskSnapshot>> done) {
  output_.snapshot_disk(std::move(done));
}

}  // namespace keel
