# Tests replaced in 0.8.0

A tester (a model) who had not written the changes read every change to an existing test between 0.7.0 (4b63fb61) and 276711d4.

| Old test | New test or change | Why | As strict? |
|---|---|---|---|
| A tester's script: a withdrawn run starts after a failed restart | `test_a_run_that_was_withdrawn_starts_only_when_it_is_brought_again` | A VM with `--connect` is now rehearsed, so the script's broken run is refused before it replaces anything | Stricter: it also goes back, and the run must start once when it is brought again. It first lacked the script's path, a held replacement that fails after the acknowledgement, and now has it |
| `GatewayResponse.SaysThatNoTryOfAKeyHasRunOnlyIfTheVmFoundItUnused`, `test_keels_own_not_run_frees_a_key` | `NeverSaysThatNoTryOfAKeyHasRun`; the second expects `true` | An earlier try could run after `Keel-May-Have-Run: false` | The old ones pinned the bug. The key must still be free afterwards |
| `Keys.ARefusalSaysThatItsKeyIsUnusedOnlyAfterACommit` | Removed. `test_a_try_that_is_still_on_its_way_is_not_disowned` is new | No refusal says that any more | Yes: never is stricter than only after a commit |
| `test_a_refusal_says_that_a_key_has_not_run_only_if_its_vm_found_it_unused` | `test_no_refusal_says_that_a_key_has_not_run` | The same | Yes: only the name changed |
| `test_only_the_services_own_word_shows_that_an_attempt_was_not_sent` | `test_only_a_goaway_below_its_id_shows_that_an_attempt_was_not_sent` | HAProxy refuses streams that were paid | The old one pinned the bug. The new one has one more case, and counts arrivals |
| `test_only_calls_that_may_be_sent_again_share_a_connection`, its fixture, the local cluster and the gateway's benchmark | They set `http2 = true`, and an outlet without it must use HTTP/1.1 | HTTP/2 is now off by default | Yes |
| `CallText.AProgramsKeyIsInTheOutletsHeaderOrElseTheUsualOne` | `AProgramHasOneKeyInTheOutletsHeaderOrTheUsualOne` | One key header silently hid the other | The old one pinned the bug |
| `test_the_id_of_a_refusal_does_not_acknowledge_its_paid_retry` | The next program reads the whole refusal, not just its status | Less no longer frees a listed refusal, since a fetch could then pay | Yes: the same assertions |
| `OauthText.RefusesAGrantThatItCannotUse` | `expires_in: 0` is read, and `-1` is refused | Real token servers send 0 | The old one pinned the bug. `test_a_token_at_its_very_end_is_asked_for_again` shows that such a token is not used |
| `test_a_host_whose_outlets_differ_is_named` | A host that differs in `http2` must be named. Before, one that differed in `timeout_s` must not be | `keel doctor` called differing outlets the same | The old one pinned the bug |
| `test_a_named_run_starts_once_whatever_else_changes` | A first `run` is refused until `keel vm set --run` | It could repeat or skip a finished batch | The old one pinned the bug. The counts of payments are the same |
| `test_the_old_release_waits_for_what_a_failed_one_left_owed` | The late program is `on-exit`, and exits with 1 at `SIGTERM` | An undeclared program that has paid is no longer ended for being late | Yes: the same assertions. `test_a_late_program_that_is_undeclared_is_ended_only_by_an_override` has the old setting |
| `ShortLivedNames.GoOnWorkingAndShutOutNobody` | With names in the journal, a new name is refused until the operator settles the old ones | A name that was retired without its owner paid again for another holder | It asks less, for a good reason: the old answer was the bug. The manual states the cost. The variant with pages is unchanged |
| `Namesakes.KeepTheirOrderWhenTheOldClusterComesBack` | `LeaveADoubtWhileTheOldClusterHasOutlastedTheNew` | A restore took an abandoned copy for the living VM | The old one pinned the bug. Its order is still checked for a copy that goes on |
| `GuestNetwork.AFullBacklogDelaysAConnectionAndLosesNoneOfItsBytes` | `ABurstBeyondTheBacklogIsQueuedAndLaterSynsWait` | Bursts of connections were reset or left hanging | Yes: 300 connections must keep their bytes, and a later one must wait and then open |
| `Opening.AFloodEvictsTheOldestHandshakeAndTakesBoundedMemory` | It evicts only unanswered handshakes. `ABurstEvictsNoHandshakeSinceItsPeerMayBeConnectedAlready` is new | The same | The old one pinned the bug. The bound on memory is the same, under twice the flood |
| `Ending.TheListenerHearsOfEveryWrittenByteThatIsLost` | It lets the timers run out first | A close now tries to deliver before it resets | Yes: the same losses |
| `GuestNetwork.AcknowledgedBytesBeyondASocketsSizeAreReadBeforeAReset`, `Sending.AProbeHalvesTheWindowUnlessThePeerShowsThatItCameTwice` | `abort_all` in place of `abort` | They need a reset at once | Yes: the same assertions |
| `Ending.SuchAnAckNeedsAValidSegmentAndEitherANearNumberOrOurTimestamp` | `...AndTwoOfTheNextNumberANearAckAndOurTimestamp` | A blind sender could abort a connection | Stricter: two more forgeries |
| `Receiving.BytesWithAnOldTimestampOrNoneAreRefused` | `BytesWithAnOldTimestampAreRefusedButAPeerMaySendNone` | Windows's keep-alives ended healthy connections | The old one pinned the bug. Old timestamps are still refused |
| `Receiving.OneConnectionThatUsesUpTheBudgetLeavesEachOtherItsFloor` | One direction gets 15,000 of 20,000 bytes | Stuck connections starved the others | Yes: still exact, with the same floor |
| `Tunnel.AllThatCameBeforeAnEndReachesASlowReader` | `...AndIsAcknowledgedNoSooner`, with 250 KiB for 400 | A tunnel acknowledged bytes that it could lose. Now the guest must hold them | Stricter: it also shows that the bytes were held up |
| `Tunnel.EvenIfTheGuestHasForgottenTheConnectionSince` | `AnAcknowledgedEndStaysCleanThoughTheGuestForgetsTheConnection`, with 20 KiB for 400 | Only what fits in the reader's socket can be acknowledged now | Yes: the old state cannot arise |
| `Tunnel.AndAllThatWasAcknowledgedBeforeAReset` | `AllThatWasAcknowledgedBeforeAResetReachesASlowReader` | The same | Yes: it sends until it is stuck, and all that was acknowledged must precede the reset |
| `TheEdge.TunnelsAreBounded` | `TunnelsAreBoundedForEachHolderAndThoseOfAFailedHostStillFit` | The bound is now each holder's, and higher for tunnels that come back | Yes: both bounds are exact. There is no longer one for all holders together |
| `NetworkDevice.AGuestReachesOnlyWhatItWasGiven` | The same text, as a refusal and not as trouble | One refused dial paged for ever | Yes |
| `NetworkDevice.HeldPacketsAreBoundedInBytesAndInReleases` | Its last batch has fresh sequence numbers | A segment that is repeated is now also tried by other hosts | Yes: the same bounds, and still no copy |
| `NetworkDevice.TheTableAndTheListAreBounded`, `AnnouncesItselfAgainAndAgainWhileItHasRulesAndALease` | One more entry, and one more field | The device counts laps, to refuse old packets | Yes: still exact |
| The fault for `KeelTunDeviceFailing` | It waits for `/healthz`, not `/readyz` | A host without its device was called ready | The old one relied on the bug. The alert is checked as before |
| `Lives.AClaimantDoesNotCountAnOlderLife` | `OlderLife.IsNotCountedByAClaimant`, with the claim answered or not | Its mutations were no longer caught | Stricter: the old case is one of two, and a claim must have been made |
| `Pulse.ARestartedReplicaAssumesTheLongestLease` | `RestartedReplica.OutwaitsTheLongestLease`, with or without evidence of grants | The same | Stricter: the old case is one of two |
| `Pulse.ASupervisorsWordIsOfOneLifeOnly`, `CallingVm.RepliesAreKeptForACallerThatIsAwayAndNoLonger` | More assertions; 40 payments for 10 | The same | Stricter |
| The mutations `end-holds-nothing`, `frozen-sender-not-asked` and `retry-is-a-new-call` | Refreshed | The code beside them changed | Yes: each makes the same break, and all patches apply |
| The mutations' runner | `--quick` and `--promises`, which CI uses | CI only checked that the patches applied | Stricter. With `--quick`, each check that catches one must pass without the patch |
| `test_the_last_release_is_upgraded_one_host_at_a_time_under_load` and the other tests of upgrades | `test_a_release_is_upgraded_one_host_at_a_time_under_load`. They end at level 10, and five also start from 0.7.0 | A new release | Stricter: every start from 0.6.0 remains |
| The store's crash tests | Two more variants, in format 4 | Stores keep that format until the level is raised | Stricter: the old variants are unchanged |
| `test_arguments_are_kept_unless_replaced_and_are_shown` | It expects `job` and `withdrawn` too | New fields | Yes: still exact |
| Tests of activities, debts, names, tunnels' attachments, rebuild plans and the ration of handshakes; test guests and the harness | New arguments, functions and options | Interfaces changed | Yes: no assertion changed |
| Other tests of the gateway, calls, traces, the Python client and failed allocations | Added cases and assertions | The fixes | Stricter |

