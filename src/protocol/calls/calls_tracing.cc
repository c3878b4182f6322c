// What became of the calls that had a key.
#include "protocol/calls/calls.h"
#include "protocol/devices/secrets.h"
#include "protocol/program/outlets.h"

namespace keel {
namespace {

using State = TracedCall::State;

State state_of(Effect effect, uint32_t status) {
  if (effect == Effect::may_have_run) return State::unknown;
  if (effect == Effect::ran) return State::ran;
  return status == 0 ? State::not_sent : State::refused;
}

}  // namespace

void Calls::describe_in_trace(const Call& call, TracedCall& traced) const {
  traced.id = call.id;
  traced.outlet = call.outlet;
  traced.status = call.status;
  if (const Result<CallRequest> request = parse_call(book_.request(call.id)))
    traced.request = request->method + ' ' + Secrets(journal_.state()).hide(request->target);

  const auto open = open_.find(call.id);
  if (open != open_.end() && open->second.state == Open::State::answered) {
    traced.status = open->second.last.status;
    traced.state = state_of(open->second.effect, traced.status);
  } else if (call.stage == CallStage::in_doubt) {
    traced.state = State::in_doubt;
    traced.why = call.why;
  } else if (open != open_.end() && call.effect == Effect::may_have_run) {
    traced.state = State::open;
    traced.status = open->second.last_status;
    traced.why = what_happened(call);
  } else {
    traced.state = state_of(call.effect, call.status);
  }
}

std::vector<TracedCall> Calls::trace(const std::string& key) {
  // An outlet keeps its keys when the program or the host no longer has it.
  std::set<std::string> outlets;
  for (std::string& name : context_.ports.outlets.names_for_calls()) outlets.insert(std::move(name));
  if (const auto& program = journal_.state().program) {
    for (std::string& name : http_outlets_in(program->environment)) outlets.insert(std::move(name));
  }
  std::vector<TracedCall> all;
  for (const std::string& outlet : outlets) {
    if (const std::optional<Call> past = pages_->with_key(outlet, key))
      all.push_back({.outlet = outlet, .state = State::ran, .status = past->status});
  }

  std::map<CallId, TracedCall> recent = attempts_.with_key(key);
  for (const auto& [id, call] : book_.all()) {
    const bool has_faded = call.read_as != 0 && !call.key_is_programs;
    if (call.key == key && call.has_effect && !has_faded) describe_in_trace(call, recent[id]);
  }
  for (auto& [id, call] : recent) all.push_back(std::move(call));
  return all;
}

std::optional<Duration> Calls::age_of_oldest() const {
  for (const auto& [id, open] : open_) {
    if (open.state != Open::State::answered && book_.find(id)->has_effect)
      return open.earlier + (context_.now() - open.since);
  }
  return std::nullopt;
}

void Calls::record_ages() {
  std::vector<std::pair<CallId, Duration>> ages;
  for (const auto& [id, open] : open_) {
    if (open.state != Open::State::answered && book_.find(id)->has_effect)
      ages.emplace_back(id, open.earlier + (context_.now() - open.since));
  }
  ages_.record(ages);
}

}  // namespace keel
