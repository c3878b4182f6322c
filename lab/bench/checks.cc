#include "bench/checks.h"

#include <map>
#include <unordered_map>
#include <unordered_set>

namespace keel::bench {
namespace {

// Checks 1, 2, 3 and the end state, for one VM.
class VmCheck {
 public:
  VmCheck(const VmHistory& vm, Seconds end, Findings& findings)
      : vm_(vm),
        end_(end),
        findings_(findings),
        decided_(vm.instructions.size()),
        swaps_(vm.instructions.size()) {}

  std::vector<Decided> run() && {
    match_decisions();
    for (uint32_t id = 0; id < vm_.instructions.size(); ++id) check_outcome(id);
    for (const std::string& wrong : vm_.wrong_answers) violation("check 1", "{}", wrong);
    check_numbers();
    check_line();
    check_end();
    findings_.unsettled += unsettled_ ? 1 : 0;
    return std::move(decided_);
  }

 private:
  // A stamp says whose swap a decision is. For a toggle, only a receipt can.
  void match_decisions() {
    std::unordered_map<uint64_t, load::Stamp> claimed;
    uint64_t unanswered_swaps = 0;
    for (uint32_t id = 0; id < vm_.instructions.size(); ++id) {
      const Sent& sent = vm_.instructions[id];
      if (!sent.receipt && sent.sent != kNever) unanswered_swaps += swaps_in(sent);
      for (size_t step = 0; sent.receipt && step < sent.receipt->swaps.size(); ++step) {
        claimed[sent.receipt->swaps[step].number] = {sent.receipt->fresh, id, static_cast<uint16_t>(step)};
      }
    }
    const Decision* previous = nullptr;
    for (const Decision& decision : vm_.decisions) {
      check_order(previous, decision);
      previous = &decision;
      if (decision.stamp) {
        attribute(decision, *decision.stamp);
      } else if (const auto claim = claimed.find(decision.number); claim != claimed.end()) {
        attribute(decision, claim->second);
      } else if (unanswered_swaps > 0) {
        --unanswered_swaps;
      } else {
        ++findings_.duplicated;
        describe("check 1", "swap {} belongs to no instruction", decision.number);
      }
    }
  }

  void check_order(const Decision* previous, const Decision& decision) {
    const uint64_t expected = previous == nullptr ? 1 : previous->number + 1;
    if (decision.number != expected) {
      violation("check 1", "the bank decided swap {} in place of {}", decision.number, expected);
    }
    if (previous != nullptr && decision.generation < previous->generation) {
      violation("check 4", "the bank took swap {} from generation {}, after {}", decision.number,
                decision.generation, previous->generation);
    }
  }

  void attribute(const Decision& decision, const load::Stamp& stamp) {
    if (stamp.instruction >= swaps_.size() || stamp.step >= swaps_in(vm_.instructions[stamp.instruction])) {
      violation("check 1", "swap {} is of an instruction that nobody sent", decision.number);
      return;
    }
    if (stamp.step == 0) numbers_seen_.push_back(stamp.fresh);
    std::vector<Swap>& swaps = swaps_[stamp.instruction];
    if (stamp.step < swaps.size()) {
      ++findings_.duplicated;
      describe("check 1", "instruction {} was decided as swap {} and again as {}", stamp.instruction,
               swaps[stamp.step].number, decision.number);
    } else if (stamp.step > swaps.size()) {
      violation("check 1", "the chain of instruction {} was decided out of order", stamp.instruction);
    } else {
      swaps.push_back({decision.number, decision.digest, stamp.fresh, decision.at});
    }
  }

  void check_outcome(uint32_t id) {
    const Sent& sent = vm_.instructions[id];
    const std::vector<Swap>& swaps = swaps_[id];
    const bool complete = swaps.size() == swaps_in(sent);
    if (!swaps.empty()) decided_[id].first = swaps.front().at;
    if (complete) decided_[id].last = swaps.back().at;
    if (vm_.chain > 1) std::ranges::transform(swaps, std::back_inserter(decided_[id].steps), &Swap::at);

    const bool answered = sent.receipt || sent.answered != kNever;
    if (answered && !complete) {
      ++findings_.lost;
      describe("check 1", "instruction {}, due at {:.3f} s, has no outcome at the bank, {}", id,
               sent.scheduled,
               sent.receipt ? "though its client got one" : "and its client was refused for good");
      return;
    }
    if (!answered || (sent.scheduled <= end_ && sent.answered > end_)) note_overdue(id);
    if (!answered) return;

    const auto same = [](const load::SwapSeen& seen, const Swap& swap) {
      return seen.number == swap.number && seen.digest == swap.digest;
    };
    if (!sent.receipt) {
      violation("check 1", "the client's answer to instruction {} was not its outcome", id);
    } else if (sent.receipt->instruction != id || !std::ranges::equal(sent.receipt->swaps, swaps, same)) {
      violation("check 1", "the client and the bank disagree on the outcome of instruction {}", id);
    } else if (std::ranges::count(swaps, sent.receipt->fresh, &Swap::fresh) != std::ssize(swaps)) {
      violation("check 2", "the client and the bank saw different numbers for instruction {}", id);
    }
  }

