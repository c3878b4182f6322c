// The inside of a Node.
#pragma once

#include <boost/circular_buffer.hpp>

#include "protocol/node.h"
#include "protocol/node/burials.h"
#include "protocol/node/heartbeats.h"
#include "protocol/node/lives.h"
#include "protocol/node/router.h"
#include "protocol/node/surveys.h"

namespace keel {

class Node::Parts {
 public:
  Parts(NodeConfig config, Ports ports, Recovered recovered);

  void tick();
  void receive(const HostId& from, Message message);
  HostReport report(const std::string& only_vm) const;

  template <class Origin>
  Vm& add_vm(Origin&& origin) {
    auto vm = std::make_unique<Vm>(context, surveys, std::forward<Origin>(origin),
                                   [this](const std::string& name) { router.reroute(name); });
    const ReplicaMeta& meta = vm->replica().meta();
    by_name.emplace(meta.name, vm.get());
    return *vms.emplace(meta.vm, std::move(vm)).first->second;
  }
  // `old` is the tombstone under its name, or else has only the floor as its generation.
  void create(const NewVm& vm, const VmRecord& old, const Callback<VmRecord>& done);
  void ask_about(const std::string& vm, const std::function<void(std::optional<VmStatus>)>& done);
  Vm* find(VmId id) const;
  Primary* primary(const std::string& name) const;
  Primary* primary(VmId id) const;

  Context context;
  Lives lives;
  Router router;
  Surveys surveys;
  Burials burials{context, surveys};
  Vms vms;
  std::multimap<std::string, Vm*> by_name;  // A deleted VM's replica may linger beside its namesake's.
  Heartbeats heartbeats;

 private:
  void store_and_record(const NewVm& vm, const VmRecord& old, bool name_reused,
                        const Callback<VmRecord>& done);
  void on_record(const std::string& name);
  void on_fence(const HostId& from, const Fence& fence);
  void begin_life(const std::optional<Evidence>& evidence);
  void on_ask(const HostId& from, const Ask& ask);
  void excuse_stall(Time now);
  void remove_unwanted();

  std::map<VmId, Callback<VmRecord>> creating_;
  Lifetime life_;
  Time ticked_at_;
  uint64_t carried_ = 0;  // Bytes of data that have crossed the link since then.
  Era era_;               // Of the records in the directory.
  bool just_beat_ = false;
  std::multimap<VmId, ReplicaStatus> removing_;  // A power cut could still bring these back.
  // See HostReport::dropped. To forget one only makes its name wait for all three hosts.
  boost::circular_buffer_space_optimized<std::pair<std::string, ReplicaId>> dropped_{4096};
};

}  // namespace keel
