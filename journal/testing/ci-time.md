# Halving CI

**Problem.** `.ci/run` took 36 minutes on 32 cores. It ran in series and kept nothing between clones. The end-to-end tests took 21 minutes on eight workers,
and the ten tests marked `alone` nearly 7 of those. The aim was 18 minutes with warm caches, and 25 on a fresh machine.

The figures below come from a 32-core machine whose load was 40 to 140, so they are CPU seconds or single tests' times, and probably high.

| Work | Cost | With a warm cache |
|---|---|---|
| The build | 4,090 core-seconds | 235 in a clone in another folder. Ten files hold the checkout's path, and are compiled again |
| clang-tidy | 431 core-seconds for 26 of 615 files, so about 10,000 in all | 8 for those 26 |
| Four released builds | 2,720 core-seconds | 0.1 s each |
| End-to-end tests | 5,080 s for the 669 that were timed, at about 0.65 cores a test | |

## The compiler
| Option | Result | Chosen |
|---|---|---|
| ccache, with paths relative to the checkout | See above | Yes |
| Precompiled headers of the standard library, fmt, Asio, JSON, CLI11 and GoogleMock | Eight files took 99 s without and 91 s with. Each header took 8 to 21 s to make and 117 to 249 MiB, and one is needed for each set of flags | No. They would also hide missing includes, and ccache would hash them for each file |
| GCC collects garbage from 768 MiB on, in place of 128 | Three files took 29 s in place of 36, with gains of 2% to 30%. It costs about 150 MiB more for each | Yes. ccache ignores the flag |
| `-O1`, or no debug information | No gain beyond the noise, on one file | No |

The wrong guess was that parsing the libraries' headers is what costs. Parsing is over half of a file's time, but most of that instantiates templates for Keel's own types, and no one header stands out.

## clang-tidy
No check stands out either: the dearest takes 13%. So `scripts/tidy.py` remembers which inputs have passed.

| Key | Trouble |
|---|---|
| The output of `-E` | It has no comments, so a removed `NOLINT` would pass, and no macros or layout, which checks read |
| ccache's hash, or GCC's list of headers | Clang may include other files than GCC |
| Clang's `-frewrite-includes`, with the analyzer's macro set | Chosen. It is every file's text as written |

The key also has the flags, the settings, the program's version and date, and whether the checkout's own path matches the filter for headers. `tests/test_lint_cache.py` changes the text, the flags, the settings and the path in turn.

## The schedule
The end-to-end tests mostly wait, and lint only computes, so they run side by side on different cores. Lint gets a quarter of them, and all once the tests are over.
Giving it every idle cycle instead would be quicker, but it would then share cores with tests that have deadlines.

| Order of the tests | Trouble |
|---|---|
| pytest-xdist's own, by file | A test of five minutes may start last |
| Longest first, in xdist's batches | The first worker gets the twenty longest |
| Longest first, one each | The longest also use the most cores, and would all run at once |
| Longest first, on only as many workers as end them well before the rest | Chosen. Replayed with the measured times, 14 workers end within 10 s of each other |

The tests marked `alone` run afterwards, in two lanes with their own cores. Lanes share the disk, so the failover of a 2 GiB VM still runs by itself.

`test_each_instruction_is_decided_once_through_every_fault` is now marked `alone`, and otherwise unchanged. Beside another test on four busy cores, its recoveries grew from 2 s to over 60, and it failed.

The first whole run, on an idle machine with 14 workers, took 45 s to build from the cache, 149 s for the unit tests, 70 s for a cached lint and 687 s for the end-to-end tests.
The `alone` tests took 303 s in another run. In the first, the independent check saw all three of its VMs silent for about 4 s. Its own clients, which ask another
host after 0.2 s, sent almost nothing in that time, and no host logged a stall: so the test's process had stalled, and not the cluster. That came as some 280 of its requests to a restarted host were answered, so it may also overload itself. It now runs `apart`, on the unit tests' cores and with its limits unchanged, and the rest have 13 workers.

The second whole run took 130 s for the unit tests, 209 s for those `apart`, 65 s for lint and 653 s for the rest. One test failed, because `keel status` found etcd silent.
The etcd of several other clusters logged a stall in the same second, and blamed the disk, which all tests share. Both runs' failures came in the first three minutes, while the unit
tests and the longest end-to-end tests ran.

I guessed that running the stages in turn, with eight workers, would be safe. That took 41 minutes, and two tests still timed out as they created Java VMs at the same moment: each took 8 s to store a root of 236 MB, and 12 s to copy it.
So the tests that run together now keep their files in RAM. None of them could tell whether a sync reached a disk, since a kill leaves the page cache as it is. The unit tests, the independent check and the benches stay on the disk.

## Stand-ins
Only 18 files had them on. Then all had but 24, and now all tests have but some 30 marked `no_stand_ins`. Those files were run once with stand-ins: twelve cases failed, each of which expects a VM to stay unprotected,
or a certain host to have or run it. The others passed, but a stand-in can take the place of the very replica that they put behind, damage or restore, and they would then show less.

## A failure that left no name
One run on a slow machine failed one end-to-end test, and only the end of its log was kept. The tests' folders were compared with those of a good run, by their audit logs, events and durations.
None had ended early or timed out, so it was probably a test's last assertion, or a test with no cluster. The same commit then passed all of them, beside other heavy work.
CPython's own tests were suspected, but on Linux all except those of interrupted writes outlast pauses of 150 ms. Its bound of 10 ms on epoll cannot, and was replaced. The failure is still unexplained.
`scripts/test` now repeats each failure at its end.

