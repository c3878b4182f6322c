# A cheaper request and call

gateway.toml fell behind for good, and [an instruction took 1,130 µs](the-ordinary-route.md). This pass took the part that belongs to each request and call, and left the checkpoint's to others.
It removed the work that [grew with a backlog](../../bugs/clients/a-backlog-fed-itself.md), and a seventh of the gateway's thread. **It did not measurably lighten the core, and the goals of 20 ms and 500 µs are missed.**

## Where the core's time goes

Three hosts at half of gateway.toml's size, with the core saturated, after the first four changes below. The call stacks are from DWARF, with 16 KiB of stack.

| Share of the core | For | Its largest parts |
|---|---|---|
| 23% | A call | Taking it from the guest 6, its answer 7, writing its records 4, sending it 3, moving an old one out 2 |
| 24% | The inbox | Admission 15, the reply 6, noting that the guest has it 3 |
| 12% | The router, on both hosts | Copies of the request 2 |
| 41% | Checkpoints, waking threads and guests, and the tick | LZ4 6, rewriting the journal 2 |

No function of the first three rows has over 1.5% by itself. The time is spread over the first touches of cold memory.

## How it was measured

Other work kept the machine's load at 50 to 80, and one build's cost moved by 15% from run to run. So runs in turn ranked nothing.
What worked was **a cluster with another build on each host**. Six equal VMs at 800 a second give each of three hosts the same work at the same moment, and the builds changed places over six runs.
All figures are about twice those of a quiet machine.

| µs for an instruction: mean (range) | Before | Changes 1 to 4 | And 5, with other work on the runner |
|---|---|---|---|
| The gateway's thread | 181 (162 to 191) | 159 (139 to 169) | 156 (140 to 164) |
| The outlet's thread | 69 (59 to 75) | 65 (58 to 68) | 67 (61 to 71) |
| The core | 321 (292 to 339) | 318 (287 to 335) | 321 (301 to 330) |

The gateway's thread gained in all six runs. The other two rows are within the noise.

## The changes

1. **No reminders or searches while a VM replies.** It gains nothing below capacity. In one pair of runs just over it, at 11,250 a second on three hosts, the old build replied to 7,400 a second and refused 75,000 tries,
   and the new one replied to 10,200 and refused none. Under the profiler it replied to 8,900. The new build also had changes 2 to 4.
2. **The gateway allocates and hashes less.** It kept each header three times, and OpenSSL made a context for each of a request's seven or more digests. A request also walked all the names of its VM, and a tree of 32 numbers.
   This is the 12% in the first row above.
3. **An epoch journals each call once.** Only changes within an epoch are gathered, because a checkpoint always follows one and nothing reads the records in between.
   Gathering all changes was rejected: the search for retired secrets and an import read the records from the journal's state.
   A gathered change marks the journal as changed, so outputs wait for the next checkpoint. Assertions check that no checkpoint is cut and no call is sent while its record is unwritten.
4. **Fewer look-ups and trees:** a key is looked up once before admission, the router indexes by hash, and settled calls stand in queues.
5. **A call's record leaves out its zeros,** the gateway copies a body once, and its usual refusal is worded once.

Changes 3 to 5 were not timed alone, and together they are within the noise. Writing the records was 4% of the core after change 3, which bounds what change 5 can gain there.

## Wrong guesses

- **That requests or refusals had come to touch etcd,** which took 2.3% of the machine with its gate. The hosts' etcd client had under 0.1% of the core. Three members took 0.3 to 0.5 cores
  at 4,400 and at 10,200 instructions a second alike, which fits Raft's heartbeats, 15 ms apart. Only a backlog added reads, one for each VM and host in 2 s, and change 1 has ended those.
- **That the router's table had a bad hash.** Its keys are consecutive numbers. It was only asked too often.
- **That the hand-offs between the gateway, the core and the outlet needed batching.** A turn's posts already share one wake-up. All of the core's posts together take about 3% of it, so a queue of our own was not built.

## Outlets over HTTP/1.1

That is now the default, for the bench too. In one pair at 4,400 a second, the outlet's thread took 93 µs for a call against 71, and the bank's 90 against 36. The difference is Linux's and OpenSSL's: each call has its own write, read and TLS records.

## What stands in the way

- **The core's 59% for requests and calls has no large part.** Halving it means fewer records for an instruction, which is a change of format. It now has an open key, a taken request, a list of awaited numbers,
  a reply in two tables, three versions of its call, and that call's request, response and key.
- **Refusals in deep overload.** A connection's credit [never falls](../../bugs/clients/a-lowered-credit-cut-clients-off.md), so seven connections may send 7,168 requests to a gateway that takes 1,875 with 20,000 open files.
  At two and a half times the capacity, the bench's clients repeated each refusal at once. They got 1.3 for each instruction from the old build, and 2.1 from the new one under the profiler,
  which replied to 4,900 a second against 5,800. So change 1 showed no gain that far out. The gateway's thread took 230 to 250 µs for an instruction, and the clients' 250 to 310, where each takes about 170 without refusals.
  Holding each refusal for a second was worked out and dropped, since the unused credit would still allow 5,000 a second.
  The remedy is to let a working VM's requests wait on their streams, outside the server's budget. That changes documented limits, and was not built.
