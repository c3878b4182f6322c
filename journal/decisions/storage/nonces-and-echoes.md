# A nonce for each stretch of writes, and an echo of each frame

## The problems

1. The cipher's counter was only the address. In two copies of `data` made a lap apart, 5,328 of 5,345 rewritten blocks had the same keystream. Each meta
   record also held the XXH3 of the replica's key, and outlived it.
2. One block that gave `EIO` took the whole disk out of service 42 times in 50 s, and was never repaired: each sweep or start met it again.
3. Any damage found at a start dropped every replica's log and gave the disk a new id, although it was mostly one VM's payload.

## The keystream

| Option | Verdict |
|---|---|
| Count laps or starts, and put that in the counter | Two copies of a directory count alike |
| A nonce in each link of the index | 8 bytes more on a link of about 7, and a second index format |
| A nonce for each segment, and a new segment at each start | A host that starts on a full disk would need a segment before it could vote |
| AES-XTS | Equal pages at one address stay equal, and patches are neither aligned nor 16 bytes long |
| **A random nonce for each stretch: from the start of a segment, or from where a start goes on in one** | Chosen. One table lookup for each call of the cipher |

Format 2 is the case of nonce 0, so there is no migration. Raising the level writes the root again with version 3, and the log waits for that:
0.2.0 opens its store before it reads the level, and would take a frame with a nonce for damage.

### The checksums of old keys

At first these stayed in old frames until their segments were reused, which for a segment of cold pages is never.

| Option | Verdict |
|---|---|
| Overwrite the 8 bytes in place | Their blocks hold live payloads, and a power loss may tear them |
| Fill old segments with zeros as they become free | Not enough alone: cold segments, and the log's own on an idle host, never do |
| Clean the old segments when a VM with an old key is deleted | Misses the VMs that 0.2.0 deleted, and needs a second durable state |
| **Clean and fill every old segment once, when the level rises** | Chosen. One bit in the root. It costs each host a read and two writes of its store, which has not been timed under load |

Without a list of segments in the root, a start before the end begins again. That also covers torn frames in free segments, which no list would name.
Three more places kept an id: the first frames of format 3 echo the last of format 2; a short `acknowledged` left the end of a longer one; and after a crash
between a removal and its sweep, an idle store kept the old root. `OldKey.GoesWhereverThePowerIsCut` cuts the power at each disk operation, and searches every file.

## Unreadable blocks

`File::read_what_is_left` turns an unreadable block into zeros, and the checksums do the rest. Four places needed more:

- A sweep makes the loss permanent, so it names the replica once its root is written. It must rewrite an unreadable leaf, too: it frees the segments of that leaf's
  pages, and a leaf that became readable again would point into them.
- If every read fails for a while, the same rule would give up every page, or find both roots damaged and destroy the keys. So the store reads its root past the
  cache before it gives anything up, and fails as a whole if it cannot.
- A buffered write to part of a block reads the block first. Roots, keys and a start's `acknowledged` are therefore written in whole blocks.
- An unreadable first or last write of a segment says nothing of the file's age.

## Whose frame was it

A small frame is one block, so a bad block takes its records too, and any replica may have lost a vote.

| Option | Verdict |
|---|---|
| A checksum of the records alone | Helps only large frames. It also cannot tell the real frame from a torn attempt of an earlier start |
| Each frame lists the VMs of the one before | Their votes are still lost, and their later records no longer follow |
| Each frame repeats the records of the one before | That one may never have been durable, and a later start may have written another in its place |
| **Each frame repeats the heads and records of those acknowledged since the last, and `acknowledged` has the newest** | Chosen. An echo is always true, and needs no further write |

A start that drops one replica's log writes a root with the old leaves and all the other replicas' records. Leaving the damage in the log, to be found again, was
the first idea. But a block that became readable again would bring back checkpoints that the repair had never compared.

Echoes cost about 60 bytes for each frame and as much for each record. In `storage-bench steady --seconds 4` on a tmpfs, three alternating runs wrote 1.04, 1.06 and
1.13 bytes of log for each byte appended without them, and 1.12, 1.10 and 1.18 with them. The machine was overloaded, so the times say nothing: the p99 of an append
was 1,859, 1,150 and 322 ms before, and 7,103, 2,563 and 86 ms after.

### A frame with no echo

It is left when neighbouring frames are lost together, or when 0.2.0 wrote it. It still costs the disk its id, and no narrower rule is sound. The frame was
acknowledged, and may have held any replica's promise, or the creation of a replica that nothing else names. A replica that kept its id could then accept a
generation that it had promised to refuse. A later record of a VM shows its promise, but not a cut or a checkpoint in the gap, and an idle VM has no later record.
More echoes would only move the limit. The scenario `FrameWithNoEcho` shows what it costs: one renewal and a copy. Its first version cut the power as well, and the audit
found a checkpoint missing: with an old `acknowledged`, a whole unreadable tail passes for a torn one. The replicas are then suspect, and that is now its second case.

## A sweep that ran out of room

Slightly larger frames made `TightStore.VotesAfterEveryPowerCut` hang. A sweep turns frugal when only the room that it must have is left, but went on with the
moves that it had planned for the leaf in hand, which were more than its last segment held. It now plans that leaf again.

## A lost log that held up a takeover
A million seeds found VMs that stayed paused with all three hosts up, in about one seed of 100,000. One replica had lost its log to damage, and still voted
with that log's length, which uncommitted checkpoints had made the longest. The other two were suspects after a reboot. A takeover knew a damaged replica
by its still having the log that it voted with, so this one looked like a replica in mid-copy, whose length must be respected. Before, the whole disk was
renewed and the replica counted as gone. It now stores `log_lost`, and counts as gone again. Voting with a shorter length would have been simpler, and unsafe.

## On separate machines
Six hosts of 8 cores on three racks, with the bank and the bench on two more, and sync and TLS on. Links carried 205 to 250 MiB/s, and a round trip took
about 3 ms. Each build ran three times, in turn. Cells are the p99 wait in ms.

| Load | 8c712cb | af562a9, with format 3 |
|---|---|---|
| `power-loss.toml` for 25 s, with no fault | 183, 18.5, 17.6 | 13.1, 19.1, 17.5 |
| ... cores | 3.5, 3.3, 3.2 | 3.2, 3.6, 3.4 |
| 24 VMs at 5,000 blocks a second | 1,539; 1,895; 2,077 | 1,642; 1,395; 1,157 |
| ... GB between hosts | 15.6, 18.0, 16.8 | 17.8, 15.4, 18.5 |

So the nonces and echoes cost nothing that shows above the noise. Both builds are overloaded by the second load. `steady.toml` did not finish in 180 s on these links.

On ca6a8c5 the same machines lost power five times during 120 s of `power-loss.toml`: one host, one host with its etcd member, and three times all six with etcd.
The bench's checks passed for 57,308 instructions, with `outage_s` 1.59. The cuts drop the event logs' unsynced lines, so they do not show whether a disk was renewed.

`keel-sim --first 5000001 --seeds 1000000` had 11 failures on af562a9: ten from the lost log above, and [one rebuild](../foundations/lives.md#a-rebuild-that-outlived-another). It had none on 3796eee.

## Details that the manual leaves out

The counter is a random 64-bit nonce and the address. A new nonce is drawn for each segment and at each start, so no keystream is used twice,
even in a copy of the directory that goes on writing. That does not cover two copies of a running daemon's memory.

An unreadable block counts as damaged only if it keeps failing while a root can be read, since the whole disk may be briefly out of reach.

A copy of a data file that was made while it was being written can pass a start with old bytes in it. Those pages fail their checksums when they are read.
