# Tests that had become weaker

Testers, who are models, named these. A fixer, a model that wrote none of them, compared each with its history. No bug was behind any.

| Test | What had happened | Now |
|---|---|---|
| The mutation `overtaken-rebuild-writes` | A later check stopped the scenario's rebuild before it reached the mutated guard | `OvertakenRebuild.WritesNothingIfItWakesAfterTheHostsLastAnswers` catches it |
| Seed 6608, with a loss of 54% | Its expected failure was deleted with the fix, and the seed now draws another fault | `BadLink` also runs at 54% and 73% |
| `AMoveGivesUpAHostThatThePrimaryCannotReach` | It cut only two kinds of message, to one host | It cuts everything again, to each host in turn, and gives the command to a host that hears both ends. The narrower test stays beside it |
| A late mount | It no longer checked that a key was left | It counts both keys on the volume, to which the replica now moves |
| The audit of voids | It took a void of any roster, and nothing showed that it could fail | It takes none of an earlier roster, and it catches the mutation `void-not-stored` |
| A backup without descriptors | It waits 1 s before the fault | Unchanged. Backups connect at their next heartbeat, and one that has no descriptor before that can never connect. Without the wait it passed 6 of 6, but is a race |
| An import's replicas | A missing `stable` no longer raised | Unchanged. It counts as not stable, so the test still needs all to be stable and equal |
| Copies under moves | It repeated a move after any error | Each move must succeed at once |
| A frame damaged in a power cut | One that was mended with wrong bytes passed | The other hosts return, the count must go on, and the replicas must be equal |
| CPython's tests of epoll | Their bound went from 10 to 500 ms | That run stays. Each timed call must also have its events with a timeout of 0, and its median of 21 rounds must be under 10 ms |
| ThreadSanitizer | It hid every race in `read_identity` | That build orders a certificate's reads and frees by a lock, and hides none of them. Without the lock, `SharedCertificate` gives five reports |
