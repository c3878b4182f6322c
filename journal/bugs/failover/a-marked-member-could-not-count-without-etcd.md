# A member that was marked out could not count again without etcd

Found by the tester `record`, a model. Case: `known-two-good-replicas-pause-without-etcd`.

## How it showed
A backup was away for two seconds and was marked out. The lease store went down, the backup returned, and then the other backup died. The VM paused
beside two good replicas until the lease store was back.

## Cause
A mark tells a takeover that the other two members hold every commit, so that one sound disk of that pair is enough. Only the lease store could
withdraw that.

## Fix
The pair can withdraw it themselves. If the unmarking has gone unanswered for 300 ms, the holder has both store that the mark is void, and then counts
the member. Every takeover that would rely on the mark hears from a sound one of the pair, and so learns of it. It keeps the word in what it stores,
until the record has no mark. A replica with that word takes the mark off a tombstone before it lets go, since the freeing of a name uses the same
rule.
Counting the member with no such word would lose commits if its disk then went back. So the VM still pauses if the other backup is lost first.
The simulator's audit now counts a member that is out once both others have stored the word.

## Cost
Two syncs on each of the pair. While the mark is void, the loss of one host and the reboot of another pauses the VM, as it does with no mark. It needs
level 6.

## Test
`VoidMark` in tools/sim/scenarios/lives_test.cc, the mutation `void-mark-trusted`, and
`test_a_vm_with_two_good_replicas_goes_on_without_the_lease_store` in tests/test_sick_hosts.py.

**Found afterwards** by the tester `audit`, a model, with `an-old-void-cancels-every-later-mark`. Only the holder that stored the word withdrew it. If that holder went first, the word stayed, and voided
every later mark: one host away and a second rebooted then paused the VM. Now a new holder stores its own seating over any word that it finds, as it does over a proposal.
`VoidMark.OneThatOutlivesItsHolderDoesNotVoidALaterMark` shows it.
