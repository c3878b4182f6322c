#include "protocol/holder/warmup.h"

namespace keel {
namespace {

constexpr Duration kStayWarm = 2s;

}  // namespace

void Warmup::on(const HostId& from, const Prepare& prepare) {
  const auto holding = local_.images_will_hold();
  if (!local_.admit(from, prepare.route) || !holding) return;
  asked_at_ = context_.now();
  if (answer_) return;
  if (journal_) return context_.send(from, Prepared{prepare.route});
  const ReplicaMeta& meta = local_.meta();
  local_.note(EventKind::preparing, meta.promised);
  standby_ = context_.ports.machines.prepare(meta.vm, meta.name, meta.sizes);
  answer_ = {from, {prepare.route}};
  followed_ = *holding;
  local_.on_applying = life_.guard([this](const Checkpoint& checkpoint) { follow(checkpoint); });
  context_.ports.store.read_state(meta.vm,
                                  life_.guard([this](const Result<Bytes>& image) { on_read(image); }));
}

void Warmup::on_read(const Result<Bytes>& image) {
  const auto [holder, answer] = *std::exchange(answer_, std::nullopt);
  if (auto loaded = image.and_then(Journal::load)) {
    journal_ = std::move(*loaded);
    for (const Checkpoint& checkpoint : std::exchange(meanwhile_, {})) follow(checkpoint);
    return context_.send(holder, answer);
  }
  if (!image) local_.mark_damaged(image.error().message);
  drop_journal();
}

void Warmup::follow(const Checkpoint& checkpoint) {
  if (answer_) return meanwhile_.push_back(checkpoint);
  if (!journal_ || checkpoint.position.number != ++followed_ || !journal_->follow(checkpoint)) drop_journal();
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
  auto journal = followed_ == local_.applied() ? std::move(journal_) : std::nullopt;
  drop_journal();
  return journal;
}

void Warmup::drop_journal() {
  life_.renew();
  answer_.reset();
  meanwhile_.clear();
  journal_.reset();
}

}  // namespace keel
