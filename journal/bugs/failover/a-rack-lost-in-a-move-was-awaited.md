# A rack that was lost during a change of members was awaited

Found by the tester `faults`, a model. Cases: `rack-lost-during-a-move`, `k23-proposal-outlives-holder-and-newcomer`.

## How it showed
A VM moved to another host of its rack, and that rack lost power as the new primary changed the members. Both backups were well, and the VM stayed
paused until the rack returned. The tester `core`, a model too, showed the general form: if the lease store went down during a copy, the proposal
stood for the whole outage, and the loss of the holder and the newcomer paused the VM.

## Cause
A takeover that finds a proposal with no stored outcome must rule out that the swap landed, the new members went on, and the lease store was then put
back. The proposal named only the newcomer, so only the newcomer or all three old members could rule that out.

## Fix
The proposal also names the member that leaves. The two that stay are a majority of the new members too, so they suffice, which covers the loss of any
one rack. The leaver is a seat with no replica in the list of newcomers: earlier releases store that unchanged, and take it for a host that has not
answered. A field of its own would have been dropped by them, and the holder would never have seen its proposal stored.
A holder proposes nothing until the lease store has just answered, as it already did for a mark.
A wait remains if the holder and a newcomer on another rack both die in the milliseconds between the proposal and the swap. The two other members
cannot tell that from a swap which landed and was forgotten, after which those two committed alone. Making the new members wait until the old ones
have stored the outcome would only move that wait to the other pair.

## Cost
One read of the lease store and one tick, about 20 ms, before each change of members.

## Test
`WentBack.TheTwoMembersThatStayDoNotWaitForARackThatIsLostInAMove` and `WentBack.NoMemberIsProposedWhileTheLeaseStoreIsDown`, in
tools/sim/scenarios/recovery_test.cc. `UnawareMembers` still shows the wait where it is needed.

## Why some wait must stay
Let the members change from A, B, C to A, B, D. B and C are a majority of the old ones, A and D of the new, and the two pairs share no host.
The lease store may be put back, so each pair must decide from its own disks whether it may go on alone, and promise 4 forbids any moment at which both may.
Before the change B and C may, and after it A and D. No write is atomic across two hosts, so B and C must give up their right before A and D gain theirs.
If A and D die in between, B and C wait. The order of the steps only chooses that moment.
`Sickness.NotYetAVmOutlivesItsPrimaryAndAMemberThatIsJustJoining` kills them in it.
