# Testing the upgrade against the real released programs

Stored data must open in every later release. Unit tests of old formats show only what their author remembered.

| Source of the old data | Verdict |
|---|---|
| A checked-in copy of a crashed cluster | Rejected. It is hundreds of MiB, its certificates expire, and a running guest's state is tied to the CPU that made it |
| Downloading the released package | Rejected. A fresh clone must be able to run the tests |
| Building the released commit from the history | Chosen |

| Build of the released programs and guests | CPU |
|---|---|
| No optimizer, except for the runner and the guests | 20.6 min |
| Also each library as one file, but for 25 files whose private names collide | 8.7 min |

The guess that the optimizer was most of the cost was wrong: parsing the same headers for every file was.

The servers run from the folders of the released `keel init`. `keel dev up` was rejected, since it writes the configuration
again at each start, and the new build would never have read a released file.

A swap that the bank has applied and the VM has not heard of needs the bank to delay its answer and then die. A host gives
up on an answer after 4 s and learns the outcome by opening the stream again, so the test checks that it won that race.

Crashes at fixed times would miss a migration of a few milliseconds, and would move with the machine's load. `strace` kills
each server as it enters its Nth sync, rename or deletion instead, so the moments follow whatever a later start-up does.
