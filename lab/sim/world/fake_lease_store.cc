#include "sim/world/fake_lease_store.h"

namespace keel::sim {
namespace {

constexpr Duration kAttemptDeadline = 40ms;
constexpr int kMaxAttempts = 50;

}  // namespace

Entry FakeLeaseStore::get(const std::string& key) const {
  const auto found = entries_.find(key);
  return found == entries_.end() ? Entry{.key = key} : found->second;
}

std::vector<Entry> FakeLeaseStore::list(const std::string& prefix) const {
  std::vector<Entry> entries;
  for (auto it = entries_.lower_bound(prefix); it != entries_.end() && it->first.starts_with(prefix); ++it) {
    entries.push_back(it->second);
  }
  return entries;
}

Swapped FakeLeaseStore::swap(const std::string& key, Revision expected,
                             const std::optional<std::string>& value) {
  if (Entry now = get(key); now.revision != expected) return {false, std::move(now)};
  if (value) {
    entries_[key] = {key, *value, ++revision_};
  } else {
    ++revision_;
    entries_.erase(key);
  }
  const Entry now = get(key);
  on_write_(now);
  return {true, now};
}

void FakeLeaseStore::restore(const Snapshot& snapshot, bool as_new_cluster) {
  entries_ = snapshot.entries;
  revision_ = snapshot.revision;
  cluster_ += as_new_cluster ? 1 : 0;
  ++restores_;
  held_.clear();
}

void FakeLeaseStore::release() {
  for (const Action& write : std::exchange(held_, {})) write();
}

void FakeLeaseStore::heal() {
  down = false;
  cut_off.clear();
  flakiness = 0;
  latency = kUsualLatency;
  rule = nullptr;
  backlog_.hurry(sim_);
  release();
}

void LeaseClient::get(std::string key, Callback<Entry> done) {
  attempt<Entry>({[&store = store_, key = std::move(key)] {
                    return store.stale && store.stale->key == key ? *std::exchange(store.stale, std::nullopt)
                                                                  : store.get(key);
                  },
                  std::move(done)});
}

void LeaseClient::list(std::string prefix, Callback<std::vector<Entry>> done) {
  attempt<std::vector<Entry>>(
      {[&store = store_, prefix = std::move(prefix)] { return store.list(prefix); }, std::move(done)});
}

void LeaseClient::swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
                          std::optional<std::string> value, Callback<Swapped> done) {
  swap_and_read(std::move(conditions), std::move(key), expected, std::move(value), {}, std::move(done));
}

void LeaseClient::swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                                std::optional<std::string> value, const std::vector<std::string>& keys,
                                Callback<Swapped> done) {
  // As etcd has it.
  KEEL_ASSERT(conditions.size() <= 3 && std::ranges::count(conditions, std::string(), &Entry::key) == 0);
  Entry write{key, value.value_or("")};
  attempt<Swapped>(
      {[&store = store_, conditions = std::move(conditions), key = std::move(key), expected,
        value = std::move(value), keys] {
         const bool holds = std::ranges::all_of(conditions, [&](const Entry& other) {
           const Entry now = store.get(other.key);
           return other.value.empty() ? now.revision == other.revision : now.value == other.value;
         });
         Swapped swapped = holds ? store.swap(key, expected, value) : Swapped{false, store.get(key)};
         for (const std::string& other : keys) swapped.read.push_back(store.get(other));
         return swapped;
       },
       std::move(done), std::move(write)});
}

template <class T>
void LeaseClient::attempt(Call<T> call) {
  Simulation& sim = store_.sim_;
  if (call.attempts++ == 0) ++calls_;
  if (call.attempts > kMaxAttempts) return call.done(fail(Errc::unknown, "the lease store does not answer"));

  const Fate fate = call.write && store_.rule ? store_.rule(process_.host(), *call.write) : Fate::pass;
  const bool reached = !store_.down && !store_.cut_off.contains(process_.host());
  if (fate == Fate::pass && reached && !sim.random.chance(store_.flakiness)) {
    const Duration there =
        sim.random.between(store_.latency / 25, store_.latency) + store_.hold_up(process_.host());
    const Duration back = sim.random.between(store_.latency / 25, store_.latency);
    return store_.backlog_.add(
        sim, there,
        [this, &store = store_, &process = process_, restores = store_.restores_, back,
         call = std::move(call)] {
          const auto answer = [&](const Action& arrive) {
            store.backlog_.add(store.sim_, std::min(back, store.latency) + store.hold_up(process.host()),
                               [&process, arrive] { process.run(arrive); });
          };
          if (store.restores_ != restores) return answer([this, call] { attempt(call); });
          answer([this, cluster = store.cluster_, done = call.done, result = call.perform()] {
            cluster_ = cluster;
            done(result);
          });
        });
  }
  if (fate == Fate::hold) store_.held_.emplace_back(call.perform);
  if (fate == Fate::pass && call.write) leave_in_flight(call.perform);
  process_.post(kAttemptDeadline, [this, call = std::move(call)] { attempt(call); });
}

void LeaseClient::leave_in_flight(Action write) {
  Simulation& sim = store_.sim_;
  if (!sim.random.chance(store_.flakiness > 0 ? 0.6 : 0.05)) return;
  const Duration delay = sim.random.spread(1ms, 6s);
  sim.after(delay, [&store = store_, restores = store_.restores_, delay, write = std::move(write)] {
    if (store.down || store.restores_ != restores) return;
    const Revision before = store.revision_;
    write();
    if (store.revision_ == before) return;
    ++store.sim_
          .counters[delay > kAttemptDeadline ? Sight::lease_write_landed_late : Sight::lease_answer_lost];
  });
}

}  // namespace keel::sim
