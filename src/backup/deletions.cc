#include "backup/deletions.h"

#include <sstream>

#include "backup/history.h"
#include "storage/try.h"

namespace keel::backup {
namespace {

bool is_empty(const History& history) {
  return !history.marked(Mark::Kind::began) && history.listed().empty();
}

// A copy knows its originals only by their ids, and they may have had other names.
Result<History> open_by_id(ObjectStore& store, const VmFolder& likely) {
  Result<History> history = History::open(store, likely);
  if (!history || !is_empty(*history)) return history;
  const Result<std::vector<std::string>> folders = store.folders("");
  KEEL_TRY(folders);
  for (const std::string& folder : *folders) {
    const std::optional<VmFolder> vm = VmFolder::parse(folder);
    if (vm && vm->id == likely.id) return History::open(store, *vm);
  }
  return History::open(store,
                       likely);  // This fails if that was the bare folder of a share that has just gone.
}

// Whatever its labels are now, the VM may have been backed up once.
Result<> mark_deleted(ObjectStore& store, const VmFolder& named, const Deletion& deletion) {
  const Result<History> history = deletion.replaced ? open_by_id(store, named) : History::open(store, named);
  KEEL_TRY(history);
  if (!deletion.begun && is_empty(*history)) return {};
  const VmFolder& vm = history->vm();
  Generation last = deletion.generation;
  for (const StoredObject& object : history->listed()) {
    if (deletion.replaced) last = std::max(last, object.position.generation);
  }
  const uint64_t highest = history->listed().empty() ? 0 : history->listed().front().number;
  const Mark::Kind kind = deletion.set_aside ? Mark::Kind::set_aside : Mark::Kind::ended;
  if (last)
    KEEL_TRY(
        store.put(vm.text(), Mark{kind, deletion.time_ms, last, highest, deletion.checkpoint}.text(), ""));
  if (deletion.set_aside || history->marked(Mark::Kind::deleted)) return {};
  return store.put(vm.text(), Mark{Mark::Kind::deleted, deletion.time_ms}.text(), "");
}

}  // namespace

Deletions::Deletions(const World& world, const std::string& saved, std::function<void(std::string)> save)
    : world_(world), save_(std::move(save)) {
  std::istringstream lines(saved);
  Deletion next;
  uint64_t number = 0;
  for (std::string word; lines >> word >> number;) {
    if (word == "generation") next.generation = {number};
    if (word == "begun") next.begun = number != 0;
    if (word == "replaced") next.replaced = number != 0;
    if (word == "aside") next.set_aside = number != 0;
    if (word == "checkpoint") next.checkpoint = number;
    next.time_ms = static_cast<int64_t>(number);
    if (const std::optional<VmFolder> vm = VmFolder::parse(word)) unmarked_[*vm] = std::exchange(next, {});
  }
}

void Deletions::add(const VmFolder& vm, const Deletion& deletion) {
  if (!unmarked_.contains(vm) || unmarked_.at(vm).generation < deletion.generation) {
    unmarked_[vm] = deletion;
    save();
  }
  step();
}

// Each line is a word and a number. 0.5.0 skips those that name no VM.
void Deletions::save() const {
  std::string text;
  for (const auto& [vm, each] : unmarked_)
    text += fmt::format("generation {}\nbegun {:d}\nreplaced {:d}\naside {:d}\ncheckpoint {}\n{} {}\n",
                        each.generation, each.begun, each.replaced, each.set_aside, each.checkpoint,
                        vm.text(), each.time_ms);
  save_(std::move(text));
}

void Deletions::step() {
  if (marking_ || unmarked_.empty() || world_.now() < not_before_) return;
  const auto after = unmarked_.upper_bound(last_tried_);
  const auto next = after != unmarked_.end() ? after : unmarked_.begin();
  last_tried_ = next->first;
  marking_ = true;
  const auto then = lifetime_.guard([this, generation = next->second.generation](const Result<>& marked) {
    marking_ = false;
    if (!marked) return void(not_before_ = world_.now() + kRetryAfter);
    if (unmarked_.at(last_tried_).generation == generation) unmarked_.erase(last_tried_);
    save();
  });
  world_.send([store = world_.store, vm = next->first, deletion = next->second, then] {
    return std::bind_front(then, mark_deleted(*store, vm, deletion));
  });
}

}  // namespace keel::backup
