# The last check of 0.5.0

A model that wrote none of Keel listed the promises, recorded clients under faults, and judged the records. It found no
loss, repeat or wrong answer, and one crash of keeld. Stores were in RAM, on a shared machine of 32 cores whose load was
110 to 275 until the last run.

## The promises

| Promise | Checked by | Result |
|---|---|---|
| No output before its commit, none again, none forgotten | Random marks in outputs, against guests' books and banks' records | Held |
| Disk and memory are of one checkpoint | Guests' comparisons, exports, and the replay below | Held |
| An older generation's writes are refused | 268 stale writes | Held |
| One host runs a VM, and none without a quorum | Reading every runner's memory | Held |
| A VM resumes within 3 s | The longest silence: 1.84 s in `test_promises.py`, 1.51 s in the replay at load 255 | Held |
| Calls: once with keys or to a VM, else at most once. Doubts are listed, and no planned move causes one | The receivers' records | Held |
| Gateway: a key runs once, a repeat gets the first answer, another body gets 422 | Every try | Held |
| Logs and copies are whole | The final books | Held |
| A backup is one instant of the true history | Drills at random times, and one restore | Held |
| A backup is at most 10 s behind | Drills were at most 2.7 s stale | The reported lag once reached 10.4 s, amid crashes |

One silence of 3.7 s was not judged: the bank was frozen for 2.6 s of it, while a host rebooted.

## The runs

| Commit | Run | Size |
|---|---|---|
| 4aadfcdd | `test_promises.py`, seed 41, 420 s | 42,198 requests |
| 4aadfcdd | `test_payments.py`, seed 42, 420 s | 196,809 payments, 129 faults |
| 4aadfcdd | Services with logs, copies and backups, 6 runs | 58,302 bookings |
| 4aadfcdd | Replay | 77,746 requests, 19 faults |
| f57a672e | `test_payments.py`, seed 43, 420 s | 256,968 payments, 135 faults |
| f57a672e | Services on slow disks, and a restore | 15,624 bookings in the first |
| f57a672e | Replay on three sites | 126,617 requests, 48 faults |

In the replay, a service in C draws a nonce for each request, and changes its memory, a file and a mapped file by it:
single bits, swapped words, reverted pages. Each reply has a hash of a rotating part of that state, which must equal that
of the same program on Linux. Its judge caught three forged records. It and the services' rig are not in the repository.

The first copy of the build lacked the library that slows disks. That failed seed 41 once, and left the disks fast in
one of the six runs. Both were run again with it.

## The crash

`dense.toml` with 18 VMs on four cores, with default settings and no fault, ended with no VM protected: one of the three
hosts had died of `unordered_map::at`. Nothing was lost. Two more runs, at a tenth of that write rate, settled.

Reading found that a hurried message can empty a class of flows that is owed a turn, and `FrameQueue` then took from an
empty deque. e8403cf4 mends that. There is no backtrace to prove that this was the crash, and dense was not run after it.

## Changed tests

Their review was not finished.

## Not covered

- The last product code: the fix above and two reverts came after these runs.
- Restarts and rollouts of programs, upgrades, S3, large guests and fleets.
- Real disks, lost or torn writes, and a nearly full store.
