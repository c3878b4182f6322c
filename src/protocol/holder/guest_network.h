// A VM's network (network/device.h), as one of its primary's devices.
#pragma once

#include "protocol/holder/guest.h"
#include "protocol/holder/output_commit.h"
#include "protocol/network/device.h"

namespace keel {

class GuestNetwork final : public Device {
 public:
  GuestNetwork(Tenure& tenure, OutputCommit& output, Guest& guest);

  void read_journal();  // After an import has replaced the state.
  network::Device& device() { return *device_; }
  const network::Device& device() const { return *device_; }
  // So many packets wait for their commit that the guest should cut no more, or some would be dropped.
  bool is_congested() const { return device_->held_bytes() > network::Device::kMostHeldBytes / 2; }

  bool take(Epoch& epoch, Secrets& secrets) override;
  void epoch_cut() override { device_->release(); }
  void tick(bool guest_runs) override;
  void guest_started() override;
  void guest_stopped() override { device_->guest_stopped(); }
  void program_ended() override { device_->end_connections(); }
  void add_pending(std::vector<PendingOutput>& all) const override;
  std::string trouble() const override;
  void describe(VmStatus& status) const override;
  void check() const override { device_->check(); }

 private:
  // All that the filter is made of.
  struct Basis {
    network::Rules rules;
    uint16_t http_port = 0;
    network::ClusterAddresses cluster;
  };

  const network::Rules& wanted_rules() const;
  void follow_rules();
  bool refresh_basis();  // Says whether it has changed.
  network::Filter filter() const { return {basis_.rules, basis_.http_port, basis_.cluster}; }
  network::Device::Hooks hooks();

  Tenure& tenure_;
  OutputCommit& output_;
  Guest& guest_;
  Basis basis_;
  std::optional<network::Device> device_;
};

// Whether the batch has a SYN, a FIN or data, and not only acknowledgements and notes.
bool asks_peer_for_anything(const Bytes& batch);

}  // namespace keel
