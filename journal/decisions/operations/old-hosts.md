# Old hosts go, and their data stays

## The problem
Hosts of 0.4.0 and 0.5.0 could run beside this release. That took some 60 comparisons with the cluster's level, in 40 files, and each new feature had to work
around them. CI built six releases to test it, which is 2,720 core-seconds of a cold run. Yet stored data of every release must open for good.

## The product
Hosts now upgrade one at a time only from level 8. An older cluster is lifted to that level once its hosts have stopped, as those below level 6 already were.
Comparisons with a *stored* version stay, and so do the marks by which an older command refuses a newer export.

A lift skips the levels in between, and two protections had hung on those:

| Protection | Was | Is |
|---|---|---|
| An upgrade does not end while a service has the kernel of 0.2.0 | Checked when the level rose from 6 | The lift notes in the seal that the check is due. Checking at every raise would let any paused VM hold up an upgrade from 0.6.0 |
| A service of 0.4.0 gets few requests at once unless it has much memory free | Marked while the level was 6, or at an import | Marked whenever its kernel is that old. The first version missed this, and the twin of the test of dear requests ran out of memory |

A host that waits for a lift now refuses every change, because it would write formats of level 8 beside hosts that misread them.

## The tests
Each upgrade test was cut in two. Its *past* runs the release and leaves folders, and the rest starts from those. One cluster for each past keeps the tests
as they were, and costs about 25 KB each. An earlier attempt stored 33 MB, so the aim was 6 MB for about 60 crashed clusters, which hold 1.2 GB.

| Step | What it gave |
|---|---|
| A service in C in place of five Go programs | Not measured. Each Go program alone is megabytes |
| Taking the cipher off the stores | Each replica has a key of its own, so nothing had compressed: 16 MB for one cluster with two VMs, against 0.6 MB |
| Guests built with musl | 30 to 60 KB each, against 780 KB. Stores pack checkpoints with LZ4, so each program was there again in forms that matched nothing |
| No stand-ins while a past restarts hosts | A deleted replica's key is gone, and its bytes stay: 16 MB in two clusters |
| Zstandard for long repeats only, and then xz | 7.0 MB, against 8.0 MB for `zstd -19 --long=30` |
| Fewer random bytes in two pasts | 6.3 MB |
| Zeroing the frames' twins, which no longer matched the deciphered log | 5.99 MB |

What is left is mostly four releases' kernels, 2.0 MB, and the guests of 0.1.0, 1.5 MB. Backups are compressed before they are enciphered, so nothing
shrinks them: a service's would be 1.5 MB, and only a small guest's are stored.

Two wrong guesses: that a preloaded library could log the keystreams, when the releases use a cipher library with no hook for that; and that a frame's nonce
covers the payloads that its records describe, when those may lie in earlier frames.

Stored folders would also go stale in two ways. Certificates expire, so they are signed again to last until 2100. And a host refuses a copy of its files,
so unpacking writes the new folder's inode into `place`, as if the whole device had been copied.

[The list of replaced tests](../../testing/tests-replaced-in-0.7.0.md#hosts-older-than-060) has each twin, and what runs only on demand.

## The store's older formats

| Format | Release | Difference | Conversion |
|---|---|---|---|
| 4 | 0.5.0, 0.6.0 | One data file | At level 9 the other files are made, and then the roots are rewritten. No segment moves |
| 3 | 0.3.0, 0.4.0 | No twins | The roots are rewritten |
| 2 | 0.2.0 | Every nonce is 0, and frames hold the keys' checksums | Sweeps rewrite the whole store once, and fill the old segments with zeros |
| 1 | 0.1.0 | A log and flat image files | The first start copies everything, whatever the level, and needs room for that |

Each conversion begins again after a crash. The files `snapshot-a` and `snapshot-b` hold only the version, so that 0.1.0 refuses a newer store.
