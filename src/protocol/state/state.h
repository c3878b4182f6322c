// The part of a VM's state that the daemon keeps for it: the inbox's memory, the output streams and the
// console. It changes only through events, which each checkpoint carries in the state image.
#pragma once

#include <deque>
#include <map>

#include "protocol/ports/machine.h"
#include "protocol/ports/program.h"
#include "protocol/state/awaited.h"
#include "protocol/state/extension_kinds.h"
#include "protocol/state/extensions.h"

namespace keel {

namespace device {

// Only a request that the guest has taken is recorded. Until then its client has been told nothing, and
// will send it again.
struct Taken {
  uint64_t ticket = 0;
  RequestKey key;
  uint64_t digest = 0;
};
struct Replied {
  uint64_t ticket = 0;
  std::optional<std::string> reply;  // Nothing if the guest ended first.
};
struct Claimed {
  std::string client;
  std::string owner;
};
struct ClientRemoved {
  std::string client;
};
// This and the next two, Inherited and Exported are about one stream. Alone, it is the default outlet's.
struct Issued {
  SwapRequest request;
};
struct Learned {  // The guest has taken the outcomes up to here.
  uint64_t number = 0;
};
// The guest issued swaps before its holder had checked the service against the adopted checkpoint. None
// above the ceiling is sent until that is done, so a later holder can still make the same check.
struct Ceiling {
  std::optional<uint64_t> number;
};
struct Printed {
  std::string text;
};
struct Ended {
  std::optional<GuestExit> exit;  // Nothing when a new program is loaded.
};
struct Halted {
  std::string reason;
};

// While it is open the images are incomplete, so the VM neither runs nor takes requests.
struct Import {
  uint64_t parts = 0;
  bool open = false;
};
// The swaps up to `last` went on the stream of the VM that this one is a copy of. The guest's numbers go on
// from there, and those of this VM's stream start at 1.
struct Inherited {
  uint64_t last = 0;
  std::vector<Outcome> outcomes;  // Those that the guest had yet to take, ending at `last`.
};

struct Starting {
  std::optional<Duration> up_after;  // Nothing once the program is up.
};
struct Restarted {
  uint64_t id = 0;
  std::string failure;  // Empty if the new program took over.
};
// The VM that a copy was exported from.
struct Origin {
  struct End {
    Generation forced;  // It had no forced recovery after this one.
  };

  std::string name;
  VmId id;                 // 0 if the importer did not say.
  Generation generation;   // That cut the export.
  std::optional<End> end;  // It was seen to be deleted or halted, or an operator has replaced it.
};
// Where a stream of the original stood in the export.
struct Exported {
  uint64_t offset = 0;    // The guest's number for a swap, less its number on the original's stream.
  uint64_t sendable = 0;  // The service may have other swaps under later numbers.
};
// A copy is halted for as long as it has an origin (origin.h).
struct Held {
  std::optional<Origin> origin;
};

// State that a later version keeps with the VM, and that this one can run without. Only the latest value of
// each kind and key counts, so a holder that cannot read it can still carry it through a snapshot.
struct Extension {
  uint32_t kind = 0;
  std::string key;
  std::string value;  // In Protobuf's format. Empty removes it.
};

struct OnOutlet {
  std::string outlet;
  std::variant<Issued, Learned, Ceiling, Inherited, Exported> event;
};

// After a forced recovery, any outlet may have swaps that the VM has forgotten, and that it would now make
// again at another. So no ceiling is lifted until all of the host's outlets have been checked.
struct Salvaged {
  bool unchecked = false;
};

// The request is answered, and its reply is in a table (table.h).
struct Filed {
  uint64_t ticket = 0;
};
// Those from `call_keys` on are of the eighth level, and `retired_names` is of the ninth.
enum class TableName : uint8_t {
  names,
  replies,
  keys,
  call_keys,
  call_responses,
  awaited_replies,
  swap_numbers,
  retired_names
};
// Positions in a table's log.
struct TableMarks {
  TableName table{};
  uint64_t begin = 0;
  uint64_t indexed = 0;
  uint64_t end = 0;
  uint32_t buckets = 0;
};
struct TableEnd {  // For the usual checkpoint, which moves no other mark.
  TableName table{};
  uint64_t end = 0;
};

// The VM may hold what hosts below this level would misread. They cannot read this event either, so not even
// their own commands import or restore it.
struct NeedsLevel {
  uint32_t level = 0;
};

// A program of the VM has, has had or is about to have more than `limits::kFewOutlets`. A host of 0.6.0 has
// no room for them. It cannot read this event, and so does not import or restore such a VM.
struct ManyOutlets {};

struct SnapshotEnd {};

}  // namespace device

// The state image names an event by its place here, so a new one goes last. The fields of each are fixed:
// see docs/internals/formats.md.
using DeviceEvent =
    std::variant<device::Taken, device::Replied, Replies::Saved, device::ClientRemoved, device::Issued,
                 device::Learned, device::Ceiling, device::Printed, device::Ended, device::Halted,
                 device::SnapshotEnd, device::Import, device::Inherited, device::Claimed, ClientTable::Owners,
                 ClientTable::Retired, Program, device::Starting, device::Restarted, device::Held,
                 device::Extension, device::OnOutlet, device::Salvaged, device::Filed, device::TableMarks,
                 device::TableEnd, device::NeedsLevel, device::ManyOutlets>;

struct StreamState {
  void apply(device::Issued event) { swaps.push_back(std::move(event.request)); }
  void apply(device::Learned event);
  void apply(device::Ceiling event) { ceiling = event.number; }
  void apply(device::Inherited event) { inherited = std::move(event); }
  void apply(device::Exported event) { exported = event; }

  uint64_t issued() const { return learned + swaps.size(); }
  uint64_t answered() const { return std::max(learned, inherited.last); }  // Without asking the service.
  uint64_t sendable() const { return ceiling.value_or(issued()); }

  uint64_t learned = 0;
  std::deque<SwapRequest> swaps;  // Those after `learned`.
  std::optional<uint64_t> ceiling;
  device::Inherited inherited;
  device::Exported exported;
};

struct DeviceState {
  void apply(DeviceEvent event);
  // The fewest events that rebuild this state.
  void snapshot(const std::function<void(const DeviceEvent&)>& emit) const;

  bool has_paged_clients() const { return extensions.contains({extension::kPagedClients, ""}); }
  const StreamState& stream(const std::string& outlet) const;
  // The program's outlets, and then any at which an earlier program has left swaps open.
  OutletNames outlets_in_use() const;

  std::map<uint64_t, device::Taken> open;  // By ticket.
  Replies replies;                         // Once they are in pages, this has only the latest claims.
  Awaited awaited;
  std::map<device::TableName, device::TableMarks> tables;

  OutletNames outlets{kDefaultOutlet};         // The program's.
  std::map<std::string, StreamState> streams;  // By outlet. None is removed, as its numbers must go on.
  bool unchecked = false;

  device::Import import;
  std::optional<device::Origin> origin;
  std::optional<Program> program;          // Nothing if the release that loaded it did not record it.
  std::optional<Duration> up_after;        // While the program is not up.
  std::deque<device::Restarted> restarts;  // The latest, so that none is done twice.
  std::string console;
  std::optional<GuestExit> exit;
  std::string halted;
  Extensions extensions;
  uint32_t needed_level = 0;
  bool many_outlets = false;
};

// Gives the events to record, given the state as it is.
using Amendment = std::function<std::vector<DeviceEvent>(const DeviceState&)>;

}  // namespace keel
