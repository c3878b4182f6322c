// Sending a call to another VM (vm_calls.h), and what each answer of its inbox means.
//
// Only one VM's inbox can know a repeat. So a call is bound to its callee's id in the checkpoint that names
// its sender, and passes to a later VM of that name only if no attempt can have arrived.
#include <boost/algorithm/string/predicate.hpp>
#include <ranges>

#include "protocol/calls/calls.h"
#include "protocol/calls/service_reply.h"
#include "protocol/ports/kernel_notes.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/reasons.h"

namespace keel {
namespace {

// The callee's program knows itself by its VM's name, and the caller's knows it by the outlet's URL.
void lead_back(std::string& head, const Call& call) {
  const size_t begin = find_location(head).value_or(head.size());
  const std::string_view location = std::string_view(head).substr(begin);
  const std::string origin = "http://" + call.callee;
  const bool is_path = location.starts_with('/') && !location.starts_with("//");
  if (is_path || boost::istarts_with(location, origin + '/'))
    head.replace(begin, is_path ? 0 : origin.size(), http_guest::outlet_url() + '/' + call.outlet);
}

}  // namespace

// This host's record may be of a VM that was deleted long ago, and a call to that one would end in doubt.
bool Calls::bind(Call& call) const {
  const VmRecord* known = call.callee_id ? nullptr : context_.directory.find(call.callee);
  if (known != nullptr && !known->goal.deleted &&
      (!call.has_effect || (has_connection(call) && routes_.at(call.outlet).callee == known->id)))
    call.callee_id = known->id;
  return static_cast<bool>(call.callee_id);
}

void Calls::step_to_vm(Call call) {
  const CallId id = call.id;
  // The callee would take a number that has wrapped around for an earlier call's.
  if (!has_inbox_numbers(record_.generation)) {
    return end_with(call, may_have_arrived(call) ? CallError::in_doubt : CallError::not_sent,
                    "cannot be called by a VM of so high a generation");
  }
  if (call.callee_id && (!call.has_effect || is_mine(call))) return submit(call);
  if (!may_claim(call)) return schedule(id, context_.now() + timing::kRetry);
  if (bind(call)) return commit_binding(std::move(call));
  ask_callee(id, submission_for(record_, call), [this, id](const Result<std::string>& answer) {
    const Result<Numbering> found = answer.and_then(decode_numbering);
    if (!found && found.error().code != Errc::not_found)
      return wait_for_callee(id, Delivery::unsent, found.error());
    if (found) note_callee(book_.find(id)->outlet, found->vm);
    follow_name(*book_.find(id), found ? found->vm : VmId{});
  });
}

void Calls::note_callee(const std::string& outlet, VmId callee) {
  routes_[outlet].reached_at = context_.now();
  routes_[outlet].callee = callee;
}

void Calls::commit_binding(Call call) {
  const CallId id = call.id;
  if (call.has_effect && may_claim(call)) claim(call);
  book_.put(std::move(call));
  await_commit(id);
}

// `done` may run at once, or inside the callee's own primary. So it sends nothing, and leaves that to `pump`.
void Calls::ask_callee(CallId id, Submission submission, Callback<std::string> done) {
  Open& open = open_.at(id);
  open.state = Open::State::flying;
  const std::weak_ptr flight = open.flight = std::make_shared<Flight>();
  const auto has_left = [flight] { return flight.expired(); };
  context_.submit(std::move(submission),
                  hooks_.bulkhead.guard([has_left, done = std::move(done)](Result<std::string> reply) {
                    if (!has_left()) done(std::move(reply));
                  }),
                  has_left);
}

void Calls::submit(const Call& call) {
  const CallId id = call.id;
  const Result<CallRequest> request = parse_call(book_.request(id));
  if (!request) return doubt(call, "its request is damaged");  // Only an import can bring that.
  Submission submission = submission_for(record_, call, number_at_callee(id), *request);
  // A read's reply need not be kept, so a caller that is away holds no room with those.
  if (call.has_effect) submission.awaits = lanes_.next_list({call.callee, call.lane}, record_.generation);
  ask_callee(
      id, std::move(submission), [this, id, to_head = request->method == "HEAD"](Result<std::string> reply) {
        if (reply == kNoMemoryInRing) {
          return on_not_run(
              *book_.find(id),
              "has no memory for it, and stands still in a ring of calls: see `keel vm set --concurrency`");
        }
        reply ? on_reply(*book_.find(id), read_service_reply(std::move(*reply), to_head))
              : on_refusal(*book_.find(id), reply.error());
      });
}

void Calls::on_reply(const Call& call, ServiceReply reply) {
  note_callee(call.outlet, call.callee_id);
  switch (reply.kind) {
    case ServiceReply::Kind::response: {
      lead_back(reply.head, call);
      Attempt answer{.delivery = Delivery::answered,
                     .status = static_cast<uint32_t>(reply.status),
                     .response = Bytes(std::move(reply.head) + "\r\n" + reply.body)};
      if (call.callers.empty() || !hooks_.is_crowded()) return on_attempt(call.id, std::move(answer));
      withheld_[number_at_callee(call.id)] = {call.id, std::move(answer)};
      return;
    }
    case ServiceReply::Kind::not_run:
      return on_not_run(call, "needs a restart before it can take calls");
    case ServiceReply::Kind::too_large:
      open_.at(call.id).effect = Effect::ran;
      return end_with(call, CallError::too_large, "answered, but its response is over the limit");
    case ServiceReply::Kind::no_response:
    case ServiceReply::Kind::malformed:
      return end_with(call, CallError::in_doubt, "took it, and its program gave no whole response");
  }
}

void Calls::on_refusal(const Call& call, const Error& error) {
  const CallId id = call.id;
  Open& open = open_.at(id);
  switch (error.code) {
    case Errc::abandoned:
      return end_with(call, CallError::in_doubt,
                      "took it, and its program or an operator ended it without a response");
    case Errc::not_found:
      return read_present_id(context_.directory, call.callee,
                             hooks_.bulkhead.guard([this, id, error, flight = std::weak_ptr(open.flight)](
                                                       const Result<VmId>& present) {
                               if (flight.expired()) return;
                               const Call& now = *book_.find(id);
                               present&&* present != now.callee_id
                                   ? follow_name(now, *present)
                                   : wait_for_callee(id, Delivery::unsent, error);
                             }));
    case Errc::too_old:
    case Errc::conflict:
      if (!call.has_effect && !call.is_single_use) {
        open.sent_as = next_id();
        break;
      }
      if (error.is(reason::kOnlyTry) && !may_have_arrived(call))
        return end_with(call, CallError::not_sent, "no longer takes its number");
      return end_with(call, CallError::in_doubt, "no longer knows whether it ran");
    case Errc::invalid:
      // An earlier attempt could yet meet a later program, which has a port.
      if (!may_have_arrived(call)) return on_not_run(call, "has no HTTP port");
      break;
    default:
      break;
  }
  wait_for_callee(id, error.code == Errc::unknown ? Delivery::unknown : Delivery::unsent, error);
}

// A forced recovery can make a VM forget that it ran a call, and even one attempt may reach it both before
// and after that. So its word is proof only while it has the generation that it had at first.
void Calls::on_not_run(const Call& call, std::string why) {
  if (!call.has_effect) return end_with(call, CallError::not_sent, why);
  const CallId id = call.id;
  context_.directory.read(
      call.callee,
      hooks_.bulkhead.guard([this, id, why = std::move(why),
                             flight = std::weak_ptr(open_.at(id).flight)](const Result<VmRecord>& callee) {
        if (flight.expired()) return;
        if (!callee && callee.error().code != Errc::not_found)
          return wait_for_callee(id, Delivery::unknown, callee.error());
        const Call& now = *book_.find(id);
        if (callee && callee->id == now.callee_id && callee->generation == now.callee_generation)
          return end_with(now, CallError::not_sent, why);
        end_with(now, CallError::in_doubt,
                 why + ". It has changed its primary since, and may have run it before");
      }));
}

void Calls::wait_for_callee(CallId id, Delivery delivery, const Error& error) {
  on_attempt(id, {delivery, fmt::format("{}: {}", book_.find(id)->callee, error.message)});
}

void Calls::follow_name(Call call, VmId present) {
  if (call.has_effect && may_have_arrived(call))
    return end_with(call, CallError::in_doubt, "was deleted, and may have run it before that");
  if (!present) return end_with(call, CallError::not_sent, "does not exist");
  call.callee_id = present;
  commit_binding(std::move(call));
  hooks_.cut();
}

void Calls::end_with(const Call& call, CallError error, std::string_view what_callee_did) {
  const std::string why = fmt::format("the VM {} {}", call.callee, what_callee_did);
  if (call.has_effect && error != CallError::not_sent) return doubt(call, why, error);
  end_without_effect(call, error, why);
}

std::vector<Waits::Item> Calls::awaited_at_vms() const {
  std::vector<Waits::Item> awaited;
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (call.is_to_vm() && !call.callers.empty() && open.state != Open::State::answered)
      awaited.push_back({call.callee, number_at_callee(id), open.since});
  }
  return awaited;
}

