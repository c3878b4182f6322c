# Making Go, Java, Node and Python services faster

## The problem
Unmodified services made 6 to 38% of their native payments a second, on one core with 32 clients. A profile showed two causes. The file system asked the daemon for
each inode and folder at every call, which took 40% of Go's and Python's time. And each payment had two cuts, each of which compares 1,000 to 4,000 hot pages.

All figures here are from a machine with a load of 20 to 200. Rates moved by a factor of two between runs, so they only show the way.

## First, a check
A wrong patch fails its sum on all three replicas alike. With `KEEL_CHECK_PATCHES=1` the runner applies its patches to a copy of the image before it sends them.
The tests of files, images and processes passed with it after the changes below. It is off by default, as it doubles the runner's memory.

## What each change gained by itself
Each row adds one change to the row above. Brackets have the range of three runs.

| Payments a second | Go | Python |
|---|---|---|
| Before | 335 (281-338), 6% of native | 42 (40-42), 13% |
| A block cache of 4 MiB in the runner, with read-ahead | 941 (914-973), 19% | 65 (59-89), 25% |
| One pass that compares and updates the twin; runs of zeros left out | 867 (808-1,071), 18% | 75 (75-75), 25% |

The second change is within the noise for Go, and took 12% off Python's processor time. It was not timed by itself for Java or Node.
A single client's median wait fell with each row: 7.4, 6.1 and 5.7 ms for Go, and 27, 20 and 17 ms for Python.

The next table is from a busier hour, so it compares processor time.

| The runner's time for a payment, against the native program's | Go | Python |
|---|---|---|
| With the general rule that a serving guest runs on for six cuts | 3.2 times | 4.2 times |
| With the rule for services | 2.2 | 2.4 |
| And a page that faults soon after it was closed stays open twice as long. Not kept | 2.5 | 2.2 |

The general rule counts inputs that have had no output, and forgets them when the guest sleeps or fills an epoch. Counters showed that two thirds of a service's cuts
were made while it seemed not to be serving: its four threads slept on the bank while 28 requests waited inside it. Epochs of 32 to 100 new pages caused 40% of Python's cuts.
So for a service the count is kept while swaps are open, one other input is enough, the turn is sixteen cuts, and an epoch takes a quarter as many new pages as it has hot ones.
Alone, the larger epoch removed all full cuts and gained under 10%. The price: while a service computes for one request, another's output can wait up to 25 ms, not 2.

The cache serves only the kernel. A guest that uses the disk itself has its own, and would pay 4 MiB for nothing. It replaced the kernel's cache for switching releases, which was in checkpoints.

## What is left
[A later entry](../../measurements/services-on-a-quiet-machine.md) has figures from a quiet machine.

The goals of 35% for Go and 55% for the others are **not shown**. The best shares seen were 27% for Go and 33% for Python. Java never had time to compile its code here, and Node was timed only before the changes.
A profile, with turns of six cuts:

| Share of the runner's time | Go | Python | Java, not warm |
|---|---|---|---|
| The program | 24% | 44% | 53% |
| The guest's kernel | 12% | 6% | 4% |
| Comparing pages, at about 17 GB/s | 18% | 17% | 18% |
| The rest of the runner | 19% | 13% | 11% |
| Linux, nearly all for the signals of system calls and faults | 25% | 20% | 14% |

Comparing is bound by memory. To compare a page's hash in place of its twin would halve that, but clients choose a service's bytes, and could make XXH3 collide.
Next to try: system calls without a signal, by rewriting their call sites; and comparing on a second thread.

## Java's start
A JVM maps 150 MiB of files and touches a small part. Mappings of a root's unchanged files are now filled at the first touch. My first version did that for private
mappings only, and missed the largest: Java maps its modules with `MAP_SHARED`.

| From `create` until it listens | All | The runner's processor time |
|---|---|---|
| Private mappings only | 8.6 s | 2.6 s |
| Shared ones too, and no copying as the archive grows | 6.3 s | 1.3 s |

So the goal of 3 s is **not met**, and what remains is the root of 195 MiB. Of the 8.6 s, packing and sending it took 1.5 s, unpacking it on the host that was asked 0.8 s,
passing it on and unpacking it again on the primary 1.5 s, and storing three replicas 1.5 s. Much of each is the first touch of fresh memory. To unpack only once would save the most.

A mapping needs no pinned blocks. It keeps the inode, and it is lazy only while the file has its root's stamp, which any opening for writing takes off, after filling the mapping.
