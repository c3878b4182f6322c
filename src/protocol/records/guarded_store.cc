#include "protocol/records/guarded_store.h"

namespace keel {
namespace {

// A host that has not checked for this long may have missed a restore, or a whole rebuild.
constexpr Duration kUnchecked = 3 * timing::kStoreCheck;
constexpr Revision kNoSuchRevision = -1;

// Nothing that a host knows can contradict such an answer, so only a later check can vouch for it.
bool shows_absence(const Entry& entry) {
  const Result<VmRecord> record = decode_record(entry);
  return entry.revision == 0 || (record && record->goal.deleted);
}
bool shows_absence(const Swapped& swapped) { return !swapped.done && shows_absence(swapped.now); }
bool shows_absence(const std::vector<Entry>& /*listing*/) { return true; }

}  // namespace

GuardedStore::GuardedStore(const Ports& ports, HostId self, Peers& peers)
    : raw_(ports), clock_(ports.clock), observer_(ports.observer), self_(std::move(self)), peers_(peers) {}

void GuardedStore::get(std::string key, Callback<Entry> done) {
  guarded(key, std::move(done), [this, key](auto answer) { raw_.get(key, std::move(answer)); });
}

void GuardedStore::list(std::string prefix, Callback<std::vector<Entry>> done) {
  guarded(prefix, std::move(done), [this, prefix](auto answer) { raw_.list(prefix, std::move(answer)); });
}

void GuardedStore::swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
                           std::optional<std::string> value, Callback<Swapped> done) {
  swap_with_lives(std::move(conditions), key, expected, value, {}, std::move(done));
}

// A restored store uses revisions again, so a write that lands late could match one by chance. It cannot
// match the seal of a rebuilt store. Nor can a host join unseen while the cluster's level is being raised.
void GuardedStore::swap_with_lives(std::vector<Entry> conditions, const std::string& key, Revision expected,
                                   const std::optional<std::string>& value, const std::vector<HostId>& hosts,
                                   Callback<Swapped> done) {
  std::vector<std::string> keys;
  if (!hosts.empty()) keys = {kSealKey, life_key(self_)};
  std::ranges::transform(hosts, std::back_inserter(keys), life_key);
  const bool sealed = key.starts_with(kVmKeyPrefix) || key.starts_with(kLifeKeyPrefix) ||
                      (key.starts_with(kHostKeyPrefix) && in_service());
  guarded(key, std::move(done),
          [=, this, conditions = std::move(conditions)](const Callback<Swapped>& answer) {
            const auto seal_changed = [=, this, old = intact_seal_](const Result<>& sound) {
              if (!sound) return answer(pass_on(sound));
              // A level that has risen no higher than this build's is no reason to fail a command, or delay a
              // claim.
              if (intact_seal_.revision != old.revision && seal_->era == decode_seal(old).era &&
                  own_versions().newest >= seal_->least && !key.starts_with(kLifeKeyPrefix))
                return swap_if(conditions, key, expected, value, answer);
              answer(fail(Errc::unavailable, "its seal has just changed"));
            };
            std::vector<Entry> all = conditions;
            if (sealed && !intact_seal_.key.empty()) all.push_back(intact_seal_);
            raw_.swap_and_read(std::move(all), key, expected, value, keys,
                               lifetime_.guard([=, this, seal = intact_seal_.revision,
                                                asked_at = clock_.now()](Result<Swapped> swapped) {
                                 if (!swapped || swapped->done || swapped->now.revision != expected) {
                                   if (swapped && take_lives(hosts, swapped->read, asked_at))
                                     with_lives_ = {key, swapped->now.revision, hosts};
                                   answer(std::move(swapped));
                                   return with_lives_.reset();
                                 }
                                 check({}, [=, this](const Result<>& sound) {
                                   // Then it is the caller's own condition that has failed.
                                   const bool same_seal =
                                       sound && intact_seal_.revision == seal && !conditions.empty();
                                   same_seal ? answer(swapped) : seal_changed(sound);
                                 });
                               }));
          });
}

bool GuardedStore::lives_came_with(const VmRecord& record, const HostId& host) const {
  if (!with_lives_) return false;
  const auto& [key, revision, hosts] = *with_lives_;
  return key == vm_key(record.name) && revision == record.revision && std::ranges::count(hosts, host) > 0;
}

