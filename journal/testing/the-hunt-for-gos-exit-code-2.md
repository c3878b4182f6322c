# The hunt for Go's exit code 2, and the sanitizers before 0.7.0

A Go service [exited with code 2](sanitizers-and-mutations.md#not-explained) three times on an overloaded machine, in builds from before 0.5.0. This hunt, at 6ea5692a,
did not see it again and found no cause. The known issue stays.

## Faults on starved cores
Four Go services of 24 to 128 MiB ran under load. Two were the example. The others made a thousand swaps for each request, while they hashed and checked their memory,
returned it to the kernel and ended threads. The cluster and its clients had two cores, and shared them with up to 12 spinning processes. At least five runs had `KEEL_CHECK_PATCHES=1`.

| Build | Runs | Minutes | Moves | Runners killed | Runners paused | Hosts killed | Hosts frozen | Guests that ended |
|---|---|---|---|---|---|---|---|---|
| Usual | 4 | 13 | 288 | 146 | 34 | 31 | 23 | 0 |
| AddressSanitizer and UBSan | 2 | 7 | 56 | 26 | 5 | 10 | 4 | 0 |

No sanitizer reported anything, and no patch was wrong. The second kind of service got so little time that it answered requests in only two runs.
The runner and the guest's kernel cannot be sanitized, so this covers only what `keeld` does to a guest's pages. ThreadSanitizer was not run, and neither was a kernel of 0.4.0.

## Guesses that were wrong
| Guess | Trial | Result |
|---|---|---|
| Go exits with 2 when it runs out of memory | 1,100 swaps at once, in 42 sizes from 16 to 98 MiB | All 31 that were too small ended by signal 9 |
| Swap numbers filled the kernel's heap, which [then gave `ENOMEM`](../bugs/guests/a-full-kernel-heap-killed-go.md) | 0.5.0, with 72,000 scattered numbers, in 12 sizes from 14 to 32 MiB | Ten went on, and two ended by signal 9 |
| The fingerprints of pages, or the merging of ranges, which all three builds had, lost a change | Reading dee93f12 and c1a23979 | No fault was found |
| An interrupt or a resume spoils a thread's state | Reading the runner's switch, signal handler, clock and memory calls, and the kernel's signal frames, futexes and epoll | No fault was found |

## HTTP/2 and TCP under the sanitizers
55 end-to-end tests of HTTP/2, of connections and of real clients ran once under AddressSanitizer and UBSan, with no report. Those of databases did not run.

54 passed. In `test_redis_saves_100_mb_and_has_them_after_a_restart`, the connection that had asked for `BGSAVE` stayed open for over 60 s. Redis's child holds it
until the save is over, and the test shared three cores with two others at a load above 100. That is the likely cause, but it was not shown.
The whole test took 9 s by itself. With four at once on five cores, the save took 12 to 19 s in a dozen tries.
