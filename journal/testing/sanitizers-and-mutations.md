# The sanitizers and the mutations, before 0.5.0

## Mutations
The script rebuilt one scratch copy for each patch in turn, and ran 5,000 seeds before any scenario. Now each mutant
compiles only the files that its patch affects, and first tries what caught it last. All 89 take about 3,300 core-seconds,
much of it for the four patches to headers. A first version named the wrong scenario, because `--gtest_fail_fast` also announces the tests that it skips.

- Nothing caught `overtaken-rebuild-writes`. A new scenario freezes the rebuild just before it reads the records.
- No scenario and no seed before 1,083 caught `mark-before-pair-holds-all`, so it has a scenario too.

At 199c7a1b all 89 were caught.

## Sanitizers
AddressSanitizer and UBSan reported nothing, in a part of the suite. ThreadSanitizer, also in a part, reported three things:

| Report | Cause | Remedy |
|---|---|---|
| Two threads fill one batch of pages | They took turns, but only the runner's process ordered them | The filler loads the batch's state first |
| A certificate is freed after another thread read it | OpenSSL counts references with atomics that the sanitizer cannot see | Suppressed, and since [shown to it](tests-that-had-become-weaker.md) |
| Two handshakes compare a certificate's fields | Most likely the atomic flag by which OpenSSL publishes parsed extensions | Suppressed |

The machine was shared, with a load of up to 220 on 32 cores, and many tests missed their time limits. No limit was changed.
One failure was a race in the independent check: its forced recovery wiped two members while a stand-in had a seat, so two replicas survived.

## Not explained
Each of these happened once, under ThreadSanitizer at 15684737, and was not run again.

- In the rolling upgrade, the Go example exited with code 2, 1.8 s after a move from a host of 0.4.0. It has no such exit of its own, so its runtime crashed.
  The console was lost with the stores. That build had the fingerprints of pages that 4aadfcdd removed, but nothing ties the crash to them.
- The service of `test_handlers_that_sleep_for_long_before_they_take_memory_do_not_end_a_service` ended by signal 9.
- After an upgrade from 0.2.0, a restart that should be refused for its old kernel was accepted.

Two developers (models) have since tried to reproduce the Go guest's exit, and failed.

- With `KEEL_CHECK_PATCHES=1`, on two cores at a load of about 200, three rolling upgrades from 0.4.0 passed. So did 551 moves between the two versions, with 93 crashes and freezes.
  There the three tests that make thousands of swaps from one request failed in 18 runs of 24, probably at their time limit, and no guest exited.
- Reading the runner's switch, memory and pager, and the kernel's signal frames, threads and clocks, found nothing.
- Go exits with 2 if `epoll_pwait` or `clone` gives `ENOMEM`. But a full kernel heap [ended a Go program by signal 9](../bugs/guests/a-full-kernel-heap-killed-go.md) before that, so it is an unlikely cause.
  Nothing shows whether it caused the signal 9 above.
