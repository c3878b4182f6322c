#include "control/election.h"

#include "control/host_record.h"

namespace keel {
namespace {

constexpr Duration kRenewal = 1s;
constexpr Duration kHeldTerm = kTerm * 9 / 10;
constexpr Duration kRetry = 500ms;
// The mean pause between pairs of looks is this for each host in the fleet.
constexpr Duration kPauseForAHost = 200ms;

}  // namespace

void Election::tick(const std::function<size_t()>& fleet_size) {
  if (asking_ || clock_.now() < next_step_) return;
  asking_ = true;
  leading() ? claim() : look(fleet_size());
}

bool Election::leading() const { return clock_.now() < leads_until_; }

void Election::resign() {
  leads_until_ = kLongAgo;
  claimed_slowly_ = false;
  abstains_until_ = clock_.now() + 3 * kTerm;
}

void Election::find(Callback<HostId> done) {
  leases_.get(std::string(kControllerKey), lifetime_.guard([this, done = std::move(done)](auto entry) {
    if (!entry) return done(pass_on(entry));
    saw(*entry);
    if (!leading() && vacant()) next_step_ = kLongAgo;
    if (const auto name = decode_host_name(*entry)) return done(*name);
    done(fail(Errc::unavailable, "no controller has been elected"));
  }));
}

void Election::saw(const Entry& entry) {
  if (!seen_ || entry.revision != seen_->revision) seen_since_ = clock_.now();
  seen_ = entry;
}

bool Election::vacant() const {
  const Time now = clock_.now();
  return now >= abstains_until_ &&
         (seen_->revision == 0 || decode_host_name(*seen_) == self_ || now - seen_since_ >= kTerm);
}

void Election::look(size_t fleet_size) {
  leases_.get(std::string(kControllerKey), lifetime_.guard([this, fleet_size](const Result<Entry>& entry) {
    if (entry) saw(*entry);
    if (entry && vacant()) return claim();
    asking_ = false;
    watching_ = entry && !watching_;
    const uint64_t longest_pause = 2 * kPauseForAHost.count() * std::max<uint64_t>(fleet_size, 1);
    next_step_ = clock_.now() + (watching_ ? kTerm : kRetry + Duration(clock_.random() % longest_pause));
  }));
}

void Election::claim() {
  const Time sent = clock_.now();
  leases_.swap(std::string(kControllerKey), seen_->revision, encode_host_name(self_),
               lifetime_.guard([this, sent](const Result<Swapped>& swapped) {
                 asking_ = false;
                 next_step_ = sent + kRetry;
                 if (!swapped) return;
                 saw(swapped->now);
                 // Two such claims outlast a term, so this host would never finish a round. Yet they keep the
                 // key fresh, so no other host would step in.
                 const bool slow = swapped->done && clock_.now() - sent > kHeldTerm / 2;
                 if (std::exchange(claimed_slowly_, slow) && slow) resign();
                 if (swapped->done && sent >= abstains_until_) {
                   leads_until_ = sent + kHeldTerm;
                   next_step_ = sent + kRenewal;
                 } else if (decode_host_name(*seen_) != self_) {
                   leads_until_ = kLongAgo;
                 }
               }));
}

}  // namespace keel
