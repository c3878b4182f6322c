# A release's files

## The problem
A restart laid its root over the old files for good, in one transaction, from the VM's own memory. Used as a new user would, that failed in five ways.

- Going back to the old program kept the bad release's files.
- A root of over 64 MiB, as any with Java, Node or Python is, could not be rolled out, and all of a smaller one travelled each time.
- A SQLite file in WAL mode is opened for writing but not written until a checkpoint. It still counted as the root's, so it was replaced under its log.
- With fixed times in the archives, Python took the `.pyc` of `FEE = 5` for that of `FEE = 7`: same size, same second.
- An archive that was cut after a file ending in zeros passed the check for two records of zeros. The check now looks at where the next header would be.

`tests/test_root_releases.py` shows each on 0.2.0.

## Where the release before is kept
Only the last was built.

| Option | Why not |
|---|---|
| On the operator's machine, as `keel apply` did | Going back needs that machine, and cannot remove a file |
| A snapshot of the disk | It would take the guest's data back too |
| A read-only image for each release, under a writable layer | Every system call would know of layers, and disks of 0.2.0 have one layer |
| A hidden folder with one file for each content | Two paths may have one content, so a switch would have to copy, which needs time and room just when a release has failed |
| **A hidden folder with one slot for each path and content** | A switch only renames. A moved file is copied once, when its release is added |

The program's variable `KEEL_RELEASE` names its files, and the kernel switches to them at every start. So the holder knows nothing of files, and going
back is only starting the old program. A switch is one transaction for each path, and reads the two listings in step, so it needs little memory. One
transaction for all would have been simpler, but its blocks wait in the memory of a VM that may have 8 MiB. A switch that was cut short is
reversed before any other. The unit test takes the disk after every transaction, and shows each kept release on it.
At first a listing's paths were looked up as the program's are, through links. The 89th random seed made a folder of a link, and the files behind
the link were taken for data. No link is followed now.

Three releases are kept, not two: the new one may fail, and the one before must then still be there.

A rename can need a block for its folder, and a bad release may well have filled the disk. A reserve of 256 KiB covers that, and removed folders wait in slots as files do.

## Sending differences
The files are on a disk that the guest has written, so `keeld` must not read them. A kernel in a throwaway machine answers two questions instead.

| Option | Verdict |
|---|---|
| Keep the listing in the replicated state | Each takeover would read megabytes, and the listing would not know what the guest has written |
| Send whole listings | About 100 bytes a file, so 1 MiB at 10,000 files |
| **The VM sends 8 bytes a file, and gets only the items that differ** | Built |
| Within a file, fixed blocks | An inserted line shifts all that follows |
| Within a file, rsync's rolling sum | It would do. But chunks that end where their content says need only one function, on both sides |

`test_a_large_root_goes_to_a_small_vm_and_back_and_only_differences_travel` has a root of 200 MiB: 10,000 small files and one of 190 MiB. It inserts a line
in the large one, changes one small file, adds one and removes 100. A relay counted 396,568 bytes both ways, with TLS.

These are single runs on a local cluster, on 32 cores with a load average near 60, so they show only proportions.

| Restart | In all, s | Of that, with no program running, s |
|---|---|---|
| 200 MiB of new files | 9.6 | 2.3 |
| One small file of that root | 1.4 | 0.1 |
| One byte added to a file of 100 MiB | 11.8 | 6.3 |
| 10,000 new files | 5.5 | 1.8 |
| Going back from those | 1.4 | 0.7 |

A root of 505 MiB went to a VM of 10 MiB in 29 s, and its holder peaked at 2.7 GB. Going back from 30,000 files took 16 s while each lookup went to the
host's store, and 7.5 s with a cache of blocks, though the load had fallen too.

Only the sending is small. The changed file is still written whole to its slot, and so to three replicas, while requests wait. ext4 cannot share blocks between files.

The new code first made the kernel too large for a root VM of 8 MiB, so it is built with `-Os`. Hashes are XXH3 with 64 bits, because the kernel is in every service's memory and only operators send roots. A built file is hashed again before it is used.

## Whole roots and partial ones
0.2.0 promised that nothing is removed because a root lacks it. The first idea was that a root which holds the program is whole. That would have deleted the
assets of everybody who ships only a static program. So removal needs `--whole-root`. One case needs no guess: when `keel apply` is given the very root of
the release before, that release's files come back.

## Data
Opening a file for writing now ends its being the root's. Disks and kernels of 0.2.0 did not record that, so a `-wal`, `-shm` or `-journal` file of the guest's beside it counts too.

It was tempting to let going back replace a file that was opened for writing but is unchanged. Its data may be in a log of another name, so it stays.

`--overwrite` sets a database aside with its log. Going back then returned that log beside the newer database, which the guest had begun to use.
A journal now returns only to a database that came with it.

Python rewrites the `.pyc` files that a root ships whenever a source's time differs, so these would have stopped most rollouts. They are never data.

## Times
A file that returns must be later than the last at its path, even if a release in between had no such path. Instead of a time for each path ever used, the disk keeps
one: the latest of any file that has left. A file that arrives with no later time gets one second more. At worst Python compiles a file that it need not have.

## A root's id during an upgrade
A host of 0.2.0 lays a root and leaves `KEEL_RELEASE` as it was, so `keel apply` found no change and left the wrong files.

| Option | Result |
|---|---|
| Compare the files while the level is below 5 | The stale id is trusted again once the level rises |
| Trust the id once a release is recorded | A restart with no root records the stale id |
| Always compare the files | Two machines start for each VM in each apply, and a guest that removes a file of its root is restarted every time |
| **A release says whether its root was laid at level 5** | It inherits that through restarts with no root. Otherwise the API gives no id, and the files are compared |

## Details that the manual leaves out
Hard links follow the root too. If it parts two names whose file the guest has written, each gets a copy of that.
Links that the guest made stay, and so do its modes while the root's are unchanged. A changed file always gets a later modification time, so caches such as Python's never hide a change.

Where the VM has a folder and the root a file, the folder stays, unless it holds no data and the restart has `--whole-root`. An apply file's `overwrite` does not bring back the original of a file that the guest had changed. If going back had set that file aside, it is left out.

On going back, a file that the guest only opened for writing goes back too. One that `--overwrite` moved to `/lost+found` comes back with the later release. If the program writes a contested file only as it ends, going back fails, and the later release starts afresh.
