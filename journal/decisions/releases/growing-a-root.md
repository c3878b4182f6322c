# Growing a disk that has a root

## The problem
A service that filled its disk could only be exported and made anew. `resize2fs` is a program, and libext2fs has no call that grows a file system.

## Options
| Option | Why not, or why |
|---|---|
| Format every disk at 256 GiB, and hold back the blocks past its size | It does nothing for the disks that released versions made, and costs each VM 64 KiB of descriptors and 16 MiB of bitmaps |
| Reserve blocks for more descriptors, as `mke2fs` does | The same: released disks have none |
| Run `resize2fs` on a host | `keeld` would parse what a guest wrote, and `resize2fs` moves tables, which a crash leaves half done |
| Add groups in the guest's kernel, with `meta_bg` once the descriptors' last block is full | **Chosen.** Nothing moves, and it suits every disk that Keel has made |

One transaction for all of it would hold two bitmaps for each 128 MiB, which is 16 MiB for the largest disk, and more than a small VM has. So each group is a transaction, the disk
of every checkpoint is sound, and the next start goes on from there.

It happens as the next program starts, like the growth of memory and of a plain disk. Growing under a running program would need the runner to change its sizes, and a kernel of this release.
On a shared machine, a restart took 113 ms with no growth, 149 ms from 2 to 20 GiB, and 212 ms from 20 to 256 GiB.

## What nearly went wrong
A restart pinned the guest's new sizes when it loaded the new program. But a kernel lays the new files before that, and now grows the file system first. Had the files not fitted, the old release would have been
started with the old disk's size, on a file system that was larger. So the disk's size is pinned with the first checkpoint of the laying.