  // Its client was still waiting at the end.
  void note_overdue(uint32_t id) {
    const Sent& sent = vm_.instructions[id];
    if (sent.probe && sent.sent == kNever) return;
    if (decided_[id].last > end_) {
      ++findings_.undecided;
      note("undecided", "the bank had not decided instruction {}, due at {:.3f} s, by the end", id,
           sent.scheduled);
    } else {
      ++findings_.unanswered;
      note("unanswered", "the client did not have the outcome of instruction {} by the end", id);
    }
  }

  // The guest draws a number as it issues an instruction's first swap, so both lists have one order.
  void check_numbers() {
    if (!vm_.audit) return;
    const size_t folded = std::min<size_t>(vm_.audit->folded, numbers_seen_.size());
    uint64_t digest = 0;
    for (size_t i = 0; i < folded; ++i) digest = load::mix(digest, numbers_seen_[i]);
    if (digest != vm_.audit->folded_digest) {
      violation("check 2", "the guest's first {} numbers are not those that the bank saw", vm_.audit->folded);
    }
    const std::unordered_set<uint64_t> kept(vm_.numbers.begin(), vm_.numbers.end());
    if (kept.size() != vm_.numbers.size()) violation("check 2", "the guest drew the same number twice");
    const uint64_t before = findings_.violations;
    for (size_t i = folded; i < numbers_seen_.size(); ++i) {
      if (kept.contains(numbers_seen_[i])) continue;
      violation("check 2", "the bank saw the number {:016x}, which the guest does not have",
                numbers_seen_[i]);
    }
    const bool same_count = vm_.numbers.size() == numbers_seen_.size() - folded;
    if (findings_.violations == before && same_count &&
        !std::equal(vm_.numbers.begin(), vm_.numbers.end(), numbers_seen_.begin() + std::ptrdiff_t(folded))) {
      violation("check 1", "the bank decided the instructions in another order than the guest's");
    }
    if (vm_.audit->swaps != vm_.decisions.size()) {
      violation("check 1", "the guest issued {} swaps and the bank decided {}", vm_.audit->swaps,
                vm_.decisions.size());
    }
  }

  // All replies must lie on one line of history, which ends in the audit.
  void check_line() {
    std::vector<load::Link> links;
    std::string_view damage;
    const auto take = [&](const load::Link& link, const load::Damage& found) {
      links.push_back(link);
      if (found.count > 0 && damage.empty()) damage = found.first;
    };
    for (const Sent& sent : vm_.instructions) {
      if (sent.receipt) take(sent.receipt->link, sent.receipt->damage);
    }
    if (vm_.audit) {
      take(vm_.audit->link, vm_.audit->damage);
    } else {
      unsettled("the guest was still busy or did not answer, so its memory and disk were not audited");
    }
    if (!damage.empty()) violation("check 3", "{}", damage);

    std::ranges::sort(links, {}, &load::Link::place);
    for (size_t i = 1; i < links.size(); ++i) {
      const uint64_t step = links[i].place - links[i - 1].place;
      if (step == 0 || (step == 1 && links[i].before != links[i - 1].after)) {
        violation("check 3", "the guest went back to before its reply {}, which had been released",
                  links[i - 1].place);
      }
    }
  }

  void check_end() {
    if (vm_.running_on.empty()) unsettled("no host said that it runs the VM");
    if (vm_.running_on.size() > 1) {
      violation("check 5", "it ends running on {} hosts: [{}]", vm_.running_on.size(),
                fmt::join(vm_.running_on, ", "));
    }
    if (vm_.replicas.size() != 3) unsettled("it ends with {} replicas", vm_.replicas.size());
    const auto first = std::ranges::find_if(vm_.replicas, &ReplicaEnd::stable);
    for (const ReplicaEnd& replica : vm_.replicas) {
      if (!replica.stable) {
        unsettled("its replica on {} did not come to rest", replica.host);
      } else if (replica.digests != first->digests) {
        violation("check 5", "its replicas differ: {} has {} and {} has {}", first->host, first->digests,
                  replica.host, replica.digests);
      }
    }
  }

