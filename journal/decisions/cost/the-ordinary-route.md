# What the ordinary route costs

The bench drove only the inbox and swaps. Users come through the gateway with keys, to an HTTP service, which pays by keyed HTTPS calls.
A workload's class can now do the same. Its guest is a plain server on epoll, which reads, parses and builds each message once.
Its clients go to all hosts in turn, so five requests in six are passed on. The bank keeps a digest of each payment, and the five checks apply.

The goal is a p99 of 20 ms, at 25,000 small instructions a second and at 10,000 of 10 KB. **Both are missed.**

## Where it goes

A profile of gateway.toml at 6,000 to 7,500 a second, on 12 shared cores, before the changes below:

| Threads | Share of hosts' CPU | Of that |
|---|---|---|
| The core | 29% | Calls about a fifth; the router, the inbox and the gateway's courier a tenth to a sixth each; the tick 6% |
| Store, log and sweeper | 21% | |
| Between hosts | 17% | |
| Runners | 15% | |
| The gateway | 11% | |

An instruction took 1.65 checkpoints. Before packing for the wire, those had about 22 KB of the guest's memory and disk, 4.5 KB of journal and 0.6 KB of tables.
At 10 KB they had about 85 KB of the guest's. The journal, which was the suspect, has one copy of a message. The guest had about eight, of which the kernel made four.

## Three changes

1. **No round trip for a request's age.** The receiver of a forwarded request with a key asked its sender how old it was, since a link can hold it while
   its key expires. A request now names the latest such question that its sender had had. The receiver knows when it asked that, which bounds the time on the link.
   It waits for an answer only if the bound is over 500 ms. Skipping the question while no key has expired was rejected: that helps only on a VM's first day, as in a benchmark.
2. **The kernel wipes its copies of a message** once they are read, so they differ from the last checkpoint no more. Wiping in `free` was rejected:
   it would touch pages that were only reserved, and those of cold blocks.
3. **Calls and extensions are found by hash.** A call is put about four times, among a thousand settled ones.

They were timed only together, alternately with the commit before them, for 5 s on a virtual machine of 32 cores whose host had other tenants:

| Workload | Before: p50; p99, ms | After | KB between hosts for each |
|---|---|---|---|
| gateway | 1,741; 4,081 and 103; 4,092 and 1,416; 4,270 | 99; 3,782 and 455; 2,861 and 304; 5,223 | 15 to 17; 14 to 16 |
| gateway-10k | 150; 2,344 and 16; 123 and 40; 110 | 10; 23 and 29; 166 and 18; 47 | 56 to 72; 61 to 65 |
| gateway-100k, one run | 23; 479 | 7; 14 | 1,173; 1,126 |

The host took most from the first of the earlier runs, which has the only figure for 100 KB. So the gain is small beside the noise, and wiping saved far fewer bytes than the count of copies promised.
At 10 KB that is probably because LZ4 had already folded the copies within a checkpoint.

## What bounds it

- **The busiest host's core thread,** which ran for 82 to 87% of the time while the cluster decided 18,000 to 22,000 a second. It is spread thinly, over many small trees.
  The route to 25,000 is to take the courier and the text of calls off that thread, or to split it.
- **All the CPU.** Hosts took 20 cores, or about 1 ms for each instruction, where the inbox and swaps take 0.4.
- **Copies of large messages.** A message must cross three links: one to the primary, and two in the journal. It crosses six times at 10 KB, and eleven at 100 KB,
  where copies lie beyond LZ4's window. The program's own buffers are three of the copies, each sent twice. A patch that says "these bytes are at that place in this checkpoint" would remove them.

## A second pass

### The profile
gateway.toml on 32 virtual processors, which decided about 21,000 a second, with the first four changes below. That machine counts no cycles, so these are times.
The floor is that of [the skeleton](what-bounds-the-peak.md), which has the same steps for the inbox and swaps, and neither HTTP nor bookkeeping.

| µs for an instruction | | The floor |
|---|---|---|
| The core | 210 | 82 for all of a host's threads |
| The store, its log and its sweeps | 205 | |
| Between hosts | 185 | |
| The gateway; the outlet | 115; 45 | |
| Runners | 175 | 32 |
| The bank; the generator | 65; 95 | 20; 18 |
| **In all** | **1,130** | 152 |

Of the core, calls take 27%, admitting a request 13%, the router's own work 10%, replies and taking requests 8%, waking other threads 7% and LZ4 5%.
No function has over 8%, and those at the top (`memmove`, `memcmp` and walks of trees) are where cold memory is first touched. A random read took 170 to 570 ns on a like machine.
The threads of the gateway, the wire and the generator spend 27 to 50% of their time in Linux, mostly in sending and waking.

