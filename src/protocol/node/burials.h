// Waits until a deleted VM can commit and answer nothing more. Its hosts may not have heard of the deletion,
// and a request for the next VM of that name could otherwise run on both, or be refused by the old one.
#pragma once

#include "base/lifetime.h"
#include "protocol/node/surveys.h"

namespace keel {

class Burials {
 public:
  Burials(Context& context, Surveys& surveys) : context_(context), surveys_(surveys) {}

  // Succeeds once a quorum of the tombstone's members have deleted their replicas, or have left the cluster,
  // and none of its hosts can still have a lease.
  void await(const VmRecord& tombstone, Callback<> done);
  void tick();

 private:
  struct Burial {
    VmRecord tombstone;
    Time give_up_at;
    Callback<> done;
    std::optional<Time> leases_end;  // Known once a quorum grants no more.
  };

  void ask(Burial burial);
  void judge(Burial burial, const std::map<HostId, HostReport>& reports);

  Context& context_;
  Surveys& surveys_;
  std::vector<Burial> ask_again_;
  Lifetime life_;
};

}  // namespace keel