Two later failures had names, and either may have been that one. `test_an_old_number_never_runs_again` shared a bank with a test that sets 4,000 of its keys, and failed when that ran first. It now has its own.
`test_a_removed_host_that_still_runs_sends_callers_elsewhere` shows an open bug: in 3 runs of 96, the host answered, and not that the VM ran on its primary.
A host asks whether it was removed only if nobody answers it. Asking also when the primary does not still left 4 failures in 306 runs, so that was not kept. It was [fixed in another way](../bugs/operations/silence-was-taken-for-a-pause.md).

## A cluster for each test
Some 520 tests shared a cluster with the others of their file, and which of them met depended on how they were handed to workers. A check for shared names and keys would have fired by the same chance,
and a bank cannot be emptied under a VM that runs on. So each now has its own, which took 1.1 to 1.3 s to start on a busy machine. No assertion changed.
Only the manual's examples and the tests of a released cluster's data still share a fixture that a cluster made.

## Cores for the tests that judge time
CI then failed on two runs of four, and took 1,154 s when it passed. A search of the tests' assertions found 47 cases with a limit of a few seconds, as low as 0.7 s, that ran among
a dozen other clusters. Lint could also be moved onto all cores, with whatever else of its job was left, while tests marked `apart` still ran. And pytest keeps only three runs' folders, of which each stage made one.

| Option | Trouble |
|---|---|
| Fixed cores for every worker | Under two for each, where a Java VM or a root of 200 MiB wants more for a while |
| Mark the 47 `apart` | They would move from RAM to the disk, and be there when the benches begin to fill it |
| Lint first, on all cores | It adds its serial part to a run that was 46 s short of the limit |
| A stage of their own, `timed`, in RAM, on the quarter that was idle for half of the run | Chosen |

On one worker's four cores the 47 passed in 441 s, while builds at idle priority kept the machine's load over 100. A run of the script on four cores, with tests that print their cores, showed that no two stages or pinned workers shared one.
The whole run was not timed. These are worked out from `durations.txt` and the earlier runs, for 32 cores and warm caches:

| Cores | Seconds |
|---|---|
| All | The builds 60 |
| 8 | Unit tests 150, `apart` 345, `timed` 225 and lint 70, which end at 850 |
| 24 | The rest 670, on 14 workers in place of 13, and `alone` 330, which end at 1,060 |

Tests with a patience of 5 s or more for what takes under one stay among the rest. All tests still share the memory bus, and the two that run `apart` share the disk.

These have failed now and then:

| Test | Cause |
|---|---|
| The independent check, with 3.10 s | A primary that had let go held up the failover from a dead heir. Fixed in 06ba34ec |
| The same, with 3.6 s | Unknown, since its logs were lost. The report now has the hosts' last events |
| The same, on one shared core | A cluster and its twelve clients need more than that |
| A recovery in `test_recovered_lines.py` | [A bug](../bugs/recovery/recover-refused-the-plan-that-it-had-shown.md), fixed |
| Starts of etcd's members | [A bug](../bugs/operations/two-members-rejoined-at-once.md), fixed |
| `test_audit.py` | It took a short copy for a whole one. Mended in 80f0c1d5 |
| `test_nor_are_quick_ones_after_a_write` | From reading: a read that load delays for 0.4 s passes for a long poll, and Keel then takes the program for idle. The fault is that guess, and not the test |

## A test of the relay failed by chance

`TheDelayBetweenSitesOutlastsFaultsAndSparesWhatStaysInOne` once waited 138 s for a connection. It first holds a datagram for an hour, and then shortens the delay. The relay keeps each link in order
within a lane, so a connection that the kernel dealt to the datagram's lane waited behind it. That is one run in as many as there are lanes. A new delay between sites now starts the order afresh.
The test is unchanged, and a new one tries a hundred flows.

## Measured

A warm run with the `timed` stage, in a fresh clone on 32 idle cores, took 1,101 s: 48 s to build, 718 s for the tests that run together, and 334 s for those that run alone.

With the tests of TCP and HTTP/2 it takes 1,399 s, so **the aim of 20 minutes is missed.** The tests that run together take 966 s, and leave their cores 7 to 30% idle.
With 23 workers, not 14, they were no faster, and one timed out. The other row's eight cores are free for the last ten minutes. They could take tests that run alone,
but those would then have 8 cores, not 12, beside a full machine. That was not tried.

## A slow machine and many builds at once

While 0.8.0 was begun, a machine of 32 cores gave about 18, and a whole build cost 30,000 core-seconds. Six checkouts with different headers could not build on it in useful time.

| Try | Result |
|---|---|
| `-O0` in place of `-O2` | 16.6 s against 18.3 for a typical file of `src/protocol`. Headers are 85% of it |
| Clang in place of GCC | 21 s for that file, and 41 against 49 for twelve as one |
| Twelve files as one | 49 s, against about 200 apart. It hid a missing include, which only the real build then found |
| All header changes merged first, built once, and shared by ccache | 3 minutes for the programs, where six separate builds had not ended in 13 |
| `Context::send` out of line | Its move of a `Message` was 18% of that file's time in Clang's trace. This is in the source now |

`nice` does not keep a build out of the way of clusters, nor clusters out of a build's. Each server has a session of its own, and Linux's autogroups share processors by session.
