# The tail of the three seconds

## The problem
About one seed in 100,000 took over 3 s beside a sick primary, and each change moved the failure to another seed.
So a scratch build gave every seed's primary one chosen ailment, and printed its slowest answer. The slowest of a few thousand showed the causes.

## A sick primary

| Cause | Seen in | Fix | Scenario in `BadLuck` |
|---|---|---|---|
| The heir lacked a checkpoint. Both other replicas had it, their names decided, and it fetched over the bad link | 9114080 | The last holder comes last, and its promise is not waited for | `TheHeirLacks…` |
| Both invitations were stuck on their connections, and the backups waited out the lease | Scratch seeds | Beats repeat them 50 times a second | `NoConnectionCarries…` |
| The only heir claimed by an old record, once | Scratch seeds | The same repeats | `TheOnlyHeirHasNotHeard…` |
| A heartbeat that was older than the release made a claimant stand back, or the sick host claim again | Scratch seeds | A release is final wherever it is heard | `AHeartbeatAndThen…` |
| One answer of the bank was stuck for 3 s, and all later outcomes waited behind it | 11032888 | The stream is opened anew once an answer has been overtaken for 400 ms | `OneAnswerOfTheBank…` |
| A crawling disk caught up whenever the guest had been held for it, and the wait for a hand-over began anew | Scratch seeds. 3510040 had that description, and was not replayed | A respite of under 2 s only stops the count | `ACrawlingDisk…` |

| Seeds in a thousand whose slowest answer took over | 2 s | 2.5 s | 3 s | Seeds | Worst |
|---|---|---|---|---|---|
| Loss, before | 27 | 1.0 | 0.5 | 4,000 | 3.9 s |
| With all but the first fix | 12 | 1.8 | 0.8 | 4,000 | 3.7 s |
| With all | 10 | 0.25 | 0 | 8,000 | 2.54 s |
| A narrow disk, before | 10 | 3.5 | 0 | 4,000 | 2.98 s |
| After | 1 | 0 | 0 | 2,000 | 2.03 s |

The wrong guess was that lost invitations were the main cause. Mending them alone did nothing for the failures, since the heir still fetched from the sick host.
The slowest now are at 65% loss and more, where the holder hears nothing and a lease of 1.5 s runs out.

Three options were not built. Counting lost beats would be one more signal, which a full link also gives. A lower bar for links while the bank is slow would let a stalled bank move VMs.
A new token after any late answer would keep a slow bank from ever finishing.

**Closed later.** [A stuck answer that no later one overtakes](../../bugs/failover/the-banks-only-answer-was-waited-out.md). And [seed 9152280](../../bugs/clients/each-repeat-fetched-its-own-reply.md): each repeat of a request with a key has its own number, so each got its own reply of 16 KB, and those jammed a link of 256 KiB/s.

## A backup that has just slowed
The simulator showed this as [closed](relief-and-succession.md), and real processes were silent for 15 s. The guest wrote 20 MB a second, one backup's disk fell to 0.5 MiB/s, and the primary died 0.3 s later.
That backup's *promise* waited behind all that it had been sent. Checkpoints with outputs pass the window, so that was up to 7 MB.

| On a busy machine | Silence in each run, s |
|---|---|
| Before | 15.1, 6.7, 1.6 |
| Nothing is hurried to a replica that lacks 128 KiB of what is committed | 2.8, 4.3, 3.9, 2.4, 2.1 |
| The spare is also filled while the promise is awaited | 5.2, 4.7, 2.6, 3.6, 2.6, 3.2, 1.9, 3.2 |

The second change cut the time from the promise to the resume from 0.47 to 0.65 s, to 0.06 to 0.10 s. The spread of the promise's own time hides that.

**It is not closed.** The window still lets 1 to 2.4 MB through before an answer is overdue, and most of that is in the disk's own queue when the fence comes. So a vote that overtook the store's queue would gain little.
In two runs another second passed after the resume, which was not traced. A promise that is not yet durable would end the wait, but the warning that goes with it must outlast a restore of the lease store.

## Tests of known issues
Eight scenarios were disabled, and ctest expected each to fail as a whole. A failed set-up or a broken promise would have passed for the known issue.
They now run with the rest, as `NotYet…`, and only one claim in each must fail.

## Found on the way
Seed 41006027 cloned a primary's host, deleted the VM and created it again. The clone's report freed the name at once, and the original, which still had its lease, refused a request for the new VM.
Now only the holder's own life can spare that wait. So a name whose last primary has since restarted takes 1.6 s longer to reuse. The scenario is `Lives.APrimarysCloneDoesNotFree…`.
