# A disk that fails or vanishes ends the daemon's life, not the process

## The problem

Three faults had one cause: Keel believed what an open descriptor told it.

- With the files of two hosts deleted, a VM stayed "fully protected". Writes and syncs on an unlinked file succeed.
- A failed sync took a disk out of service until somebody restarted keeld.
- After that restart, the new process read pages that had never reached the disk. Linux does not dirty a page again when
  its write fails, and reports the error once: a descriptor opened after that sees none (`errseq_sample` in `lib/errseq.c`).

The last was reproduced on Linux 7.3 with ext4 on a loop device, over a sparse file on a tmpfs that was then made full. The bank's
sync failed, it was restarted, it confirmed five more swaps, and after a remount it refused its own log as damaged. The first two
attempts showed nothing, because the failed frame was small, and the next frame dirtied the same page and carried it to the disk. The frame must
cover a page of its own.

## Noticing

| Option | Verdict |
|---|---|
| Look at `st_nlink` after each sync | Misses renames, mounts and idle hosts, and costs each commit a call |
| inotify | Cannot tell the store's writes from `cp`'s |
| fanotify | Can, but the systemd unit's filter and containers refuse it, and it needs Linux 5.13 |
| Compare modification times | `touch` on three hosts would condemn all three replicas |
| **Twice a second, compare each path's inode with the open file's, and read back a few recent writes** | Chosen. It accuses a file only if its bytes really differ |

Only the last was built; the others were ruled out by reading. Each file keeps 16 samples. A new sample stays until it has been compared
once, since a busy log would otherwise replace them all within milliseconds of being overwritten. One differing sample in the whole folder is left to the
store's checksums, which repair a rotten page at less cost. The samples can miss an image that alone is overwritten in place, if this life has not
written to it since the copy was made, or rewrites every sampled page before the next look.

## Recovering

| Option | Verdict |
|---|---|
| Exit, and let systemd restart | The descriptors go with the process. With files deleted on three hosts, they were the only copy |
| Reopen the store under the running protocol | Every replica would have to handle a log that shrinks under it |
| **Destroy the daemon's objects, write the files back from their descriptors, and start anew in the process** | Chosen. It is the path of every crash, and knows nothing of the files' layout |

Writing back is safe because a stopped store is what a crash leaves. Files found in the way are moved aside, never deleted. The host stays up
until a test write succeeds, so that `status` can say what is wrong.

Wrong guess: that the store's own syncs would report a failed write-back soon enough. On the thin volume three hosts ran for 12 s with no event, on
pages that the kernel was free to drop, since images are synced only in a cleaning round. The check now asks each image for such errors. After that change all three
noticed, came back by themselves, and had equal digests and all 240 swaps after a remount.

When the thin volume refused ext4's own metadata, ext4 went read-only (with a journal) or unreadable (without). No process can recover from that. The host stays out of
service and says why.

## Not trusting the cache

The bank writes its last frame again, the only one that can be unsynced. Dropping its cache would not do: `POSIX_FADV_DONTNEED` skips mapped pages, and
`keel-bank audit` maps the log.

The store first wrote back and dropped every file at each start. That makes a start wait for all dirty image pages and leaves the cache cold; with it, a start after
`storage-bench burst` took 4.4 to 8 s on a busy disk. Images need it only in the middle of a copy. Otherwise each page written since the snapshot is patched again from the log. The one
exception was a page to be zeroed, which was skipped if it already read as zeros. It is now skipped only if it is a hole.

## Allocating first

4,000 sparse files with scattered dirty pages, on a 400 MiB ext4 that then filled up:

| | Writes refused | Syncs that failed |
|---|---|---|
| Plain writes | 4,000 | 326 |
| `fallocate` before each write | 4,000 | 0 |

A bitmap spares the call for blocks that a file is known to have. Its cost was not resolved. `storage-bench burst --seconds 8`, alternated on a disk that
other work shared (load 22 to 38), gave median bursts of 2.6, 1.6 and 1.4 s without it and 1.4, 7.5 and 3.2 s with it.

## Descriptors

Closing idle files would have given up the descriptors that recovery needs. So the limit is divided instead: a quarter for clients, a sixteenth for peers that have not yet
shown a certificate, an eighth for the log and three eighths for replicas. An open that still finds none waits, as for a full disk.
