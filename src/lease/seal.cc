#include "lease/seal.h"

#include <random>

#include "base/ids.h"

namespace keel {
namespace {

constexpr const char* kKey = "/keel/seal";
constexpr const char* kBroken = "broken";

std::string prefix_for(uint64_t cluster) {
  return fmt::format(R"({{"format":1,"cluster":"{}",)", to_hex(cluster));
}

}  // namespace

void Seal::saw(const etcd::ResponseHeader& header, Revision before) {
  const bool same = std::exchange(cluster_, header.cluster_id()) == header.cluster_id();
  revision_ = same ? std::max(revision_, header.revision()) : header.revision();
  if (!trusted_.empty() && (!same || header.revision() < before)) replaced_ = true;
  if (replaced_) watch_replacement();
}

bool Seal::fits(const Entry& seal) const { return seal.value.starts_with(prefix_for(cluster_)); }

// The random part tells a rebuilt store from the one before, even if both are the same cluster to etcd.
void Seal::replace(const Entry& seal, Callback<Entry> done) {
  const std::string value = fmt::format(R"({}"serial":{}}})", prefix_for(cluster_), std::random_device()());
  store_.swap(kKey, seal.revision, value, [done = std::move(done)](const Result<Swapped>& swapped) {
    done(swapped.map([](const Swapped& result) { return result.now; }));
  });
}

void Seal::check(Callback<> done) {
  if (!trusted_.empty() && !replaced_) return done({});
  waiting_.push_back(std::move(done));
  if (waiting_.size() > 1) return;
  store_.get(kKey, [this](const Result<Entry>& seal) {
    if (!seal || seal->revision != 0 || replaced_) return decide(seal);
    replace(*seal, [this](const Result<Entry>& first) { decide(first); });
  });
}

void Seal::decide(const Result<Entry>& seal) {
  if (seal && !replaced_ && fits(*seal)) trusted_ = seal->value;
  // Whatever became of the read, the caller's own request has not been sent.
  const Result<> verdict = seal ? intact() : fail(Errc::unavailable, "{}", seal.error().message);
  // A callback may destroy this.
  auto tell = life_.guard([&](const Callback<>& done) { done(verdict); });
  for (const Callback<>& done : std::exchange(waiting_, {})) tell(done);
}

Result<> Seal::intact() const {
  if (!trusted_.empty() && !replaced_) return {};
  return fail(Errc::unavailable,
              "the lease store was restored or replaced, and awaits `keel lease-store rebuild`");
}

// Hosts that start later have no revision to compare, so they are told through the seal.
void Seal::watch_replacement() {
  if (std::exchange(watching_, true)) return;
  store_.get(kKey, [this](const Result<Entry>& seal) {
    watching_ = false;
    if (!seal) return;
    if (seal->revision == 0 || seal->value == trusted_) {
      store_.swap(kKey, seal->revision, kBroken, [](const Result<Swapped>&) {});
    } else if (fits(*seal) && on_rebuilt_) {
      on_rebuilt_();
    }
  });
}

void Seal::check_broken(Callback<> done) {
  store_.get(kKey, [this, done = std::move(done)](const Result<Entry>& seal) {
    if (!seal) return done(pass_on(seal));
    if (seal->revision != 0 && !fits(*seal)) return done({});
    done(fail(Errc::conflict, "the lease store is in service: it was not restored, or has been rebuilt"));
  });
}

void Seal::renew(Callback<> done) {
  store_.get(kKey, [this, done = std::move(done)](const Result<Entry>& seal) {
    if (!seal || fits(*seal)) return done(seal.map([](const Entry&) {}));
    replace(*seal, [this, done](const Result<Entry>& now) {
      done(!now         ? pass_on(now)
           : fits(*now) ? Result<>()
                        : fail(Errc::conflict, "the seal changed meanwhile; try again"));
    });
  });
}

}  // namespace keel
