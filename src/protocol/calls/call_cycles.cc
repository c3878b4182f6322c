#include "protocol/calls/call_cycles.h"

#include "protocol/wire/senders.h"

namespace keel {
namespace {

constexpr std::string_view kClient = "vm:waits";
constexpr Duration kPauseForEachItem = 100us;  // So that long answers take little of a link.

}  // namespace

bool asks_for_waits(const Submission& submission) {
  return submission.is_question && submission.client == kClient && senders::is_vm(submission.owner);
}

void CallCycles::refresh(const Waits& own) {
  std::set<std::string> reached;
  for (std::vector<const Waits*> next{&own}; !next.empty();) {
    const Waits& waits = *next.back();
    next.pop_back();
    for (const Waits::Item& call : waits.calls) {
      if (call.vm != self_ && reached.insert(call.vm).second) next.push_back(&others_[call.vm]);
    }
  }
  const auto is_gone = [&](const auto& each) { return !reached.contains(each.first); };
  std::erase_if(others_, is_gone);
  std::erase_if(questions_, is_gone);
  for (const std::string& vm : reached) ask(vm);
}

void CallCycles::ask(const std::string& vm) {
  Question& question = questions_[vm];
  if (!question.due || context_.now() < *question.due) return;
  question.due.reset();
  context_.submit({.vm = vm,
                   .client = std::string(kClient),
                   .owner = std::string(senders::kVm) + self_,
                   .is_question = true},
                  question.life.guard([this, vm, &question](Result<std::string> answer) {
                    const Waits& waits = others_[vm] = decode_waits(std::move(answer).value_or(""));
                    question.due = context_.now() + timing::kTick +
                                   kPauseForEachItem * static_cast<int64_t>(waits.size());
                  }),
                  nullptr);
}

}  // namespace keel
