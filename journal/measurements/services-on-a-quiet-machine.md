# Go, Java, Node and Python services on a quiet machine

## The problem
The goals are 55% of the native rate for Java, Node and Python, 35% for Go, and 3 s from `create` to Java's first payment. [The first changes](../decisions/guests/cheaper-cuts.md) had never been timed
on a quiet machine. **None of these goals is met**, before or after the changes below.

## The figures
A service has one core and 32 clients, and takes turns with the same program run natively. A machine with 32 cores ran nothing else, but it ran three or four such measurements at once,
on eight cores each, and they share its cache. Each entry is one run: payments a second, and the share of native. The first row is from another machine of that kind, where 57e160de gave 24-25%, 38-41% and 42-44% for Go, Python and Node.

| | Go | Python | Node | Java |
|---|---|---|---|---|
| 0.4.0 | 467, 418, 476 (6, 6, 7%) | 61, 55, 71 (11, 9, 11%) | 148, 150, 164 (20, 21, 22%) | Not warm |
| 57e160de | 1,746, 1,761, 1,575 (25, 25, 25%) | 227, 235, 244 (38, 42, 44%) | 356, 400, 387 (55, 50, 47%) | 626, 736, 977 (31, 35, 47%) |
| With the changes below | 1,653, 1,598, 1,800 (29, 27, 27%) | 311, 300, 262 (51, 47, 49%) | 386, 393, 402 (73, 48, 50%) | 727, 959, 947 (43, 49, 48%) |
| And a turn that adapts, not kept | 2,042, 2,092, 2,305 (29, 36, 31%) | 295, 279, 301 (50, 46, 46%) | 373, 351, 430 (49, 44, 57%) | 761, 853, 882 (39, 40, 45%) |

Only Python's gain is beyond the range of the runs. Node's shares over 50% come mostly from slow native runs. Java had made 16,000 to 19,000 payments in the VM, of the 40,000 that warm it.
One client's median wait went from 2.9-3.0 to 2.9-3.1 ms for Go, 8.9-10.2 to 8.4-9.2 for Python, 6.0-8.1 to 6.1-7.4 for Node, and 3.3-4.0 to 3.6-4.3 for Java.

## The changes
These were switched on and off in a running guest, on a busy machine. Times there moved by 20%, so only counts are given.

| Change | By itself |
|---|---|
| A fault opens the next pages too, and a page that faults just after it was closed stays open four times as long | Together, faults for a payment: Python 12.7 to 5.2, Java 3.3 to 1.4, Go no fewer. Python writes counts of references and puts them back, so such pages seemed idle. The first alone saved warm Java none |
| Remembered outcomes lie side by side in the kernel's heap | Go's kernel changed about 370 pages in an epoch, and then 260 |
| With four open requests, a thread that has just woken runs for 3 ms | With 4 ms, Python's interrupts for a payment fell from 5.7 to 1.2, and its system calls from 98 to 87 |
| Calls that only ask, for the time or about a pointer, skip the scheduler | They are 70% of all calls |
| Comparing without branches, and with non-temporal prefetches | About 15% less time for a page |
| A missing file throws nothing; 16 inodes are cached; regions and frames are cached | Not timed alone. Each was 1 to 2% of a profile |
| Pages that no process holds come back 16 at a time | A Python server that forks for each request: 21 ms of processor time, and then 14. Half of the rest is the host's, for 1,000 `mprotect` calls and 500 faults |

## What failed
- **A turn that adapts** (769df360). All of a service's requests end up in two groups, and it sleeps for a third of the time while they commit. Shortening the turn until it seldom slept gained Go 25%.
  But the other three gained nothing, Java seemed to lose, and keeld's time for a payment rose by 15 to 40%.
- Sorting the open pages by address gained nothing. Worse, at the limit of 4,096 it closed the kernel's pages, which are the hottest.
- Twins in huge pages: 294 ns a page against 297, in a small test. A larger `tcache` in the kernel's `malloc` still left 315 pages changed.

## Why the goals are missed
Shares of the time that passes, from profiles of 57e160de. Java was not warm.

| | Go | Python | Java |
|---|---|---|---|
| The program, and the guest's kernel | 25% | 52% | 39% |
| Asleep, while all of its requests wait for a commit or the bank | 30% | 15% | 14% |
| Comparing pages | 13% | 10% | 12% |
| The rest of the runner | 15% | 11% | 14% |
| Linux: the signals of system calls and faults | 17% | 12% | 21% |

A cut compares 2,000 to 3,000 pages with their twins, which is 16 to 24 MiB, and a third of them have changed. At the 300 ns a page that a bare loop takes here, no cut is under 0.6 ms.
Each payment needs two commits, and a pool of 4 or 8 threads lets only that many payments share one. So a service must either sleep or cut more often, and the adaptive turn showed that these cost about the same.

Two ways are left, and neither was built. System calls without a signal would save about 10% for Go and 5% for Python. But a jump needs five bytes where `syscall` has two, and no test of the bytes
around it proves that nothing jumps there. A second thread could halve a cut, for about 7%, but takes a second core, which the native program does not get.

## Java's start
It took 5.1, 6.5 and 7.0 s at 57e160de, and 4.7 to 5.7 s in six runs [with the root unpacked once](../decisions/releases/large-roots.md). Node's went from 3.5-3.8 to 2.6-3.0 s.
On a busy machine, packing, sending and unpacking the 195 MiB took 2.3 s, storing them 0.3 s, and copying them to two backups 1.2 s. The guest then needs 2.3 s of processor time, where the native program needs 0.9,
and sends 170 MiB of checkpoints. To reach 3 s, those stages would have to overlap, and pages that are copies of a file would have to stay out of checkpoints, which needs a new format.
