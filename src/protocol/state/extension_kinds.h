// The kinds of device::Extension. State images hold these numbers for good, so none is changed or used again.
#pragma once

#include <cstdint>

namespace keel::extension {

// New kinds take their numbers from the range of their subject in wire_schema.h.
enum Kind : uint32_t {
  // Programs and their restarts.
  kGuestSizes = 1,
  kRetiredSecrets = 2,
  kReleases = 3,
  kRestart = 4,
  kInterim = 25,
  kClock = 30,
  kRolloutMark = 221,
  kAbsentCaller = 159,  // Only hosts of 0.6.0 and before read or write it.
  kStray = 600,
  kDebt = 200,  // One for each, by id.
  kDebtAccount = 201,
  kDebtRepeat = 420,    // One for each, by id.
  kReadOutcome = 421,   // Likewise.
  kRun = 202,           // One for each, by name.
  kWork = 440,          // Only hosts of 0.6.0 read or write it.
  kPastRestarts = 441,  // Each has many.
  kUnnamedRestarts = 442,
  kRuleChanges = 840,  // An older holder must not meet it.

  // Admission.
  kMeasure = 5,  // Only hosts of 0.3.0 and 0.4.0 read or write it.
  kConcurrency = 220,
  kBodySize = 460,  // By the ticket of a request that the guest has taken.
  kGuarded = 461,

  // Copies.
  kAncestor = 10,  // One for each, by id.
  kUnstarted = 11,
  kDrill = 350,      // An older holder must not meet it.
  kRecovered = 880,  // By force, at any time.

  // The inbox.
  kTag = 20,
  kEnded = 21,
  kReassigned = 22,
  kForgotten = 210,    // One for each name, with its floor.
  kAwaited = 211,      // One for each session (awaited.h). An older holder must not meet it.
  kNameReused = 212,   // By the id of the VM whose name it is, so that no copy inherits it.
  kReplaced = 213,     // By the VM's id, for the same reason.
  kCallerFence = 480,  // One for each VM that has called, by its name.
  kKeyTakers = 482,
  kLatestReplies = 881,
  kOwnerlessFloor = 861,
  kHostname = 860,  // One for each, by name.

  // The inbox's tables. An older holder must meet none of these.
  kTableLayout = 294,     // One for each table.
  kPagedClients = 295,    // Once this is there, names and replies are in pages.
  kInheritedFloor = 296,  // One for each owner whose names have been retired.
  kKeyClock = 297,
  kOpenKey = 298,         // By the ticket of a request that the guest has taken.
  kQuotedSecret = 299,    // By the hash of a secret that a reply has had.
  kAwaitedInPages = 481,  // One for each such reply (awaited_pages.h).

  // Outlets.
  kTie = 150,
  kUsedNumbers = 468,
  kCall = 280,  // This and the next two: one for each, by id.
  kCallRequest = 281,
  kCallResponse = 282,
  kCallClock = 283,
  kCallHold = 284,
  kCallKeyClock = 400,
  kCallAges = 882,
  kTokenMarks = 800,  // One for each outlet, by name.
  kCalled = 340,      // It has taken a call from another VM.

  // The console.
  kConsolePages = 370,  // An older holder must not meet it.
  kConsoleNotes = 371,

  // The network.
  kConnection = 700,  // One for each, by its ends.
  kConnectionsOwner = 701,
  kTraffic = 702,
  kToldAddresses = 703,  // One for each name.
  kLaps = 820,
  kStandIn = 821,  // One for each, by its address.
};

}  // namespace keel::extension
