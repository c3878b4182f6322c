# Catching a replica up

The problem: a replica that was away must become current again by copying about what it missed, while the VM
goes on changing, and at no moment may a majority be able to recover less than before.

The passes and the brake described here have been replaced by [one pass](stand-ins.md).

## Finding what differs
| Option | Why not, or why |
|---|---|
| Keep the log until it returns | Unbounded: 20 MB a second for one busy VM |
| A dirty bitmap at the holder | Lost in a failover, which is when it is needed most |
| A checkpoint number for each page | Right only if the two histories never parted, and blind to damage and rollback |
| Compare page checksums | Needs no history at all. The checksums exist anyway, to keep bad pages from guests. Costs at most 4 MiB of sums for 2 GiB |

Comparing sums won because one mechanism then serves an absent replica, an empty one, a rolled-back one and
a corrupt page.

## Making the copy one instant
A snapshot at the source would need copy-on-write files or a stopped applier. Instead pages are read as they
are, each at least as new as the checkpoint at which the pass began. Patches store bytes, so replaying the
log from that checkpoint makes every page right, whatever version was copied.

The first sketch applied the live log at the target during the copy. It fails quietly: a range patch on a page
that is not yet copied leaves a checksum that does not describe the bytes, and a later pass may then skip the
page. So nothing is applied until the target holds the log up to the end of the pass.

If the log has outgrown its 64 MiB by then, the pass is repeated, and is shorter. If passes stop shrinking,
the guest may write only in proportion to the pass's progress, so the next one must fit.

## Its vote meanwhile
The first idea was that a replica in mid-copy reports an empty log. That is safe when it is merely behind,
since the other two then hold all that it ever did. It is not safe for a replica with one corrupt page, which
may be one of only two that hold a commit. So it keeps reporting the length that it had. A takeover that finds
it the freshest of every majority waits, and does not adopt less.

## A replica that was copied twice

After a copy, a replica takes the log that built up meanwhile, and applies none of it until it has all. The pacer
measured only bytes applied, so it wrote the replica off as slow, and the guest ran on until the log was gone. The
churn scenario passed by luck until an unrelated change shifted its timing. Durable bytes now count until the
replica is whole. Of 33 variants of that scenario (links of 3 to 5 MiB/s), 14 missed its limits before and 3 after.
Those three were the simulator's fault: jitter on a capped link let a message overtake the one before it in the same flow,
which the transport never does, and each rejection sent the whole window again. With that mended, one variant still took two
copies. Its pass had ended with the log nearly full, and the log ran out while the replica synced its pages. A pass now ends
only with a quarter of the log to spare, and all 33 join in 8 to 17 s.

## Passes that shrank too slowly

On real processes, `join-under-churn` usually took 17 s, and about one run in six took 22 to 30 s against a limit of 26. In those the
copy got a smaller share of the link, and passes took 9.6, 5.6, 4.8 and 2.4 s. The second had shrunk by just over a quarter, so
the guest was not slowed until the fourth.

A pass shrinks for two reasons: the copy is faster than the guest, or the guest rewrites pages. Only the first converges quickly, and
one pass shows whether it holds. Now, if the guest wrote three quarters of what a failed pass copied, the next is braked at once.
Six runs at a time on one disk, twice, alternately:

| | Ten of twelve runs | The other two |
|---|---|---|
| Before | 17.0 to 17.9 s | 22.5 and 26.1 s |
| After | 15.8 to 16.3 s | 19.0 and 20.0 s |

Restarting a first pass under the brake, as soon as it has lost the log, was not built. It would hold a large VM's guest to 38 MiB for
the whole image, where a second pass needs only what changed.

A sweep of the simulator's link speeds then found an older fault. A joining replica was waited for only if it had moved in the last
250 ms. On a slow link it was let go between each two checkpoints, and each new brake came with a new reserve.

| Of nine links from 1.8 to 2.7 MiB/s | Joined within 90 s |
|---|---|
| Before | 4 |
| With the earlier brake alone | 1 |
| And waiting as long as its recent gaps, up to 1.5 s (chosen) | 9, in 26 to 86 s |

Withholding the second reserve also helped, on a different sweep, but still lets the guest run free in each gap. Below 1.8 MiB/s one
of seven joined: a checkpoint takes about as long to reach two backups as a current replica may lag.

## A brake that stopped the output

The independent reviewer of that change tried a 512 MiB VM that dirties 100 MB/s, with only its new replica on a 300 Mbit/s link. The
braked pass stopped the guest's output for seconds. It had done so before the change too, a pass later.

| Cause | Change |
|---|---|
| The guest's bytes were paid out by the share of the address space covered. Beside an empty 16 GiB disk, all the work is in the first 3% | A braked pass compares everything first, and pays by shipments |
| What the guest wrote while the copy stood still had to be paid back | It is forgiven, which can cost another pass |
| Epochs stayed as large as the commit window allows, up to 3 MiB, so the allowance bought few outputs | 128 KiB while braked |
| When the copy ended, the replica had applied nothing for a long time, so it was not waited for and fell off the log | A copy counts as movement |

| One run each, on tmpfs | p99 before | After | Joined after, before | After |
|---|---|---|---|---|
| Full memory, a small disk | 0.56 s | 0.17 s | 61 s | 28 s |
| The same, and the replica frozen for 0.5 s in the braked pass | 6.4 s | 0.18 s | 30 s | 29 s |
| An empty 16 GiB disk | 8.2 s | 0.17 s | 50 s | 26 s |
| The same, for a member back from a crash | 7.5 s | 0.09 s | Not while the guest wrote | The same |

The member's link is a third of the guest's rate, so after each copy it is left behind again, and each round brakes the guest for 10 s.

A second reviewer froze the joining replica again and again, in 16 patterns. With three of them, such as 500 ms in every 1,200, it never
joined, before or after. The list of pages to ship now has no cap in a braked pass: about 5 bytes for each page that differs.

A floor on the guest's rate was not built: with any floor, a large enough VM never finishes. One guess was wrong: that the replica fell
off because the log was kept from what it had applied, not from what it held. Changing that made no difference, and was undone.

## Details that the manual leaves out

Each shipment names the checkpoint at which its pages were read. The replica refuses pages that are older than what it has applied,
and applying the log over newer ones is harmless. Log and pages share the link equally, so one pass is enough, however fast the guest writes.

A host sends four copies at once, and one more to each host that is being sent none, within `copy_mib_per_s`, except that a copy on which a commit waits has no limit.

A replica with a bad page stops taking the log, but keeps it and still votes. It asks the VM's other hosts for the page by its recorded checksum.
A checksum names the content, so any replica may answer, even one that is behind or damaged elsewhere.
If the checksum is lost too, or the page has changed since, a peer gives the page as of a committed checkpoint that both logs have.
A replica whose log has holes first asks for those checkpoints, which any host that still has them in its log may supply.

Only when nobody has the page or the checkpoint is the replica repaired by a copy. Half a copy passes its checksums too, so a replica on which a copy has begun never declares itself mended.
A backup also rejects a checkpoint that fails its checksum, and a holder whose own copy is damaged too gives the VM up.