// `read` has the seal, this host's record, and then those of `hosts`. Anything unusual is left to a check.
bool GuardedStore::take_lives(const std::vector<HostId>& hosts, const std::vector<Entry>& read,
                              Time asked_at) {
  if (read.empty() || !in_service() || doubt_ || seal_->cluster != raw_.cluster() ||
      std::tie(read[0].value, read[0].revision) != std::tie(intact_seal_.value, intact_seal_.revision))
    return false;
  const Result<LifeRecord> own = decode_life(read[1]);
  if (!own || own->serial < expected_ || own->life != own_.life) return false;
  for (size_t index = 0; index < hosts.size(); ++index) {
    const Result<LifeRecord> record = hosts[index] == self_ ? own : decode_life(read[2 + index]);
    if (!record || record->life < peers_[hosts[index]].life) return false;
    take_life(hosts[index], *record, asked_at);
  }
  return true;
}

// Of two reads that overlapped, the one that is answered last may be the older.
void GuardedStore::take_life(const HostId& host, const LifeRecord& record, Time asked_at) {
  peers_[host].learn(record.life, record.lost);
  Notes& notes = notes_[host];
  if (notes.read_at < asked_at || record.serial >= notes.serial)
    notes = {record.serial, clock_.now(), record.commits};
}

// A write may reach an old store before this host knows of it. The rebuild writes over it.
template <class T, class Call>
void GuardedStore::guarded(const std::string& key, Callback<T> done, Call call) {
  if (!key.starts_with(kVmKeyPrefix)) return call(std::move(done));
  const auto go = [this, call = std::move(call), done = std::move(done)](const Result<>& usable) {
    if (!usable) return done(pass_on(usable));
    call(lifetime_.guard([this, done, era = seal_->era](Result<T> result) {
      if (!result) return done(std::move(result));
      const bool absence = shows_absence(*result);
      auto give = [this, done, era, result = std::move(result)](const Result<>& still) mutable {
        if (still && era != seal_->era) return done(fail(Errc::unavailable, "it has just been rebuilt"));
        done(still ? std::move(result) : pass_on(still));
      };
      absence ? check({}, std::move(give)) : give(in_service());
    }));
  };
  if (in_service() && clock_.now() - checked_at_ < kUnchecked) return go({});
  round_ ? round_->waiting.push_back(go) : check({}, go);
}

Result<> GuardedStore::in_service() const {
  if (seal_ && seal_->state == Seal::State::intact) return {};
  if (!seal_) return fail(Errc::unavailable, "the lease store has not answered yet");
  return fail(Errc::unavailable,
              "the lease store was restored, emptied or replaced, and awaits `keel lease-store rebuild`");
}

std::optional<Position> GuardedStore::lone_commit(const HostId& host, VmId vm) const {
  const auto all = notes_.find(host);
  if (all == notes_.end()) return std::nullopt;
  const auto found = all->second.commits.find(vm);
  return found == all->second.commits.end() ? std::nullopt : std::optional(found->second);
}

void GuardedStore::tick() {
  raw_.tick();
  if (!round_ && (clock_.now() >= next_check_ || !next_.waiting.empty())) begin_round();
}

void GuardedStore::check(const std::vector<HostId>& hosts, Callback<> done) {
  next_.hosts.insert(hosts.begin(), hosts.end());
  next_.waiting.push_back(std::move(done));
  // A host wins many claims in one answer. They share the round that the next tick begins, or all but the
  // first would wait for two.
  if (!round_ && hosts.empty()) begin_round();
}

void GuardedStore::begin_round() {
  round_ = std::exchange(next_, {});
  round_->hosts.insert(self_);
  read_all();
}

void GuardedStore::read_all() {
  Round& round = *round_;
  round.began = clock_.now();
  round.expected = expected_;
  round.unanswered = round.hosts.size() + 1;
  const auto ask = [&](const std::string& key, auto take) {
    read(key, round.confirming, [this, take](const Result<Entry>& entry) {
      entry ? take(*entry) : void(round_->answered = pass_on(entry));
      if (--round_->unanswered == 0) judge();
    });
  };
  ask(kSealKey, [this](const Entry& entry) { round_->seal = entry; });
  for (const HostId& host : round.hosts) {
    round.known[host] = peers_[host].life;
    ask(life_key(host), [this, host](const Entry& entry) {
      round_->lives[host] = decode_life(entry).value_or(LifeRecord{.revision = entry.revision});
    });
  }
}