std::vector<uint64_t> Calls::withheld() const {
  const auto numbers = std::views::keys(withheld_);
  return {numbers.begin(), numbers.end()};
}

void Calls::give_answer(uint64_t number) {
  if (auto answer = withheld_.extract(number); answer && !handed_over_)
    on_attempt(answer.mapped().first, std::move(answer.mapped().second));
}

std::string Calls::callee_at(size_t outlet) const {
  const OutletNames& outlets = journal_.state().outlets;
  return outlet < outlets.size() ? context_.ports.outlets.callee_of(outlets[outlet]) : "";
}

// The kernel counts a little differently, so this errs towards yes.
bool Calls::may_fill_an_outlet() const {
  const size_t shares = 2 * journal_.state().outlets.size();
  size_t bytes = 0;
  for (const auto& [id, open] : open_) {
    const Call& call = *book_.find(id);
    if (call.is_to_vm()) bytes += call.callers.size() * book_.request(id).size();
  }
  return bytes > 0 &&
         (shares * bytes >= limits::kOpenCallBytes || shares * book_.callers() >= limits::kOpenSwaps);
}

bool Calls::has_room_at(const std::string& callee) const {
  const OutletNames& outlets = journal_.state().outlets;
  return book_.callers() < kernel_notes::kMostCalls &&
         std::ranges::all_of(outlets, [&](const std::string& outlet) {
           return context_.ports.outlets.callee_of(outlet) != callee ||
                  book_.has_room(outlet, outlets.size());
         });
}

Time Calls::last_end_at(const std::string& callee) const {
  Time last = kLongAgo;
  for (const auto& [outlet, route] : routes_) {
    if (context_.ports.outlets.callee_of(outlet) == callee) last = std::max(last, route.ended_at);
  }
  return last;
}

// A deposed holder knows nothing of its successor's calls.
std::vector<uint64_t> Calls::ended_among(std::vector<uint64_t> numbers) const {
  std::erase_if(numbers, [this](uint64_t number) {
    const CallId id = call_numbered(number);
    return id.generation > record_.generation || open_.contains(id);
  });
  return numbers;
}

}  // namespace keel
