// The lease store as one host may use it: it gives and takes VMs' records only while nothing shows that it
// has gone back or been emptied.
//
// A check reads the seal and this host's own record, which nobody else writes while the host is in use. If
// that record is older than the disk has noted, the host breaks the seal, and so tells all the others.
#pragma once

#include <set>

#include "base/lifetime.h"
#include "protocol/peers.h"
#include "protocol/ports/ports.h"
#include "protocol/records/life_record.h"
#include "protocol/records/store_detour.h"

namespace keel {

class GuardedStore final : public LeaseStore {
 public:
  GuardedStore(const Ports& ports, HostId self, Peers& peers);

  // Other keys than VMs' pass unchecked: hosts' addresses are safe at any age, and a rebuild needs them.
  void get(std::string key, Callback<Entry> done) override;
  void list(std::string prefix, Callback<std::vector<Entry>> done) override;
  void swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override;
  // For a claim, which would otherwise be followed by a check of `hosts`: see `lives_came_with`.
  void swap_with_lives(std::vector<Entry> conditions, const std::string& key, Revision expected,
                       const std::optional<std::string>& value, const std::vector<HostId>& hosts,
                       Callback<Swapped> done);
  // Only while such a swap's answer is being given, and only if that was as good as a check after it.
  bool lives_came_with(const VmRecord& record, const HostId& host) const;
  uint64_t cluster() const override { return raw_.cluster(); }

  void tick();
  // Succeeds if the store is in service at some moment after this call. Peers then have at least the lives
  // that the store gave `hosts` at such a moment.
  void check(const std::vector<HostId>& hosts, Callback<> done);
  void watch(const HostId& host) { next_.hosts.insert(host); }  // The next regular check reads its life too.
  // This host's record has had this serial.
  void expect(uint64_t serial) { expected_ = serial; }
  // Breaks the seal if `is_old` holds for what the key really has.
  void doubt(const std::string& key, std::function<bool(const Entry&)> is_old, std::string why);

  // As of the latest check that was answered.
  const std::optional<Seal>& seal() const { return seal_; }
  Revision seal_revision() const { return seal_revision_; }
  const LifeRecord& own_record() const { return own_; }
  // What that host's record had when a check last read it.
  std::optional<Position> lone_commit(const HostId& host, VmId vm) const;
  Result<> in_service() const;
  // The latest check was answered, and needed no other host.
  bool reachable() const { return reachable_ && !raw_.link_is_cut(); }
  StoreDetour& detour() { return raw_; }

  std::function<void()> on_checked;
  // Until it has once succeeded, it is given this host's record before a check concludes anything from that.
  std::function<void(const LifeRecord& own, Callback<> done)> vet;

 private:
  struct Round {
    std::set<HostId> hosts;
    std::vector<Callback<>> waiting;
    Time began;
    uint64_t expected = 0;
    std::map<HostId, Life> known;
    bool confirming = false;
    size_t unanswered = 0;
    Result<> answered;
    Entry seal;
    std::map<HostId, LifeRecord> lives;
  };

  // From a host's record.
  struct Notes {
    uint64_t serial = 0;
    Time read_at = kLongAgo;
    LoneCommits commits;
  };

  template <class T, class Call>
  void guarded(const std::string& key, Callback<T> done, Call call);
  bool take_lives(const std::vector<HostId>& hosts, const std::vector<Entry>& read, Time asked_at);
  void take_life(const HostId& host, const LifeRecord& record, Time asked_at);
  void begin_round();
  void read_all();
  void read(const std::string& key, bool confirming, Callback<Entry> done);
  void judge();
  std::string sign_of_age(const Seal& seal) const;
  void end_round(const Result<>& result);

  StoreDetour raw_;
  Clock& clock_;
  Observer& observer_;
  HostId self_;
  Peers& peers_;
  uint64_t expected_ = 0;
  std::optional<std::pair<Era, std::string>> doubt_;  // Confirmed, and not yet written in the seal.
  Revision seal_revision_ = 0;
  std::optional<Seal> seal_;
  Entry intact_seal_;  // The latest, as stored.
  LifeRecord own_;
  std::map<HostId, Notes> notes_;
  std::optional<std::tuple<std::string, Revision, std::vector<HostId>>> with_lives_;
  bool reachable_ = false;
  Time checked_at_ = kLongAgo;
  Time next_check_ = kLongAgo;
  std::optional<Round> round_;
  Round next_;
  Lifetime lifetime_;
};

}  // namespace keel
