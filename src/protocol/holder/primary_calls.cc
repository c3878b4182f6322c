// What operators, earlier holders and callees ask of a primary about its calls (calls/calls.h), and what it
// asks of its own callers.
#include "protocol/calls/calls.h"
#include "protocol/holder/primary.h"
#include "protocol/wire/senders.h"

namespace keel {

OutletNames Primary::outlets_in_use() const {
  OutletNames names = streams_.in_use();
  add_missing(names, calls_->outlets_in_use());
  return names;
}

bool Primary::held_up(const std::string& outlet) const {
  return std::ranges::count(streams_.in_use(), outlet) > 0 ? streams_.held_up(outlet)
                                                           : calls_->cannot_reach(outlet);
}

void Primary::list_calls(Callback<CallList> done) {
  after_commit([done = std::move(done), list = calls_->list()] { done(list); });
}

void Primary::resolve_call(CallId id, Resolution resolution, Callback<> done) {
  commit_change(calls_->resolve(id, resolution), std::move(done));
}

void Primary::give_up_call(CallId id, Callback<GivenUp> done) {
  calls_->give_up(id, std::move(done));
  wake();
}

void Primary::on(const HostId& from, const CallReport& report) {
  if (!calls_->on(report)) return;
  after_commit([this, from, taken = CallReportTaken{report.vm, report.call, report.sender}] {
    context_.send(from, taken);
  });
  wake();
}

void Primary::answer_callee(const Submission& question, Callback<std::string> done) {
  if (!is_client_of(local_.meta().vm, question.client))
    return done(fail(Errc::not_found, "{} is now another VM", question.vm));
  commit_change({},
                [done = std::move(done), ended = encode_ended(calls_->ended_among(question.awaits->numbers))](
                    const Result<>&) { done(ended); });
}

void Primary::answer_caller(const Submission& question, Callback<std::string> done) {
  trace(question, [done = std::move(done)](const Result<Fate>& fate) { done(fate.map(encode_at_callee)); });
}

void Primary::ask_calling_vms() {
  for (const auto& [session, list] : inbox_.waiting_clients().questions_for_vms(context_.now()))
    ask_calling_vm(session, list.numbers);
}

void Primary::ask_calling_vm(const Awaited::Session& session, const std::vector<uint64_t>& numbers) {
  const std::function<void(const std::vector<uint64_t>&)> conclude =
      questions_life_.guard([this, session](const std::vector<uint64_t>& ended) {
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
  context_.submit(callees_question(local_.meta().name, caller, session.client, numbers), answered, nullptr);
}

}  // namespace keel
