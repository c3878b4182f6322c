#include "sim/world/queued_store.h"

namespace keel::sim {

void QueuedStore::append(VmId vm, const Checkpoint& checkpoint, Done done) {
  if (queue_) queue_->checkpoint_bytes += checkpoint.size();
  inner_.append(vm, checkpoint, synced(checkpoint.size(), std::move(done)));
}

void QueuedStore::apply(VmId vm, const Checkpoint& checkpoint, Done done) {
  const uint64_t bytes = std::max<uint64_t>(checkpoint.size(), checkpoint.unpacked_size);
  if (queue_) queue_->checkpoint_bytes += bytes;
  inner_.apply(vm, checkpoint,
               buffered(
                   bytes, done ? std::move(done) : [] {}));
}

Store::Done QueuedStore::enqueue(uint64_t bytes, Duration allowance, Waiting& waiting, Done done) {
  Duration due{};
  if (queue_) {
    queue_->busy_until =
        std::max(queue_->busy_until, sim_.now()) + Duration(1s) * bytes / queue_->bytes_per_s;
    due = queue_->busy_until - allowance;
  }
  return [this, due, &waiting, done = std::move(done)] {
    if (waiting.empty() && due <= sim_.now()) return done();
    const Duration at = std::max({due, sim_.now(), waiting.empty() ? due : waiting.back().first});
    waiting.emplace_back(at, done);
    if (waiting.size() == 1) confirm_in_turn(waiting);
  };
}

// It looks again now and then, because a disk that has healed owes nothing for its queue.
void QueuedStore::confirm_in_turn(Waiting& waiting) {
  const Duration longest = queue_ ? 100ms : 100us;
  process_.post(std::clamp<Duration>(waiting.front().first - sim_.now(), 0ns, longest), [this, &waiting] {
    // A write to the images is confirmed no later than a synced one that follows it.
    const bool healed = !queue_ && (&waiting == &buffered_ || buffered_.empty());
    if (!healed && waiting.front().first > sim_.now()) return confirm_in_turn(waiting);
    const Done next = std::move(waiting.front().second);
    waiting.pop_front();
    if (!waiting.empty()) confirm_in_turn(waiting);
    next();
  });
}

}  // namespace keel::sim
