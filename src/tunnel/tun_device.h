// A host's TUN device, to which Linux routes the VMs' prefix. It costs a system call for nearly each packet,
// so it belongs on the edge's loop, and never on the core.
#pragma once

#include <deque>
#include <map>
#include <optional>

#include "base/bytes.h"
#include "base/ids.h"
#include "base/lifetime.h"
#include "base/result.h"
#include "net/socket.h"
#include "net/timer.h"

namespace keel::tunnel {

class TunDevice {
 public:
  // Packets beyond these are dropped, and their guests send them again.
  static constexpr size_t kMostQueued = 16 * MiB;  // For one VM.
  static constexpr size_t kMostQueuedInAll = 128 * MiB;
  static constexpr Duration kReopenAfter = 250ms;

  // The batch is valid during the call, which may write but not destroy the device.
  using OnPackets = std::function<void(std::string_view batch)>;

  // Root must have made the device for this process's user. While it is missing or refused, or after it has
  // been deleted, this tries again and again: a host serves its VMs without it.
  TunDevice(Executor executor, std::string name, OnPackets on_packets);

  // VMs take turns, so that one which floods delays no other.
  void write(VmId from, Bytes packets);

  const std::string& trouble() const { return trouble_; }  // Empty while it is open.
  uint64_t dropped_bytes() const { return dropped_bytes_; }

 private:
  struct Queue {
    std::deque<Bytes> batches;
    size_t bytes = 0;
  };

  void open();
  Result<int> attach() const;  // Gives a descriptor.
  void lose(std::string_view why);
  void read();
  void write_turn();

  const Executor executor_;
  const std::string name_;
  const OnPackets on_packets_;
  std::optional<Socket> device_;
  std::string trouble_;
  std::string buffer_;
  std::string bundle_;
  std::map<VmId, Queue> queues_;  // None is empty.
  size_t queued_bytes_ = 0;
  VmId last_served_;
  uint64_t dropped_bytes_ = 0;
  Timer timer_;
  Lifetime life_;
};

}  // namespace keel::tunnel