  size_t swaps_in(const Sent& sent) const { return sent.probe ? 1 : std::max(vm_.chain, 1U); }

  template <class... Args>
  void describe(std::string_view check, fmt::format_string<Args...> format, Args&&... args) {
    findings_.describe(check, vm_.label, fmt::format(format, std::forward<Args>(args)...));
  }
  template <class... Args>
  void violation(std::string_view check, fmt::format_string<Args...> format, Args&&... args) {
    findings_.violation(check, vm_.label, fmt::format(format, std::forward<Args>(args)...));
  }
  // An overloaded run has these for every VM, and they must leave room for the proof of a broken promise.
  template <class... Args>
  void note(std::string_view kind, fmt::format_string<Args...> format, Args&&... args) {
    if (findings_.descriptions.size() < Findings::kMostDescribed / 2)
      describe(kind, format, std::forward<Args>(args)...);
  }
  template <class... Args>
  void unsettled(fmt::format_string<Args...> format, Args&&... args) {
    unsettled_ = true;
    note("unsettled", format, std::forward<Args>(args)...);
  }

  struct Swap {
    uint64_t number = 0;
    uint64_t digest = 0;
    uint64_t fresh = 0;
    Seconds at = 0;
  };

  const VmHistory& vm_;
  Seconds end_;
  Findings& findings_;
  bool unsettled_ = false;
  std::vector<Decided> decided_;
  std::vector<std::vector<Swap>> swaps_;
  std::vector<uint64_t> numbers_seen_;
};

void check_events(const History& history, Findings& findings) {
  std::map<std::string_view, uint64_t> promised;  // By replica id, which outlives a restart.
  std::map<std::pair<VmIndex, uint64_t>, std::string_view> holders;
  for (const HostEvent& event : history.events) {
    if (!event.vm) continue;
    const std::string& label = history.vms[*event.vm].label;
    if (event.kind == "promised" || event.kind == "accepted") {
      uint64_t& highest = promised[event.replica];
      if (event.generation < highest) {
        findings.violation("check 4", label,
                           fmt::format("its replica on {} {} generation {} at {:.3f} s, after {}", event.host,
                                       event.kind, event.generation, event.at, highest));
      }
      if (event.kind == "promised") highest = std::max(highest, event.generation);
    } else if (event.kind == "resumed") {
      const std::string_view first =
          holders.try_emplace({*event.vm, event.generation}, event.host).first->second;
      if (first == event.host) continue;
      findings.violation(
          "check 5", label,
          fmt::format("generation {} ran on {} and on {}", event.generation, first, event.host));
    } else if (event.kind == "halted" || event.kind == "guest_exited") {
      findings.violation(
          "check 5", label,
          fmt::format("{} on {} at {:.3f} s: {}", event.kind, event.host, event.at, event.detail));
    }
  }
}

}  // namespace

void Findings::describe(std::string_view check, std::string_view subject, std::string_view what) {
  // A few for each check and subject, so that one flood does not hide the other findings.
  constexpr ptrdiff_t kMostAlike = 3;
  const std::string heading = fmt::format("{}: {}: ", check, subject);
  const auto alike = [&](const std::string& line) { return line.starts_with(heading); };
  if (descriptions.size() < kMostDescribed && std::ranges::count_if(descriptions, alike) < kMostAlike) {
    descriptions.push_back(heading + std::string(what));
  }
}

void Findings::violation(std::string_view check, std::string_view subject, std::string_view what) {
  ++violations;
  describe(check, subject, what);
}

DecisionTimes check(const History& history, Findings& findings) {
  for (const std::string& mishap : history.mishaps) findings.violation("run", "cluster", mishap);
  check_events(history, findings);
  DecisionTimes times;
  for (const VmHistory& vm : history.vms) {
    times.push_back(VmCheck(vm, history.end, findings).run());
    if (vm.resent > 0)
      findings.describe("check 1", vm.label, fmt::format("{} swaps were sent again", vm.resent));
  }
  return times;
}

}  // namespace keel::bench
