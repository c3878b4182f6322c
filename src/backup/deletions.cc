#include "backup/deletions.h"

#include <sstream>

#include "backup/history.h"

namespace keel::backup {
namespace {

// Whatever its labels are now, the VM may have been backed up once.
Result<> mark_deleted(ObjectStore& store, const VmFolder& vm, int64_t time_ms) {
  return History::open(store, vm).and_then([&](const History& history) -> Result<> {
    const bool known = history.marked(Mark::Kind::began) || !history.listed().empty();
    if (!known || history.marked(Mark::Kind::deleted)) return {};
    return store.put(vm.text(), Mark{Mark::Kind::deleted, time_ms}.text(), "");
  });
}

}  // namespace

Deletions::Deletions(const World& world, const std::string& saved, std::function<void(std::string)> save)
    : world_(world), save_(std::move(save)) {
  std::istringstream lines(saved);
  int64_t time_ms = 0;
  for (std::string folder; lines >> folder >> time_ms;) {
    if (const std::optional<VmFolder> vm = VmFolder::parse(folder)) unmarked_[*vm] = time_ms;
  }
}

void Deletions::add(const VmFolder& vm, int64_t time_ms) {
  if (unmarked_.try_emplace(vm, time_ms).second) save();
  step();
}

void Deletions::save() const {
  std::string text;
  for (const auto& [vm, time_ms] : unmarked_) text += fmt::format("{} {}\n", vm.text(), time_ms);
  save_(std::move(text));
}

void Deletions::step() {
  if (marking_ || unmarked_.empty() || world_.now() < not_before_) return;
  const auto after = unmarked_.upper_bound(last_tried_);
  const auto next = after != unmarked_.end() ? after : unmarked_.begin();
  last_tried_ = next->first;
  marking_ = true;
  const auto then = lifetime_.guard([this](const Result<>& marked) {
    marking_ = false;
    if (!marked) return void(not_before_ = world_.now() + kRetryAfter);
    unmarked_.erase(last_tried_);
    save();
  });
  world_.send([store = world_.store, vm = next->first, time_ms = next->second, then] {
    return std::bind_front(then, mark_deleted(*store, vm, time_ms));
  });
}

}  // namespace keel::backup
