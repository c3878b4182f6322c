# Names, replies and keys live in pages

## The problem
A holder kept every name and reply in memory, as events of the state image's journal, and parsed them all at a takeover on the core's thread. With 100,000 names that took over 100 ms for a VM,
and 5 to 8 s for a host with 60 such VMs. A day of idempotency keys could not fit the journal's 64 MiB at all.

## What was built
[The manual](../../../docs/internals/formats.md#the-inboxs-tables) describes it. One class, a log with a linear hash index, holds names, replies and keys. Three needs shaped it.
- **A reply cannot wait for a read,** since it arrives in an epoch that must be cut at once. So adding an entry reads nothing, and the index and the names' records catch up later.
- **A page that is not in memory must never pass for "not there".** A lookup is first rehearsed, and a miss outside a rehearsal is an assertion. The inbox's rules stayed synchronous.
- **A steady client must not pay for an index.** A number above its name's highest is new, with no lookup. The index is written for 512 replies at a time.

| Option, none of them built | Why not |
|---|---|
| Keep replies in the journal, and spill them to pages in batches | Each reply would be written 2.3 times, against 1.5 before and 1 now |
| Keep only the log's last, partial page in the journal | It saves one patch in a checkpoint, and costs about 45 bytes more for a small reply |
| Move only idle names to pages | A takeover would still parse up to 16 MiB of replies |
| A B-tree with a queue for each owner | Three inserts and three deletes for each reply |
| Sorted runs with merging | Cheaper for the store, but a million keys need filters in memory or several reads each |
| A ring for the keys' log | Room that is added while it is full and wrapped cannot be used until its tail comes round |
| A fixed range of 16 GiB for keys, with the room as a setting | Every copy of every VM would compare 2,048 more ranges |
| Keep a key without its reply when a burst overflows the room | A repeat would not get the first response |
| Age keys by the date | A host whose date jumps would end them early |
| Move an old VM's clients in steps | Every lookup would need both places. One checkpoint is no larger than the journal's old snapshots |
| Give a waiting repeat the first request's reply even if that frees the key | Nothing would stop a late copy of the repeat from running after its client was told 429 |

## What it costs
`build/test/inbox-bench`, three runs on a machine that was busy with builds, so the times only show the way. "Journal" is this build's path for level 6, which is the old mechanism.
Bytes are the state image's patches before LZ4. CPU includes applying them to one image in memory, and leaves out the store.

| For each request | µs, journal | µs, pages | Bytes, journal | Bytes, pages | Takeover ms, journal | Takeover ms, pages |
|---|---|---|---|---|---|---|
| 20-byte reply, one to a checkpoint | 2.3 to 2.8 | 3.0 to 3.5 | 215 | 262 | 7 to 8 | 0.6 to 1.0 |
| 20 bytes, 16 to a checkpoint | 1.8 to 3.0 | 2.0 to 3.0 | 184 | 196 | 6 to 10 | 0.4 to 0.6 |
| 300 bytes, one to a checkpoint | 3.1 to 3.6 | 3.0 to 3.8 | 907 | 545 | 14 to 26 | 0.7 to 0.9 |
| 4 KiB | 9.3 to 10.3 | 4.7 to 7.8 | 6,307 | 4,357 | 18 to 25 | 0.2 to 0.3 |
| 300 bytes, awaited and tagged | 11 to 17 | 10 to 12 | 913 | 1,073 | 20 to 32 | 0.8 to 1.2 |
| 20 bytes, a new name each | 5.6 to 6.8 | 15 to 19 | 309 | 473 | 103 to 120 | 1.7 to 2.5 |
| 300 bytes, a million keys | | 12 to 15 | | 1,215 | | 0.8 |

The aim was that no request should cost more. That is missed for tiny replies, for awaited ones in bytes, and for new names. A checkpoint with a reply also patches one more page.
An awaited reply is written twice, since it stays in the journal until its client has it. A keyed one is written to both tables, so that a trace and a late copy of the same try find it.

On three hosts that shared four cores, 24 VMs with 100,000 names each all answered within 0.35 s of the suspicion of their host, in each of three failovers.
A Go service took a million keys through the gateway there, and its host was then killed five times. It answered a new key after 0.20, 1.02, 1.01, 1.02 and 1.04 s,
and a new VM beside it after 0.26, 1.01, 0.99, 1.01 and 1.01 s. Each of 2,000 old keys then gave its first reply.
On 2791659, `gateway_bench --only failover --runs 5` with 1,005,985 keys gave 0.22, 1.04, 0.95, 1.01 and 0.95 s, against 0.21, 1.03, 0.96, 1.00 and 0.97 s for the new VM. That was on six cores of a shared machine, in RAM.

## What went wrong
- Cleaning the table of names stopped just at its bound, so each settling led to the next. That cost 636 bytes for a request in place of 262, and kept old replies from being dropped. All unit tests passed, and only the benchmark showed it.
- Open keys first held their 1.1 MiB within the room. The simulator gave a VM the least room, stopped the bank, and found five stuck keys keeping out a request that needed no bank. Open keys now have 40 MiB beyond the room.

## What is left
- Awaited replies, forgotten names and the swaps kept for traces are still in the journal. Each is bounded, the first at 16 MiB.
- `Replies`, `ClientTable` and `JournalClients` can shrink to a reader once level 6 is dropped.
- Replies in pages cannot be searched at a restart, so a replaced secret that any reply has quoted is kept after that reply has gone.

## Tests that changed
| Test | Change |
|---|---|
| `inbox_test.cc` | All but one run in the journal and in pages. In pages they allow for dropping in batches, and for 150,000 names |
| `CatchUp.AReplicaThatMissedAFewPagesCopiesOnlyThose` | It counts the pages that one request changes, which are now five |
| `NotAdopted.IsRebuiltByCopy` | It assumed that no write of a host that is cut off reaches the lease store. The simulator lets one in twenty land, and a shift in the random stream showed that. It now drops them |
| The simulator's trials | Every third seed gives its VMs room for keys |
| Two tests of imports | Their exports now have format 3, and a state image of over 64 MiB |

## Details that the manual leaves out

A request is judged as of when it reached its gateway, however long hosts and links have held it since, which the primary asks that gateway's host. So an expired key stays for 150 s, or for
3 s if its room is needed. A request that is older than a key which has been dropped gets `unavailable`, and does not run.
When the room is nearly full, and a sixteenth of it has expired behind keys with longer lifetimes, those are moved out of the way.

From level 9, a VM keeps a hash of each retired name and of its owner in a table of its own
(retired_names.h), at about 50 bytes for each. Only a request under a name that the VM does not know reads it.

A new VM, or one from an old release, has its names and replies among the image's events.
It moves them to pages in one checkpoint, so a crash leaves them in one place or the other.
