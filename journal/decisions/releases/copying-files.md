# Copying files into a running VM, and out

## The problem
Files went in by a restart, and came out by exporting the whole VM and running `debugfs`.

## Out
A kernel in a machine that is thrown away already compared roots with a snapshot of the disk. It now also sends what is at a path. That works for a VM in any state and with any kernel, and does not disturb the program.

## In
| Who writes the files | Why not, or why |
|---|---|
| `keeld`, or a second kernel, with the guest paused | The guest's kernel holds the superblock, the descriptors and open inodes in its memory, and a checkpoint can fall inside its transactions |
| The guest's kernel, through the inbox | A program with the devices takes its own requests, and may never ask for one |
| The guest's kernel, through the ring of inputs | An outcome that the program has not taken blocks all behind it |
| The guest's kernel, through a ring of its own | **Chosen.** The price is that the VM must run, with a kernel of this release |

The kernel writes out of the program's sight, between its system calls, and then moves everything into place in one transaction.

| Where a repeat is recognised | Why not, or why |
|---|---|
| In the VM's journal, when the kernel reports | A checkpoint can fall between the transaction and the report. If the program is killed there, a repeat would deliver a batch twice |
| In the kernel's memory | A restart forgets it |
| On the disk, in the same transaction | **Chosen.** The primary records nothing. If no program runs, a machine that is thrown away looks |

The first plan matched the kernel's verdict to the caller by the copy's id. But a kernel that resumes may still report that an earlier attempt failed, while the repeat behind it succeeds.
So each attempt has a number of its own.

Hosts turn tar archives into simple steps, because libarchive would take every VM's memory. One class checks the entries from an archive, from a guest and from a host, so that none lies behind a link.
A copy is held in memory on its way, which is the reason for its limit. Streaming it would need hosts to pass bodies on in parts.

## What timing found
Four hosts on one shared machine, with their stores in RAM, so these only show the way. A client asked the program for a reply every 5 ms meanwhile.

| Copy, by `keel` | At first | Now | Longest reply, at first and now |
|---|---|---|---|
| 3,802 files of 117 MB in, over themselves | 6.1 s | 2.4 s | 999 ms, 55 ms |
| 19,999 small files in one folder, in | 17.3 s | 1.4 s | 1,503 ms, 40 ms |
| The same, over themselves | Over 120 s | 1.6 s | Over 30 s, 69 ms |
| The same, out, just afterwards | 24 s | 1.5 s | |

libext2fs reads a folder from its start for each name that it adds or removes, and the merge renamed one file at a time while the program waited. Keel now edits folders' blocks itself. A merge is one pass
over each folder, which exchanges the entries of the old and the new file, and the old ones are removed afterwards, between the program's calls.

The slow copy out was blamed on the order of reading, wrongly: sorting by block changed nothing. The snapshot still had the 19,999 replaced files, and a starting kernel freed them in quadratic time, as it would have at a restart.
With that mended, the sorting did gain: 2.5 to 1.5 s for the small files, and 2.2 to 1.4 s for the tree.

On twelve quieter cores, 100 bytes took 42 ms in and 66 ms out (22 and 44 ms by the API), 64 MiB 0.7 and 0.9 s, and 256 MiB 3.0 and 2.6 s. Refusals past the limit took 15 and 62 ms.

## Details that the manual leaves out
A copy keeps times in seconds, links and permissions, without set-ID bits, and follows only links in the two paths that it is given. Its files belong to the program's user, and one that the program has open keeps its old content. A VM makes one copy under each `--request`, for life: it passes over the same contents, whatever
their times and modes, and refuses others. The disk must hold the copy beside the files that it replaces.
