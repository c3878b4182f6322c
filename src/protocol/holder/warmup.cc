#include "protocol/holder/warmup.h"

namespace keel {
namespace {

constexpr Duration kStayWarm = 2s;

}  // namespace

void Warmup::on(const HostId& from, const Prepare& prepare) {
  if (!local_.admit(from, prepare.route) || !local_.images_will_hold()) return;
  if (!reading_ && !journal_) local_.note(EventKind::preparing, local_.meta().promised);
  begin();
  answer_ = {from, {prepare.route}};
  unhurried_ = prepare.unhurried;
  if (unhurried_ && memory_ == Memory::untouched) {
    memory_ = Memory::loading;
    context_.ports.machines.preload(local_.meta().vm, life_.guard([this] {
      memory_ = Memory::loaded;
      answer_if_warm();
    }));
  }
  answer_if_warm();
}

void Warmup::answer_if_warm() {
  if (!journal_ || (unhurried_ && memory_ != Memory::loaded)) return;
  if (const auto answer = std::exchange(answer_, std::nullopt)) context_.send(answer->first, answer->second);
}

void Warmup::begin() {
  const auto holding = local_.images_will_hold();
  if (!holding) return;
  asked_at_ = context_.now();
  if (reading_ || journal_) return;
  const ReplicaMeta& meta = local_.meta();
  standby_ = context_.ports.machines.prepare(meta.vm, meta.name, meta.sizes.of_guest());
  memory_ = Memory::untouched;
  reading_ = true;
  followed_ = local_.log().position(*holding);
  local_.on_applying = life_.guard([this](const Checkpoint& checkpoint) { follow(checkpoint); });
  context_.ports.store.read_state(meta.vm,
                                  life_.guard([this](const Result<Bytes>& image) { on_read(image); }));
}

void Warmup::on_read(const Result<Bytes>& image) {
  reading_ = false;
  auto loaded = image.and_then(Journal::load);
  const auto follows = [&](const Checkpoint& checkpoint) { return loaded->follow(checkpoint).has_value(); };
  if (loaded && std::ranges::all_of(std::exchange(meanwhile_, {}), follows)) {
    journal_ = std::move(*loaded);
    return answer_if_warm();
  }
  if (!image) local_.mark_damaged(image.error().message);
  drop_journal();
}

// A copy may have replaced the images with those of another generation's checkpoint of the same number.
bool Warmup::has_followed(CheckpointNumber number) const {
  return local_.whole() && followed_ == local_.log().position(number);
}

void Warmup::follow(const Checkpoint& checkpoint) {
  if (!has_followed(checkpoint.position.number - 1)) return drop_journal();
  followed_ = checkpoint.position;
  if (reading_) return meanwhile_.push_back(checkpoint);
  if (!journal_ || !journal_->follow(checkpoint)) drop_journal();
}

void Warmup::tick() {
  if (asked_at_ && context_.now() - *asked_at_ > kStayWarm) cool_down();
}

void Warmup::cool_down() {
  asked_at_.reset();
  standby_.reset();
  drop_journal();
}

std::optional<Journal> Warmup::take_journal() {
  auto journal = has_followed(local_.applied()) ? std::move(journal_) : std::nullopt;
  drop_journal();
  return journal;
}

void Warmup::drop_journal() {
  life_.renew();
  reading_ = false;
  answer_.reset();
  meanwhile_.clear();
  journal_.reset();
}

}  // namespace keel
