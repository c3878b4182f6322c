// The way to the lease store, which can lead through another host while this one's own link is cut.
//
// That host only passes calls on. So to the caller it is a slower link, with the store's own guarantees.
#pragma once

#include <map>

#include "base/lifetime.h"
#include "protocol/ports/ports.h"

namespace keel {

class StoreDetour final : public LeaseStore {
 public:
  explicit StoreDetour(const Ports& ports);

  void get(std::string key, Callback<Entry> done) override;
  void list(std::string prefix, Callback<std::vector<Entry>> done) override;  // Takes no detour.
  // Only a VM's record is written by the detour. A host that needs one must not become the controller.
  void swap_if(std::vector<Entry> conditions, std::string key, Revision expected,
               std::optional<std::string> value, Callback<Swapped> done) override;
  void swap_and_read(std::vector<Entry> conditions, std::string key, Revision expected,
                     std::optional<std::string> value, const std::vector<std::string>& keys,
                     Callback<Swapped> done) override;
  uint64_t cluster() const override { return direct_.cluster(); }

  void go_through(const HostId& host);  // For a moment, so call it for as long as it is needed.
  void get_through(const HostId& host, std::string key, Callback<Entry> done);  // Just this once.
  // A detour was wanted, and the store itself has not answered since.
  bool link_is_cut() const { return relay_.has_value(); }

  void on(const HostId& from, const StoreCall& call);
  void on(const StoreAnswer& answer);
  void tick();

 private:
  struct Relayed {
    Time deadline;
    Callback<Swapped> done;
  };

  bool is_in_use() const { return relay_ && clock_.now() < wanted_until_; }
  void relay(const HostId& host, StoreCall call, Callback<Swapped> done);

  LeaseStore& direct_;
  Network& network_;
  Clock& clock_;
  std::optional<HostId> relay_;
  Time wanted_until_ = kLongAgo;
  std::map<uint64_t, Relayed> relayed_;
  Lifetime lifetime_;
};

}  // namespace keel
