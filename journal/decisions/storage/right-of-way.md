# The right of way on a slow disk

## The problem

On a disk that is the limit, a hurried frame waited for the queue twice: once for itself, and once for its mark, behind the bulk that had begun meanwhile. A sweep's write made that queue a third longer.
The size of writes swung between 143 and 512 KiB on a steady disk, because a write that was alone vouched for two of its size. And at 32 KiB a frame, marks took a tenth of the disk.

## The design

| Change | Why |
|---|---|
| Bulk and sweeps begin nothing until a hurried frame is acknowledged | Its mark then finds the disk idle. After four full hurried frames they go anyway |
| A frame gives up its place once it is durable, and full frames share a mark | The disk stays busy during a mark, and marks are 3% of bulk |
| A sweep takes one of the log's two places, with writes of half the size | The queue is no longer for it |
| Writes are sized by all the bytes that they waited for, to 2 ms | |
| A sweep that is not yet needed for room waits | A brownout may end first |

## Figures

These are single runs of 12 to 14 s, in RAM behind the imitated disk, on a shared machine. They were for finding the way. Waits are p50 / p99 in ms, and then the share of the bulk work that was done.

| | busy-disks | brownout |
|---|---|---|
| Before | 10.1 / 20.2, 56% | 6.6 / 17.2, 82% |
| 3 ms, and bulk goes on once the hurried frame is durable | 7.1 / 14.2, 58% | 6.5 / 16.3, 90% |
| 3 ms, and once it is acknowledged | 6.5 / 14.4, 57% | 5.1 / 9.9, 88% |
| The same at 2 ms (in use) | 5.1 / 11.0, 56% | 5.3 / 13.6, 93% |
| The same at 1.3 ms | 4.7 / 10.2, 54% | |

The other changes were not timed one by one. In the second row the mark raced the next two frames of bulk for the queue.

## The roofline

In the second row both disks were 98% busy. On busy-disks 70% of the bytes were checkpoints, 28% were sweeps', and 2% were padding and marks. Standing back costs 2 to 3% of the disk's time.
So 60% of the work needs less cleaning, which takes a store larger than twice its pages: `storage.log_mib`. A store that grew by itself while its disk was slow was not built, since it would have to clean all of that when the disk recovered.

On brownout 89% of the bytes were checkpoints. A frame of whole pages wastes most of a block, and a hurried one costs two blocks, where it once rode along in 512 KiB for nothing.
But 512 KiB take 31 ms on that disk. A wait of 12 ms therefore costs about a tenth of its bulk, unless a page may lie across two frames. A compressed checkpoint of up to 128 KiB is still written in one piece, which takes 8 ms there.
