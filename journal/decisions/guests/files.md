# Files for guests

## The problem

Ordinary programs need files, and a dynamically linked one cannot even start without them. A VM had only raw blocks.

## The file system: libext2fs, in transactions

The guest's kernel links Debian's static libext2fs. A file system of our own would have been smaller, but ext4 brings `e2fsck`
as an independent judge for the tests, and `debugfs` to copy files out of an export, with no code of ours.

The library has no journal. That does not matter to a failover, which keeps memory and disk together, but a restart and an export
take the disk alone, from a checkpoint that may have been cut at any instruction.

| Option | Verdict |
|---|---|
| Flush at the end of each call | The first plan, and wrong: a checkpoint can fall between two of the flush's writes |
| A redo log on the disk | Not built. It writes every block twice |
| Collect a call's blocks, and give them to the runner in one call that does not yield | Chosen. `Files.EveryCheckpointHoldsASoundFileSystem` gives `e2fsck` the disks of up to 60 checkpoints in a row |

The same buffer undoes a call that fails: its blocks are dropped and the volume is opened again. So nothing depends on how well
the library cleans up after `ENOSPC`. `ext2fs_flush` writes every group's bitmaps (16 MiB on a 256 GiB disk), so a commit writes
only the groups that the library's allocation hooks named.

What the tests found:

- libext2fs 1.47.0 cannot free an extent that ends on the disk's last block (`EXT2_ET_BAD_BLOCK_NUM`). After a disk had been
  filled, the file that had that block could never be removed. I first blamed the test. The last block is now listed as bad.
- Linux 7.3 gives `ENOTEMPTY` for `rename("e/b/", "e")` where `e/b` is a file, and the order of checks that I knew gives
  `ENOTDIR`. For a rename with a last slash, the random test compares only whether it failed.

## The licence

libext2fs is under the LGPL, version 2, and `keel-runner` contains it. Whoever distributes the runner must include the notice and
licence, offer the library's source and Keel's source or objects for relinking, and allow changes and debugging of them. Static
glibc asked the same already. docs/notices.md says so, and is in the package. The repository has no licence of its own yet; the
one that it gets must allow those things.

Debian lists `crc16.c`, `crc32c.c` and `nls_utf8.c` in the library as GPL. The kernel defines their three entry points itself
(`unused_features.cc`), and `nm` shows that none of them is linked. Debian also lists the header `kernel-jbd.h` as GPL, which
the linked `mkjournal.o` may include, and `keeld` and `keel` load the whole shared library. No lawyer has looked at any of this.

## Shared mappings

A page of a VM has one address, so a mapping cannot alias a cache. It is a copy that `read` and `write` consult, and it is stored
by comparing it with the disk. Two copies of the same bytes cannot be kept equal if either is writable, so that is refused.
SQLite maps its `-shm` file once in a process, and is not affected.

At first a mapping was stored only by `msync`, `munmap` and the program's end. A restart, an export and running out of memory
then lost changes that on Linux outlive the process.

| Option | Verdict |
|---|---|
| Ask the old kernel to store its mappings before a restart | Leaves out exports, stopped VMs and a kernel with no memory |
| Compare every mapping with the disk before each reply | Costs the size of the mapping each time |
| The kernel protects the pages, and stores those that fault before each output | Two changes of protection for each page, and `keel_reply` does not pass through the kernel |
| The kernel gives the runner each page's block, and the runner copies the pages that a checkpoint changes | Chosen, and the only one built. It covers every checkpoint, and `msync` costs nothing. A changed page is sent twice, and holes under a mapping are filled at once |

## Getting a root into a VM

| Option | Verdict |
|---|---|
| Unpack the archive inside the guest, for create and restart alike | Built too (`runner-files`, dcb1f62, never on main), and it ran Python. The whole archive must fit in the VM's memory, and libarchive is in every such kernel |
| The parts of an import | Not built. An import ends with the original's state and a review at the bank, which a new VM does not have |
| The host makes the disk, as part of the first checkpoint | Chosen for create. The VM's memory sets no limit, and a bad archive is refused before a VM exists. It is one large checkpoint, so the limit is 512 MiB |
| The host makes a small volume, and the new kernel lays it over the old one | Chosen for restart: only the guest's kernel can see the disk at the instant of the restart, and the restart's trial run makes it all or nothing |

Creating a VM from a root of 490 MiB of random bytes took 12 to 15 s on a local cluster in RAM, on a machine with a load average near
80. The hosts that unpacked it peaked at 1.7 GB. At first a neighbour on the same primary lost its lease and waited 1.25 s, because
`Node::create` copied the image on the core thread. With that copy on the worker, its worst reply in two runs took 0.19 s and 0.16 s.
On a real disk the neighbours will also wait while the one large checkpoint is written, which I did not measure.

`root_fuzz` ran 508,391 inputs in 241 s under ASan and UBSan, from five seed archives, and found nothing. The two libraries were
Debian's builds, so they gave it no coverage and had no checks of their own.

A restart's root travels in the new program's memory. When a trial's epochs were dropped (a stopped VM, `--up-after 0`, or a start too large to
keep), the root stayed there until the program ran, and a second restart lost it. Refusing the second restart would have forced an
operator to run a wrong program in order to replace it. Now the kernel ends an epoch when the root is laid, and the restart always commits the disk's
changes up to there.

A flag on the inode marks a file as coming from a root, and a write clears it. Without that, a root that ships an empty database
would wipe the real one at each upgrade.

## What is left

- A restart's root is limited to 64 MiB and by the VM's memory. A larger one needs to be staged on the disk in parts.
- A new root never removes a file, and cannot replace one that the guest has written.
- A new VM's root should go in several checkpoints, as an import does. That would lift its limit, and spare the neighbours.
- A root is held in memory, whole, by the command and by the host. Compressed archives are not read.
- Folders have no index, blocks have no cache, and a missing file costs a C++ exception. Nothing here has been timed.
- An archive with very many names in one folder takes quadratic time on the host's worker.
- There is no `keel` command that copies files out.
- There are no named pipes. CPython's `test_mmap` fails on mappings of 2 GiB and more, on `mremap`, and on a second writable mapping.

## Details that the manual leaves out
A root's devices, named pipes, sockets and extended attributes are left out. Links and `..` are resolved
inside the root, so an archive cannot reach a host's files. When the disk or the memory is full, a `write` takes what fits. Any other call that fails changes nothing. A mapping of a root's unchanged file is filled as it is touched, and any other at once. A writable shared one counts as a write, and can give `ENOSPC`. A disk that began under 128 MiB gains room for fewer files than its new size suggests.