// After a pause, etcd before 3.4.42 can answer a read from just before the latest write. A swap that cannot
// succeed goes through its log, and so cannot.
void GuardedStore::read(const std::string& key, bool confirming, Callback<Entry> done) {
  if (!confirming) return raw_.get(key, lifetime_.guard(std::move(done)));
  raw_.swap(key, kNoSuchRevision, std::nullopt,
            lifetime_.guard([done = std::move(done)](const Result<Swapped>& swapped) {
              done(swapped.map([](const Swapped& refused) { return refused.now; }));
            }));
}

std::string GuardedStore::sign_of_age(const Seal& seal) const {
  const Round& round = *round_;
  if (round.seal.revision == 0) return "it has no seal";
  // A daemon that is too old may misread the records, and is about to exit.
  if (seal.state != Seal::State::intact || own_versions().newest < seal.least) return {};
  if (seal.cluster != raw_.cluster()) return "its seal was written in another etcd cluster";
  if (doubt_ && doubt_->first == seal.era) return doubt_->second;
  // What was known before a rebuild says nothing of the records after it.
  const auto lacks = [&](uint64_t known, uint64_t stored) {
    return era_of(known) >= seal.era && stored < known;
  };
  if (lacks(round.expected, round.lives.at(self_).serial)) return "it has an older record of this host";
  for (const auto& [host, record] : round.lives) {
    if (lacks(round.known.at(host).value, record.life.value))
      return fmt::format("it has an older record of {}", host);
  }
  return {};
}

void GuardedStore::judge() {
  Round& round = *round_;
  // Whatever became of these reads, the request that waits for them has not been sent.
  if (!round.answered) return end_round(fail(Errc::unavailable, "{}", round.answered.error().message));
  if (vet) {
    return std::function{vet}(round.lives.at(self_), lifetime_.guard([this](const Result<>& sound) {
      if (sound) vet = nullptr;
      round_->answered = sound;
      judge();
    }));
  }
  Seal seal = decode_seal(round.seal);
  const std::string sign = sign_of_age(seal);
  if (!sign.empty() && !std::exchange(round.confirming, true)) return read_all();
  if (round.seal.revision == 0 && round.expected == 0) {
    const Version level = own_versions().newest;
    return raw_.swap(kSealKey, 0, encode_seal({.cluster = raw_.cluster(), .level = level, .least = level}),
                     lifetime_.guard([this](const Result<Swapped>& first) {
                       if (!first) round_->answered = pass_on(first);
                       first ? read_all() : judge();
                     }));
  }
  if (!sign.empty()) {
    if (!seal_ || seal_->state == Seal::State::intact)
      observer_.event({.kind = EventKind::lease_store_old, .detail = sign});
    seal.state = Seal::State::broken;
  } else {
    doubt_.reset();
  }
  // A store that has gone back must not let in a host that its level had shut out.
  const bool lowered = seal.state == Seal::State::broken && seal_ && seal.level < seal_->level;
  if (lowered) {
    seal.level = seal_->level;
    seal.least = std::max(seal.least, seal.level);
  }
  if (!sign.empty() || lowered)
    raw_.swap(kSealKey, round.seal.revision, encode_seal(seal), [](const Result<Swapped>&) {});
  for (const auto& [host, record] : round.lives) take_life(host, record, round.began);
  seal_ = seal;
  seal_revision_ = round.seal.revision;
  if (in_service()) intact_seal_ = round.seal;
  own_ = round.lives.at(self_);
  checked_at_ = round.began;
  on_checked();
  end_round({});
}

void GuardedStore::end_round(const Result<>& result) {
  reachable_ = result.has_value();
  const Result<> verdict = result.and_then([this] { return in_service(); });
  next_check_ = clock_.now() + (verdict ? timing::kStoreCheck : 2 * timing::kRetry);
  const Round ended = *std::exchange(round_, std::nullopt);
  for (const Callback<>& done : ended.waiting) done(verdict);
  if (!round_ && !next_.waiting.empty()) begin_round();
}

void GuardedStore::doubt(const std::string& key, std::function<bool(const Entry&)> is_old, std::string why) {
  if (!in_service()) return;
  read(
      key, true,
      [this, era = seal_->era, is_old = std::move(is_old), why = std::move(why)](const Result<Entry>& entry) {
        if (!entry || !is_old(*entry)) return;
        doubt_ = {era, why};
        check({}, [](const Result<>&) {});
      });
}

}  // namespace keel
