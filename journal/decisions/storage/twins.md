# A commit that does not wait for its mark

## The problem

Every frame waited for a second write and sync, of the mark that [tells damage from a tear](../../bugs/storage/a-damaged-tail-passes-for-a-torn-one.md).
The mark cannot be written beside the frame, since a good mark beside a bad frame could then be either. A whole second copy can.

## Options

A throwaway program made 8 KiB durable in each way in turn, 800 times, on ext4 of a shared machine. The figures are µs, of two runs.

| Way | p50 | p99 |
|---|---|---|
| One write with `O_DSYNC`, which is not safe | 141, 139 | 786, 1,576 |
| That, and then the mark | 327, 323 | 2,104, 2,225 |
| Two copies in `data`, and one `fdatasync` | 172, 169 | 907, 1,343 |
| A copy in each of two files, on two threads | 353, 338 | 1,954, 2,484 |
| The same on one thread: start the twin's write, write and sync the frame, sync the twin (in use) | 228, 221 | 1,305, 2,410 |
| The same without the twin's sync | 150, 146 | 916, 1,276 |

The last rests on one file's sync flushing another's blocks, which no file system promises. In the way in use, the first flush does that work and the second finds none.

## Twins in `data` were built first

They were the quickest sound way, and passed the store's tests. But they lost some of the mark's safety, since all the evidence of a frame was in one file.
Copy `data`, let the host acknowledge a frame, cut the power before the mark is written back, and put the copy back: the start saw nothing wrong. Syncing the mark each second only narrowed that.
`Twinned.DataThatIsPutBackAfterAPowerCutHidesNoAcknowledgedFrame` is that schedule.

Twins in `acknowledged` cost 55 µs more here, and are simpler. They need no segment of their own and no field in the root, and their sync does not wait for other threads' bulk in `data`.

## Why it is as safe

For each acknowledged frame, `acknowledged` durably holds a mark beyond it, its twin, or a later twin that says it was acknowledged. A twin's place is reused only once one of the others holds.
So losing a frame in silence still takes harm to both files.

Only hurried frames have twins. Nobody waits for the others, and a mark is fewer bytes. Nor have those over 32 KiB.
Most of a busy writer's blocks can go in hurried frames, and a second 128 KiB takes about as long as the twin saves.

## A test that was replaced

`test_a_frame_that_is_damaged_in_the_instant_of_a_power_cut_is_missed` damaged the newest frames and required a report. It failed, because a start now mends them.
With the twins cut off it still requires the report. With them kept, a host that reports nothing must hold every checkpoint that it had acknowledged.
