# A fixed reserve for rings of calls

**The problem.** About 990 lines guess which request a call belongs to, and which waiting request is unlike those that are stuck.
They grew [one bug at a time](../../bugs/guests/busy-vms-that-called-each-other-hung.md), and still have a hole: a batch's calls can be paired with sleeping handlers,
which then pass for waiting, so more get in than the service has memory for. A fixed reserve of places with a deadline would guess nothing.
It was to be kept if the tests of rings passed unchanged, with no new 503.

## What was tried
The experiment is dfc3f540, which e327de9d removes. It deletes 1,028 lines and adds 70.
While a VM awaits another, calls get in up to the number that the manual asks memory for, one at a time and the latest first. After 5 s in which nothing moves, one gets 503.
Writes that are held for room have the same two rules. At a dead outlet, the latest request passes.

The other two rows each change one condition in `Places::lend`, and were not committed. Each test ran once, on a shared and overloaded machine.

| Rule | Tests passed | What failed |
|---|---|---|
| The graph of waits, as it is | 28 of 28, four only once they had their cores to themselves | The new test of the hole: the service ends |
| A fixed reserve | 15 of 28, and the three reproducers of the first bug | Rings of four and five hops, one of 16, and a ring with a lock got 503. So did 11 of the 40 calls of a batch with slow handlers. Another ring with a lock took over 120 s. A VM in a plain chain lost its concurrency. A chain was refused for the wrong reason. A service never got the eight calls that it had to have open. The other four only missed a time limit, and may have been the machine |
| That reserve, and a place for each open call | 5 of 8 chosen ones | Two services ran out of memory, and one in a plain chain lost its concurrency. The hole stays |
| The graph of waits, but never more open than the manual asks memory for | 2 of 5 chosen ones | Rings of five and 16 hops got 503, and that service never got its eight calls. The hole is closed |

The tests of dead outlets passed without the words, but only because their one good payment comes last. Under steady traffic for the dead outlet it would not be the latest.

## Why no reserve can pass
A service with a concurrency of 2 has memory for five requests. In `test_calls_that_get_in_while_their_caller_is_slow_do_not_end_a_service` it must take eight,
since each asks its caller a question before it takes its memory. If its handlers sleep instead, eight end it. So the right number depends on what the open requests
wait for, which is what the graph works out.

## Why the hole stays
In a long chain, a request is taken and a call follows, again and again. A batch that calls every 100 ms, and whose calls come back to handlers that sleep, shows exactly the same.
No system call ties a call to its request, since Go serves them all on one thread. So Keel must either let both in or refuse both.

| Option | Why not |
|---|---|
| Refuse both: the table's last row | Programs that follow the manual of 0.6.0 would get 503 whenever they ran, to spare others a crash that needs a paced batch, sleeping handlers and then much memory |
| Wait before each loan, to see whether calls come by themselves | Not built. A slower batch would get past any wait, and every deep chain would pay for it |
| Count a request as waiting only if it calls before the guest next sleeps | Not built. A handler that asks a bank and then calls back would count as at work, so ordinary rings would get 503 |
| Have programs pass a header from each request to its calls | Not built. It is the one exact answer, but no present program sends it |

The graph stays, and the hole stays a known issue. It had been found by reading, and now has a test in `tests/test_open_waits.py`.

## A failure that was no deadlock
`test_busy_vms_that_call_each_other_answer_every_request` once left 32 of 96 requests unanswered, at a load of 150. That is just the two VMs' places, so a stuck ring was the first guess.
It was wrong. The test stops the VMs, starts 96 clients in one Python process, and then starts the VMs. Each client's 15 s ran while the others were still starting.

| Spinning processes on its two cores | Until both VMs were started | From then to the last answer | Unanswered |
|---|---|---|---|
| None, on three cores | 4.9 to 5.1 s | 0.4 to 0.6 s | 0, in 3 runs |
| 8 | 11.0 s | 0.9 to 1.2 s | 0, in 2 runs |
| 16 | 12.7 to 14.0 s | 1.2 to 1.3 s | 0, in 3 runs |
| 34 | 19.8 and 22.8 s | Under 1 s | The first 39, and the first 53 |

Those clients had given up while the VMs were stopped, or about then. Doubling the client's pauses between tries gained a second at most, so that was not kept.
The test now gives all 96 ten seconds from the first `keel vm start`.
