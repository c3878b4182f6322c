#include "protocol/calls/vm_calls.h"

#include "base/protobuf.h"
#include "protocol/calls/call_text.h"
#include "protocol/calls/service_reply.h"
#include "protocol/program/http_guest.h"
#include "protocol/wire/senders.h"

namespace keel {

struct EndedCalls {
  std::vector<uint64_t> numbers;
};
KEEL_FIELDS(EndedCalls, (1, numbers));

struct CalleesWord {
  CallAtCallee call = CallAtCallee::untold;
};
KEEL_VALUES(CallAtCallee, CallAtCallee::untold, (0, untold), (1, unheard_of), (2, open), (3, ran),
            (4, refused), (5, forgotten), (6, unanswered));
KEEL_FIELDS(CalleesWord, (400, call));

namespace {

constexpr int kNumberBits = 40;                 // For each generation.
constexpr std::string_view kClosing = "close";  // No call has this body.
constexpr size_t kCallsPerLane = 32;
static_assert(kCallsPerLane <= limits::kAwaitedNumbers);
// A head of the shortest lines doubles when it is written out.
static_assert(limits::kCallBody + 3 * limits::kCallHead <= limits::kWholeMessage);

std::string client_prefix(VmId caller) { return fmt::format("{}{}-", senders::kVm, to_hex(caller.value)); }

CallAtCallee at_callee(const Fate& fate) {
  if (fate.state == Fate::State::not_run) return CallAtCallee::unheard_of;
  if (fate.state == Fate::State::queued || fate.state == Fate::State::taken) return CallAtCallee::open;
  if (fate.state == Fate::State::too_old) return CallAtCallee::forgotten;
  if (!fate.reply) return CallAtCallee::unanswered;
  const ServiceReply reply = read_service_reply(*fate.reply, false);
  switch (reply.kind) {
    case ServiceReply::Kind::response:
      if (is_redirect(reply.status)) return CallAtCallee::refused;
      return is_refusal(reply.status) ? CallAtCallee::unanswered : CallAtCallee::ran;
    case ServiceReply::Kind::not_run:
      return CallAtCallee::refused;
    case ServiceReply::Kind::too_large:
      return CallAtCallee::ran;
    default:
      return CallAtCallee::unanswered;
  }
}

}  // namespace

uint64_t inbox_number(CallId id) { return id.generation.value << kNumberBits | id.number; }

CallId call_numbered(uint64_t number) {
  return {Generation{number >> kNumberBits}, number % (uint64_t{1} << kNumberBits)};
}

bool has_inbox_numbers(Generation generation) { return generation <= call_numbered(UINT64_MAX).generation; }

Submission submission_for(const VmRecord& caller, const Call& call) {
  return {.vm = call.callee,
          .client = client_prefix(caller.id) + (call.has_effect ? std::to_string(call.lane) : "reads"),
          .owner = std::string(senders::kVm) + caller.name,
          .vm_id = call.callee_id,
          .is_question = true};
}

// The callee knows a repeat by its bytes, so an upgrade must not change them for a call that is open.
Submission submission_for(const VmRecord& caller, const Call& call, uint64_t number,
                          const CallRequest& request) {
  Submission submission = submission_for(caller, call);
  submission.number = number;
  submission.is_question = false;
  std::string& text = submission.body;
  text = fmt::format("{}{} {}{} HTTP/1.1\r\n", http_guest::kWholeMark, request.method,
                     request.target.starts_with('/') ? "" : "/", request.target);
  const auto add = [&](std::string_view name, std::string_view value) {
    text.append(name).append(": ").append(value).append("\r\n");
  };
  add("Host", call.callee);
  for (const CallField& field : request.fields) {
    if (!is_keels_field(field.name)) add(field.name, field.value);
  }
  if (!request.body.empty() || !request.only_reads())
    add("Content-Length", std::to_string(request.body.size()));
  add("Connection", "close");
  add("Keel-Caller", caller.name);
  add("Keel-Client", submission.client);
  add("Keel-Number", std::to_string(number));
  text.append("\r\n").append(request.body);
  return submission;
}

Submission callees_question(const std::string& callee, const std::string& caller, const std::string& client,
                            std::vector<uint64_t> numbers) {
  return {.vm = caller,
          .client = client,
          .owner = std::string(senders::kVm) + callee,
          .awaits = Awaits{.numbers = std::move(numbers)},
          .is_question = true};
}

bool is_callees_question(const Submission& submission) {
  return submission.is_question && submission.awaits && senders::is_vm(submission.owner);
}

bool is_client_of(VmId caller, std::string_view client) { return client.starts_with(client_prefix(caller)); }

std::string encode_ended(std::vector<uint64_t> numbers) {
  return protobuf::encode(EndedCalls{std::move(numbers)});
}

std::vector<uint64_t> decode_ended(std::string answer) {
  return protobuf::decode<EndedCalls>(Bytes(std::move(answer))).value_or(EndedCalls{}).numbers;
}

Submission copys_question(const Call& call) {
  return {.vm = call.callee,
          .client = client_prefix(call.original_id) + std::to_string(call.lane),
          .number = inbox_number(call.id),
          .owner = std::string(senders::kVm) + call.original,
          .is_question = true};
}

Submission closing_question(const VmRecord& caller, const Call& call) {
  Submission question = submission_for(caller, call);
  question.number = inbox_number(call.id);
  question.body = kClosing;
  return question;
}

bool closes_number(const Submission& submission) {
  return submission.body == kClosing && senders::is_vm(submission.owner);
}

bool is_about_a_call(const Submission& submission) {
  return submission.is_question && submission.number != 0 && senders::is_vm(submission.owner);
}

std::string encode_at_callee(const Fate& fate) { return protobuf::encode(CalleesWord{at_callee(fate)}); }

CallAtCallee decode_at_callee(std::string answer) {
  return protobuf::decode<CalleesWord>(Bytes(std::move(answer))).value_or(CalleesWord{}).call;
}

void read_present_id(Directory& directory, const std::string& name, Callback<VmId> done) {
  directory.read(name, [done = std::move(done)](const Result<VmRecord>& record) {
    if (!record && record.error().code != Errc::not_found) return done(pass_on(record));
    done(record && !record->goal.deleted ? record->id : VmId{});
  });
}

uint32_t CallLanes::with_room(const std::string& callee) const {
  for (Lane lane{callee, 0};; ++lane.second) {
    const auto found = numbers_.find(lane);
    if (found == numbers_.end() || found->second.size() < kCallsPerLane) return lane.second;
  }
}

void CallLanes::remove(const Lane& lane, CallId id) {
  std::set<uint64_t>& numbers = numbers_[lane];
  numbers.erase(inbox_number(id));
  if (numbers.empty()) numbers_.erase(lane);
}

Awaits CallLanes::next_list(const Lane& lane, Generation generation) {
  const std::set<uint64_t>& numbers = numbers_.at(lane);
  return {.serial = inbox_number({generation, ++lists_}), .numbers = {numbers.begin(), numbers.end()}};
}

}  // namespace keel
