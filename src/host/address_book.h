// Where the other hosts are. It learns their addresses from the host records in the lease store, and is
// the Network that the Node sees.
#pragma once

#include <filesystem>
#include <map>
#include <set>

#include "base/lifetime.h"
#include "control/host_record.h"
#include "net/peer_network.h"

namespace keel::host {

// For the core thread. A host is looked up when it is first needed, and again whenever the
// connection to it has to be made anew. All are listed about once a minute, to notice those that have left.
class AddressBook : public Network {
 public:
  // Succeeds unless the lease store has gone back, and so may lack hosts that VMs rely on.
  using Vouch = std::function<void(Callback<>)>;

  // `remembered` is what `remember` was last given, so that a host which restarts while the lease store is
  // down can still answer its primaries.
  AddressBook(PeerNetwork& peers, LeaseStore& leases, Clock& clock, HostRecord self,
              std::string_view remembered, std::function<void(std::string)> remember, Vouch vouch);

  void send(const HostId& to, Message message) override;
  std::vector<HostId> hosts() const override;

  void tick();
  // Looks up the hosts of a VM that a message introduces, so that no failover has to begin with that.
  void notice(const Message& message);
  void expect(const HostId& host);  // Likewise, for one to which this host may soon send.
  const HostRecord* find(const HostId& host) const;
  const std::map<HostId, HostRecord>& records() const { return records_; }
  // Asks the lease store if the host is not known yet.
  void look_up(const HostId& host, Callback<HostRecord> done);
  void refresh(Callback<> done);
  // Takes a host's own word if it is not known yet, since the lease store may be down by the next listing.
  void introduce(const HostRecord& record);
  // A listing has lacked this host after one that had it. The others no longer answer it.
  bool removed() const { return removed_; }

  // The sender of a message that an operator offers. No host can have this name.
  static inline const HostId kOperator{"an operator"};
  void catch_answers(std::function<void(const Message&)> receiver) { to_operator_ = std::move(receiver); }

 private:
  struct Sought {
    Time asked_at = kLongAgo;
    std::vector<Message> waiting;
  };

  void forget(const std::set<HostId>& gone);
  void judge_removal(uint64_t listing, bool removed);
  void read(const HostId& host, Callback<HostRecord> done);
  void reread_dialled();
  bool learn(const HostRecord& record);
  void changed();
  void refresh_after(Duration period);
  Sought& seek(const HostId& host);

  PeerNetwork& peers_;
  LeaseStore& leases_;
  Clock& clock_;
  const HostId self_;
  std::function<void(std::string)> remember_;
  Vouch vouch_;
  std::function<void(const Message&)> to_operator_;
  std::map<HostId, HostRecord> records_;
  std::map<HostId, Sought> sought_;
  std::set<HostId> rereading_;
  Time next_reread_ = kLongAgo;
  Time next_refresh_ = kLongAgo;
  Duration refresh_period_{};
  bool ever_listed_ = false;
  bool removed_ = false;
  uint64_t listings_ = 0;   // How many have begun,
  uint64_t judged_by_ = 0;  // and which of them `removed_` comes from.
  Lifetime lifetime_;
};

}  // namespace keel::host
