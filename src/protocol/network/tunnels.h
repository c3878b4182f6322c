// A VM's tunnels, as its primary knows them: where each one ends, and which have gone for good.
#pragma once

#include <functional>
#include <map>
#include <optional>

#include "protocol/network/messages.h"

namespace keel::network {

// It takes every tunnel that an edge has welcomed, so the edges' limits are the only ones.
class Tunnels {
 public:
  static constexpr Duration kAttachmentLasts = 5 * kAnnounceEvery;
  // How long a tunnel's connections wait for it. A command that lives dials again at once, but a silent one
  // may only be frozen or cut off. To give up resets connections, and so costs no right answer.
  static constexpr Duration kWaitAfterHangUp = 15s;
  static constexpr Duration kWaitAfterSilence = 10min;

  // `has_connections` is asked only as a tunnel goes.
  explicit Tunnels(std::function<bool(const TunnelId&)> has_connections)
      : has_connections_(std::move(has_connections)) {}

  void expect(const TunnelId& id);  // It has connections from an earlier holder's time.
  bool attach(const HostId& edge, const Attachment& attachment, Time now);  // True if it is at a new place.
  void note_hang_up(const Attachment& attachment);
  // Gives those that have been waited for long enough. Only time in which a tunnel `can_return` counts.
  std::vector<TunnelId> tick(Time now, bool can_return);

  bool empty() const { return attached_.empty(); }
  const HostId* edge_of(const TunnelId& id) const;  // Null unless it is attached.
  // The newest, since a command that has been started again replaces the one before. Null if there is none.
  const TunnelId* newest(const std::function<bool(const TunnelId&, const TunnelUses&)>& suits) const;

 private:
  struct Attached {
    HostId edge;
    uint64_t attempt = 0;
    TunnelUses uses;
    Time attached_at;
    Time heard_at;
  };

  struct Absent {
    uint64_t attempt = 0;  // The latest that is known.
    bool has_hung_up = false;
    Duration waited{};
    std::optional<Time> attached_at;
  };

  void detach(const TunnelId& id);

  const std::function<bool(const TunnelId&)> has_connections_;
  std::map<TunnelId, Attached> attached_;
  std::map<TunnelId, Absent> absent_;  // Only those that had connections when they went.
  std::optional<Time> ticked_at_;
};

}  // namespace keel::network
