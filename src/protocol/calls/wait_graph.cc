#include "protocol/calls/wait_graph.h"

#include <algorithm>
#include <numeric>

#include "base/protobuf.h"

namespace keel {

KEEL_FIELDS(Waits::Item, (1, vm), (2, number), (3, since));
KEEL_FIELDS(Waits, (400, taken), (401, queued), (402, calls), (403, held));

std::string encode_waits(const Waits& waits) { return protobuf::encode(waits); }

Waits decode_waits(std::string answer) {
  return protobuf::decode<Waits>(Bytes(std::move(answer))).value_or(Waits{});
}

WaitGraph::WaitGraph(const std::string& self, const Waits& own, const std::map<std::string, Waits>& others)
    : names_{self}, vms_(1 + others.size()) {
  std::vector<const Waits*> told{&own};
  for (const auto& [name, waits] : others) {
    names_.push_back(name);
    told.push_back(&waits);
  }
  std::vector<std::vector<Pairing>> pairings(told.size());
  for (Index vm = 0; vm < told.size(); ++vm) pairings[vm] = add_outputs(vm, *told[vm]);
  for (const auto& [child, suspects] : pairings.front()) {
    const bool has_called = child && outputs_[*child].state != Output::State::held;
    own_calls_.push_back(has_called ? std::optional(outputs_[*child].number) : std::nullopt);
  }

  std::map<std::pair<std::string_view, uint64_t>, Index> calls;
  for (Index at = 0; at < outputs_.size(); ++at) {
    const Output& output = outputs_[at];
    if (output.state != Output::State::held) calls[{names_[output.caller], output.number}] = at;
  }
  for (Index vm = 0; vm < told.size(); ++vm) {
    for (const Waits::Item& request : told[vm]->queued) {
      if (const auto call = calls.extract({request.vm, request.number})) {
        outputs_[call.mapped()].state = Output::State::queued;
        outputs_[call.mapped()].queued_at = vm;
      }
    }
    for (size_t place = 0; place < pairings[vm].size(); ++place) {
      const auto call = calls.extract({told[vm]->taken[place].vm, told[vm]->taken[place].number});
      if (!call) continue;
      Output& output = outputs_[call.mapped()];
      output.state = Output::State::taken;
      output.child = pairings[vm][place].child;
      output.suspects = pairings[vm][place].suspects;
      if (output.child) outputs_[*output.child].parent = call.mapped();
    }
  }
  measure_descent();
}

std::optional<WaitGraph::Index> WaitGraph::find_vm(const std::string& name) const {
  if (name == names_.front()) return 0;
  const auto found = std::lower_bound(names_.begin() + 1, names_.end(), name);
  if (found == names_.end() || *found != name) return std::nullopt;
  return found - names_.begin();
}

std::vector<WaitGraph::Pairing> WaitGraph::add_outputs(Index vm, const Waits& waits) {
  using enum Output::State;
  std::vector<std::pair<const Waits::Item*, Output::State>> made;
  made.reserve(waits.held.size() + waits.calls.size());
  for (const Waits::Item& write : waits.held) made.emplace_back(&write, held);
  for (const Waits::Item& call : waits.calls) made.emplace_back(&call, under_way);
  std::ranges::stable_sort(made, {}, [](const auto& each) { return each.first->since; });
  // Of requests that were taken together, the first is the likeliest to call first.
  std::vector<size_t> requests(waits.taken.size());
  std::iota(requests.rbegin(), requests.rend(), 0);
  std::ranges::stable_sort(requests, {}, [&](size_t place) { return waits.taken[place].since; });

  std::vector<Pairing> pairings(requests.size());
  std::vector<size_t> unpaired;
  vms_[vm] = {{static_cast<Index>(outputs_.size()), static_cast<Index>(outputs_.size() + made.size())},
              requests.size()};
  auto next = requests.begin();
  for (const auto& [item, state] : made) {
    const auto at = static_cast<Index>(outputs_.size());
    outputs_.push_back({.state = state, .caller = vm, .callee = find_vm(item->vm), .number = item->number});
    for (; next != requests.end() && waits.taken[*next].since <= item->since; ++next) {
      unpaired.push_back(*next);
      pairings[*next].suspects = {at, at};
    }
    if (unpaired.empty()) continue;
    pairings[unpaired.back()].child = at;
    unpaired.pop_back();
    --vms_[vm].at_work;
  }
  // A request could exchange its call with a later request that called before it, or an earlier that called
  // after.
  Index end = 0;
  for (const size_t place : requests) {
    if (const auto child = pairings[place].child)
      pairings[place].suspects.end = end = std::max(end, *child + 1);
  }
  return pairings;
}

// Wrong pairs can form a circle, which has no first call and so stays unmeasured.
void WaitGraph::measure_descent() {
  for (Output& first : outputs_) {
    if (first.parent) continue;
    first.is_from_self = first.caller == 0;
    for (const Output* parent = &first; parent->child; parent = &outputs_[*parent->child]) {
      Output& child = outputs_[*parent->child];
      child.depth = parent->depth + 1;
      child.is_from_self = parent->is_from_self || child.caller == 0;
    }
  }
}

WaitGraph::Reach WaitGraph::reach(const std::string& callee, bool with_suspects) const {
  using enum Output::State;
  Reach reach{std::vector<bool>(outputs_.size())};
  std::set<Index> unseen;
  for (Index at = 0; at < outputs_.size(); ++at) unseen.insert(unseen.end(), at);
  std::vector<Index> next;
  const auto visit = [&](Range range) {
    for (auto at = unseen.lower_bound(range.begin); at != unseen.end() && *at < range.end;
         at = unseen.erase(at))
      next.push_back(*at);
  };
  std::set<std::pair<Index, std::optional<Index>>> outlets;
  const auto visit_outlet = [&](Index from, std::optional<Index> to) {
    if (!outlets.emplace(from, to).second) return;
    bool any = false;
    for (Index at = vms_[from].outputs.begin; at < vms_[from].outputs.end; ++at) {
      if (outputs_[at].state == held || outputs_[at].callee != to) continue;
      visit({at, at + 1});
      any = true;
    }
    reach.meets_work |= !any;
  };

  callee.empty() ? visit(vms_.front().outputs) : visit_outlet(0, find_vm(callee));
  while (!next.empty()) {
    reach.outputs[next.back()] = true;
    const Output& output = outputs_[next.back()];
    next.pop_back();
    if (output.state == held) {
      visit_outlet(output.caller, output.callee);
    } else if (output.child) {
      visit(with_suspects ? output.suspects : Range{*output.child, *output.child + 1});
    } else if (output.state == queued) {
      // It waits for a place, which the end of any request would free.
      const auto [outputs, at_work] = vms_[output.queued_at];
      at_work == 0 && outputs.begin < outputs.end ? visit(outputs) : void(reach.meets_work = true);
    } else {
      reach.meets_work = true;
    }
  }
  return reach;
}

WaitGraph::Trail WaitGraph::follow(const std::string& callee) const {
  const Reach paired = reach(callee, false);
  const Reach suspects = reach(callee, true);
  Trail trail;
  for (Index at = 0; at < outputs_.size(); ++at) {
    if (!suspects.outputs[at]) continue;
    const Output& output = outputs_[at];
    Verdict verdict{Need::suspected, output.depth};
    if (paired.outputs[at] && output.is_from_self && output.depth > 0) verdict.need = Need::call_back;
    if (paired.outputs[at] && !paired.meets_work) verdict.need = Need::knot;
    if (output.state == Output::State::queued && output.queued_at == 0)
      trail.queued[{names_[output.caller], output.number}] = verdict;
    if (output.state != Output::State::held) continue;
    if (output.caller == 0) trail.held[output.number] = verdict;
    if (verdict.need == Need::knot) trail.deepest_held = std::max(trail.deepest_held, output.depth);
  }
  return trail;
}

}  // namespace keel
