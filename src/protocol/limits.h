// The limits that users meet. docs/guide/limits.md lists them.
#pragma once

#include <string_view>

#include "base/bytes.h"

namespace keel::limits {

inline constexpr size_t kName = 63;  // Of a VM, host, rack or client.
inline constexpr size_t kMemory = 64 * GiB;
inline constexpr size_t kDisk = 256 * GiB;
inline constexpr size_t kProgram = 64 * MiB;
inline constexpr size_t kRoot = 4 * GiB;
inline constexpr size_t kRootChanges = 512 * MiB;  // What one restart sends.
inline constexpr size_t kRollouts = 1 * MiB;  // The records of all that are unfinished, in one value of etcd.
inline constexpr size_t kRememberedRestarts = 64;
inline constexpr size_t kNamedRuns = 16384;  // Of one VM's jobs.
inline constexpr size_t kLabels = 16;

inline constexpr size_t kRequest = 64 * KiB;
inline constexpr size_t kReply = 16 * KiB;
inline constexpr size_t kGatewayBody = 1 * MiB;                   // Of a request, and of a response.
inline constexpr size_t kWholeMessage = kGatewayBody + 64 * KiB;  // Either of those, with its head.
inline constexpr size_t kOpenRequests = 2048;  // Admitted to a VM's inbox and not yet answered.
inline constexpr size_t kQueuedRequestBytes = 8 * MiB;
inline constexpr size_t kRememberedReplies = 8192;  // For each certificate's holder, as are the bytes.
inline constexpr size_t kRememberedReplyBytes = 4 * MiB;
inline constexpr size_t kReplyShares = 4;  // A VM remembers as much as this many owners may.
// Beside those, of the replies that clients still await. Each counts as its size and the charge.
inline constexpr size_t kAwaitedReplyBytes = 16 * MiB;    // In the journal.
inline constexpr size_t kAwaitedPagedBytes = 2560 * MiB;  // In pages, from the eighth level.
inline constexpr size_t kAwaitedReplyCharge = 1 * KiB;
inline constexpr size_t kAwaitedNumbers = 256;  // In one sender's list.
inline constexpr size_t kClients = 100'000;     // Beyond these, idle names are retired.
static_assert(kClients > 2 * (kReplyShares * kRememberedReplies + kOpenRequests), "most names must be idle");
inline constexpr size_t kForgottenClients = 10'000;

inline constexpr size_t kKeyRoom = 16 * GiB;        // For a VM's idempotency keys and their replies.
inline constexpr size_t kDefaultKeyRoom = 1 * GiB;  // A million keys, with replies of 900 bytes.
inline constexpr size_t kLeastKeyRoom = 8 * MiB;

inline constexpr size_t kKey = 256;
inline constexpr size_t kValue = 4 * KiB;
inline constexpr size_t kOpenSwaps = 1024;  // Issued by a guest that has not yet taken their outcomes.
inline constexpr size_t kOutlets = 256;     // Of one program.
inline constexpr size_t kFewOutlets = 8;    // More need the ninth level.
inline constexpr size_t kOutletName = 32;
inline constexpr size_t kPagedSwapNumbers =
    35'000'000;  // Scattered ones, beyond what a program's memory holds.

// Calls to HTTP outlets. Those that are open count as swaps do, and each outlet has a share.
inline constexpr size_t kCallBody = 1 * MiB;  // Each way, as is the next.
inline constexpr size_t kCallHead = 16 * KiB;
inline constexpr size_t kCallKey = 255;
inline constexpr size_t kOpenCallBytes = 8 * MiB;
inline constexpr size_t kOwedCalls = 16384;
// Calls with the program's key keep their responses after it has had them, within these.
inline constexpr size_t kRememberedCalls = 1024;
inline constexpr size_t kRememberedCallBytes = 4 * MiB;

inline constexpr size_t kConsole = 64 * KiB;  // Kept for each VM, and the most in one epoch.

// Of one copy of files, into a VM or out of it.
inline constexpr size_t kCopyBytes = 256 * MiB;
inline constexpr size_t kCopyEntries = 20'000;

// Names appear in paths, URLs, labels and certificates, so they need no escaping anywhere.
inline constexpr std::string_view kNameRule =
    "1 to 63 ASCII letters, digits, dots, dashes or underscores, starting with a letter or digit";

constexpr bool valid_name(std::string_view name) {
  constexpr std::string_view kAllowed = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789._-";
  return !name.empty() && name.size() <= kName &&
         name.find_first_not_of(kAllowed) == std::string_view::npos && name.find_first_of("._-") != 0;
}

}  // namespace keel::limits