## With the work on speed and limits

Two more testers (models) read the later changes, and those to the simulator's tests and the mutations above once more. They ran nothing.

| Old test | New test or change | Why | As strict? |
|---|---|---|---|
| `test_every_route_pays_once_through_crashes_and_lost_answers` | Its two cases ask for HTTP/2, and a third uses HTTP/1.1 | A workload's calls now use the default | Stricter. It was weaker until the reader noticed |
| `KnownIssue.ACheckpointWaitsWhileASweepMovesATwentiethOfTheVolume` | `PacedLog.NoCheckpointWaits...`, whose sweeps take simulated time | The log is paced | Stricter: the same load and limit, and the opposite result |
| `test_a_listed_429_is_tried_again_once_it_has_been_read`, and a retry in `test_call_keys.py` | The retry is declared | A second repeat could pay | The old one pinned the bug. Arrivals are now counted |
| `Tunnel.EndsWithItsRuleItsCertificateOrItsVm`, and its twin in `test_connections.py` | The tunnel waits for its rule, and exits at a delete | A failed rollout ended it for good | Yes: nothing passes without the rule |
| Two rebuilds in `test_replaced_originals.py`, and the bulk accept in `test_restores.py` | Dead hosts are declared lost first; a third VM | Both commands refuse more | Yes |
| `NetworkDevice.NothingLeavesWithoutALease` | Packets stay held | Dropping them lost payments | Yes: none leaves |
| `CallingVm.RepliesAreKeptForACallerThatIsAwayAndNoLonger` | Its calls now arrive | It missed the mutation `calling-vm-given-up` | Stricter |
| The judge of transfers | It knows `response-gone`, with three more forgeries | It called that documented answer untrue | Yes: only with the receiver's own status, after 1,024 later legs |
| The client of `test_promises.py` | Four handshakes at a time with a host | [It stalled itself](the-checks-client-stalled-itself.md) | Yes: the same tries and limits |
| `Pacing.PagesAreCompressedWhenTheGuestIsHeldBack` | It waits until the guest is held | It failed once on saturated cores | Yes: the same limit |
