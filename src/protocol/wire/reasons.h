// Every reason that an Error can carry. Clients match these names, so none is changed or used again.
// docs/guide/http-api.md lists those that the API gives.
//
// A host of 0.4.0 gives no reason, and drops one that it passes on. So a reason may only add knowledge: an
// error without one gets the cautious answer.
#pragma once

#include "base/result.h"

namespace keel::reason {

// Names and requests.
inline constexpr Reason kOtherVm{"other_vm"};        // The name now belongs to a VM with another id.
inline constexpr Reason kNumberUsed{"number_used"};  // Another request has that inbox number.
// With too_old: no host has repeated this attempt, so it is not what ran the request, if anything did.
inline constexpr Reason kOnlyTry{"only_try"};
inline constexpr Reason kDeletedMeanwhile{"deleted_meanwhile"};  // A delete has overtaken this create.

// Idempotency keys. The try that gets one of these has not run.
inline constexpr Reason kKeyMismatch{"key_mismatch"};  // Another request has that key.
inline constexpr Reason kKeysFull{"keys_full"};
// "key_unused" was in use.

// Forced recovery.
inline constexpr Reason kOtherPlan{"other_plan"};  // The accepted plan does not cover the present loss.

// The gateway.
inline constexpr Reason kNoReplyInTime{"no_reply_in_time"};  // The VM has neither answered nor refused.
inline constexpr Reason kHostnameTaken{"hostname_taken"};    // Another VM is exposed under it.
inline constexpr Reason kKeysStillLive{"keys_still_live"};   // Those of the hostname's last VM.
// The hostname's record has changed since the gateway read it. It says nothing of other tries with the key.
inline constexpr Reason kOutdatedRoute{"outdated_route"};

// Sites.
inline constexpr Reason kNoSuchSite{"no_such_site"};
inline constexpr Reason kSharedSite{"shared_site"};  // Two of the hosts that a create names are in one.
inline constexpr Reason kSiteDown{"site_down"};      // Too few sites have a host that can take a replica.

// Upgrades.
inline constexpr Reason kOlderHost{"older_host"};  // It needs a host's upgrade, or a higher level.

// Restarts.
inline constexpr Reason kKeepsOldProgram{"keeps_old_program"};  // The old release runs, untouched or afresh.
inline constexpr Reason kAlreadyRestarting{"already_restarting"};
inline constexpr Reason kAwaitsStart{"awaits_start"};  // The restart goes on when the VM is started.
inline constexpr Reason kFailsProbe{"fails_probe"};    // Any other failure of a probe has shown nothing.
inline constexpr Reason kHeld{"held"};  // The new program is loaded, and waits for an acknowledgement.
// After these, the old program is as it was.
inline constexpr Reason kSwapsOwed{"swaps_owed"};
inline constexpr Reason kUndeclared{"undeclared"};  // It has paid, and nothing says when it is safe to end.
inline constexpr Reason kStray{"stray"};            // It may be paying outside any request.
inline constexpr Reason kRequestsOpen{"requests_open"};
inline constexpr Reason kOldKernel{"old_kernel"};  // It cannot say what its program is owed.
inline constexpr Reason kNeedsStart{"needs_start"};
inline constexpr Reason kJobUnfinished{"job_unfinished"};
inline constexpr Reason kJobHasRun{"job_has_run"};
inline constexpr Reason kOldRestarts{"old_restarts"};
inline constexpr Reason kOtherLabels{"other_labels"};
inline constexpr Reason kOtherCopy{"other_copy"};
inline constexpr Reason kCalleeRestarting{"callee_restarting"};

// Deleting a VM.
inline constexpr Reason kOutputPending{"output_pending"};  // Or nobody can say that none is.

// Rollouts.
inline constexpr Reason kOvertaken{"overtaken"};               // Another `keel apply` has the rollout.
inline constexpr Reason kOtherRollout{"other_rollout"};        // One that is unfinished has some of the VMs.
inline constexpr Reason kRolloutsChanged{"rollouts_changed"};  // Since the caller read their records.

// Container images. Only `keel` gives these, and it has then sent nothing.
inline constexpr Reason kBadImage{"bad_image"};
inline constexpr Reason kImageNeedsChoice{"image_needs_choice"};  // Of an image, a port or a command.
inline constexpr Reason kImageNeedsFeature{"image_needs_feature"};
inline constexpr Reason kRootIsImage{"root_is_image"};

// Tunnels.
inline constexpr Reason kNoRule{"no_rule"};  // None of the VM's rules lets it in at present.

// Accepting a copy.
inline constexpr Reason kOriginalUnaware{"original_unaware"};  // It may run on hosts that do not answer.
// Each of these has fenced nothing.
inline constexpr Reason kHalted{"halted"};
inline constexpr Reason kNoOriginal{"no_original"};
inline constexpr Reason kCopyUnprotected{"copy_unprotected"};
inline constexpr Reason kCannotFence{"cannot_fence"};  // The original has an HTTP outlet.

// Backups. Only `keel` gives the last five.
inline constexpr Reason kDrill{"drill"};  // The VM is a drill, which can never pay.
inline constexpr Reason kNotBackedUp{"not_backed_up"};
inline constexpr Reason kWrongKey{"wrong_key"};
inline constexpr Reason kObjectMissing{"object_missing"};
inline constexpr Reason kObjectDamaged{"object_damaged"};
inline constexpr Reason kNoSuchInstant{"no_such_instant"};  // The store has nothing whole that is so early.
inline constexpr Reason kAmbiguous{
    "ambiguous"};  // A name could mean several VMs, or a time several instants.

// Resolving a call to an HTTP outlet.
inline constexpr Reason kNotInDoubt{"not_in_doubt"};
inline constexpr Reason kNotOpen{"not_open"};  // So it cannot be given up.
inline constexpr Reason kMayStillSend{
    "may_still_send"};  // An earlier primary has not shown that it has ceased.
inline constexpr Reason kWasAnswered{"was_answered"};
inline constexpr Reason kUnproven{"unproven"};  // Keel cannot tell how one of its attempts ended.

// Copying files. A copy into a VM may also get kAlreadyRestarting or kOldKernel.
inline constexpr Reason kNoSuchPath{"no_such_path"};
inline constexpr Reason kWrongFileType{"wrong_file_type"};  // A folder where a file must be, or the reverse.
inline constexpr Reason kNoRoom{"no_room"};                 // On the VM's disk, or in its memory.
inline constexpr Reason kNotRunning{"not_running"};

// The lease store.
inline constexpr Reason kStoreInService{"store_in_service"};  // It needs no rebuilding.

}  // namespace keel::reason