### What a checkpoint held
A busy service's checkpoint patched about 170 pages. 115 were of the kernel's heap, with 30 bytes on each: a request's objects filled the holes between lasting ones.
Each such page is compared, hashed and checked once, and then indexed and merged by three stores. Slabs for small objects, filled lowest first, cut that (6cdb4308, with 207b87f5).

**The slabs were taken out again.** With them, a guest of 8 MiB that made swaps with random numbers took ten times as long, and one aborted, so two tests of test_hasty_service.py failed.
Both pass without. Why was not traced: each new slab first asked the heap for 48 KiB more, and part-filled slabs keep memory. They had gained 1 to 3% in rate. Every later figure on this page is with them.

### Wrong guesses
- **That two bounds held the busiest VMs back,** since the core ran for only three quarters of the time while they fell behind. A service could be given only 64 requests from one epoch to the next,
  and a busy host then waited up to 4 ms to wake it, however many it had. It is now given 64 more than it last took, and is woken once it has 16 inputs.
  That removes a ceiling, but its gain is within the noise (the last table).
- **Huge pages for the heap.** They halve the time of a random read in a bare loop. Here the best second decided 17,300 and 20,800 instructions, against 21,000 and 21,900 without.
- **Wiping a slab's slots as they are freed.** 13.4 and 16.6 KB crossed the links for an instruction, against 13.8 and 15.0.

### The changes, in turn
Two rounds of 3 s, with nearly empty VMs and their data in RAM. Other tenants took about one processor. Every run was overloaded, and none lost or repeated anything.

| Each row adds to the one above | The best second | p99, s | KB between hosts |
|---|---|---|---|
| Before | 17,500; 20,300 | 3.3; 3.0 | 13.9; 15.6 |
| The courier on the gateway's thread, cheaper digests, and one copy fewer of each record | 20,700; 21,200 | 2.7; 2.3 | 15.5; 16.2 |
| Slabs | 21,000; 21,900 | 2.4; 1.5 | 13.8; 15.0 |

Four changes followed: the two bounds above, hash tables in the router, and fewer walks of trees for a call. With those, the old and the new build ran at the same time,
each with three hosts and 2,800 instructions a second, on twelve processors that other work crowded. So only the two figures of a pair can be compared.

| Seed | Before: p50; p99, ms | After all changes | KB between hosts |
|---|---|---|---|
| 1 | 80; 599 | 82; 543 | 18.7; 16.7 |
| 2 | 82; 757 | 34; 354 | 18.8; 16.8 |
| 3 | 114; 841 | 48; 395 | 17.9; 16.8 |
| 4 | 2,079; 5,033 | 1,071; 4,311 | 9.5; 10.4 |

Runs in turn on those processors ranked nothing: the new build was far ahead in two pairs and far behind in one, and peak.toml did not differ.
The router's tables and the calls' trees were not timed alone. Their shares of the profile bound their gains, at about 5% of the core each.

Last, on 32 processors from which other tenants took almost nothing, for 3 s each. The old build was not run there, and that machine was quieter than the first.

| p50; p99, ms | With all changes | With the two old bounds | With busy loops taking their events each 0.3 ms (not kept) |
|---|---|---|---|
| gateway | 49; 1,977 and 38; 593 | 36; 977 and 30; 2,105 | 34; 2,171 and 38; 729 |
| ... its best second | 23,400 and 25,200 | 24,300 and 23,100 | 23,000 and 24,600 |
| peak | 7.0; 19 and 7.5; 18 | 7.6; 18 and 8.6; 24 | |
| gateway-10k | 7.0; 14 | | |

### What bounds the goals
- **gateway: the whole machine.** 25,000 a second at 1.1 ms each is 28 of the 32 processors, so every step waits for one, and the busiest core thread runs for over four fifths of the time.
  That is seven times the floor, and no thread has over a fifth of it.
  A p99 of 20 ms needs about a third less in all. The most is to be had from fewer sends and wake-ups, and from fewer trees in the inbox and the book of calls.
- **gateway-10k** met its goal in that one run, and missed it with 42 ms in a profiled run on the first machine. There it took 23 processors, and 61 KB crossed the links for each 10 KB, where 30 must.
- **peak, national, steady and the flood** are bounded [as before](what-bounds-the-peak.md). Only the earlier wake-up and the router's tables touch them. peak took 470 µs for an instruction, or three times the floor.

Not built: connections that stay open inside the guest, and PGO, whose training run would lengthen every build.
