// Everything that the protocol needs from the world. The daemon supplies the real thing, and the
// simulator a fake. All calls and callbacks are on one thread, no call blocks, and no callback runs from
// inside the call that was given it.
#pragma once

#include "protocol/event.h"
#include "protocol/lease/pulse.h"
#include "protocol/ports/evidence.h"
#include "protocol/ports/lease_store.h"
#include "protocol/ports/machine.h"
#include "protocol/ports/outlet.h"
#include "protocol/ports/resolver.h"
#include "protocol/ports/store.h"
#include "protocol/ports/wait_stages.h"
#include "protocol/wire/messages.h"
#include "protocol/wire/status.h"

namespace keel {

class Clock {
 public:
  virtual ~Clock() = default;

  virtual Time now() = 0;
  virtual Duration slept() { return {}; }  // For which the machine was suspended, and `now` stood still.
  virtual uint64_t random() = 0;
  // For a wait shorter than a tick. There is one alarm, and it is not set again until it has rung.
  virtual void set_alarm(Duration delay, std::function<void()> ring) = 0;
};

// Messages may be lost, repeated, delayed or reordered, though the protocol is fast only when those of
// one flow (wire.h) arrive in order. A host may send to itself. A Submit is never repeated: its
// sender must know how many copies there are, to tell a client that nothing was done.
class Network {
 public:
  virtual ~Network() = default;

  virtual void send(const HostId& to, Message message) = 0;
  virtual std::vector<HostId> hosts() const = 0;  // All that it has an address for.
};

class Observer {
 public:
  virtual ~Observer() = default;

  virtual void event(const Event& event) = 0;
  // For metrics: a checkpoint of this size was committed, this long after it was cut.
  virtual void committed(size_t bytes, Duration took) = 0;
  virtual void waited(const WaitStages& /*stages*/) {}
  virtual void service_failed(ServiceError /*error*/) {}
  // For backups: a replica is giving this committed checkpoint to its images.
  virtual void applying(VmId /*vm*/, Position /*previous*/, const Checkpoint& /*checkpoint*/) {}
  virtual void add_to(HostReport& /*report*/) {}  // What only the world knows.
};

struct Ports {
  Clock& clock;
  Network& network;
  Store& store;
  LeaseStore& leases;
  Machines& machines;
  Outlets& outlets;
  Observer& observer;
  EvidenceKeeper& evidence;
  Pulse& pulse;  // The world also ticks it, and carries its beats.
  Resolver& resolver;
};

}  // namespace keel
