# Page protection and the sparse address space

The problem: all of a guest's memory allowed any access, so a write to a constant or to freed memory ran on. The stack sat
64 KiB above the heap, and a frame of 1,200 KiB in a 16 MiB VM overwrote the heap. Free memory was a list of at most 1,800
runs, and `munmap` beyond that failed, which glibc ignores: 5,000 blocks freed in two passes never came back. Threads and Go
need far more address space than memory too (Go reserves 657 MiB before `main`).

## Where a page lives in the image

| Option | Against | |
|---|---|---|
| An image as large as the address space, with a count of pages in use | Placement, copies and storage all take the image's size for the VM's | No |
| Translate every address, page by page | Pages touched in scattered order lie scattered, so a resume reads each on its own. Every old image needs a full table | No |
| Translate every address by frames, mapped on the host at first touch | A 2 GiB burst would scan thousands of host mappings at each cut, not one | No |
| Low addresses are image offsets, as before. High ones borrow frames from them | Two kinds of address | Chosen |

Only the chosen one was built; the others were ruled out by reasoning. It leaves the paths that the benchmarks measure as they
were, keeps `malloc` returning null when memory is gone, and converts a released image without moving a page.

Reserving all 8 TiB on the host once would be simpler than moving a frame's mapping. But then no resource limit would bound
the RAM of a guest that takes over its runner. As built, `RLIMIT_AS` is what it was.

A guard of any size can be jumped, so the stack is alone in the upper 4 TiB. A released guest's stack cannot move, and keeps
its 64 KiB guard until it is restarted.

## The host's limit on mappings

Each change of protection splits a host mapping, and a process has 65,530, of which the mprotect tracker needs half. A limit
of 12,000 regions for guests would have brought the leak back at a larger count. So above that the host's protections are
only a cache: everything allows nothing, and a fault opens one page.

## What the search for other cases found

Tests run each scenario on Linux and in a VM that is moved, and compare. Besides the reported faults, the released runner:

- lost the GS base and the segment selectors at a move, and left 32-bit mode at any signal;
- ran with the guest's MXCSR and flags after a device call, so it could take the guest's traps (by reading);
- was killed by a guest's jump to the vsyscall page, on every host in turn (by reading);
- zeroed the program's constants on `MADV_DONTNEED`, and shared mappings too;
- ended a guest for a signal that was blocked, or that is ignored by default.

The first `throw` in the runner was killed by its own seccomp filter: the unwinder's `pthread_once` makes a futex call.

Protection keys are judged by code that has only met a made-up save area, as the test machine has none. The same goes for
parts that are marked as in use but hold zeros: its AMD processor never showed that.

## A call that never ended

A test that moves its guest every 500 ms passed in 82 s, or not in 600. Its guest maps nearly all of 1 GiB, and `mmap` must zero what was used before.
After a move the call began again, and had to load every page to see that it held zeros. Once that took over 500 ms, the call never ended.
It had only become so slow when pages began to come from the daemon over a socket, where each range cost four wake-ups: two for the data, and
two for the room that reading it made.

- A call now notes its progress in the image. `mremap` and disk transfers had the same fault, and a test now moves them after every two epochs.
- Zeroing passes over ranges that the daemon has said are zeros, without mapping them.
- The two sides take turns at a desk in their shared memory. That also saves two copies of each page.
- While questions come in a row, each side looks for its turn for 200 µs before it sleeps. The first try, 30 µs, was shorter than a wake-up, so both always slept anyway:
  a burst over 2 GiB that were not loaded took 5.5 s, and now takes 3.2 s. When the runner read the image files itself, it took 1.9 s.

| On a loaded machine, one run each | Before | After |
|---|---|---|
| `Native.AllMemoryComesBack`, with userfaultfd and with mprotect | 20 to 30 s; 82 s or never | 13 s; 17 s |
| `Resume.MixedWork*` | 21 to 25 s | 9 to 12 s |

What remains of the first is spread thinly over half a million system calls, each of which is a signal and one or two calls of `mprotect`.

## Details that the manual leaves out

The image has a format number. Format 1 has no page table, so the runner makes one as it resumes. Format 3 allows absent pages.
Format 4 allows pages that are copied on write. An image takes it when its program starts a process.

## Two limits that stay

A reservation of 8 TiB, and a mapped file that is larger than the memory, both got a bare `ENOMEM`. The console now says why. Neither limit was lifted:

- Page numbers have 32 bits, and the kernel and the stack have fixed places at 4 and 8 TiB, which running guests hold pointers to. More room needs a new image format, with both layouts kept.
- A mapping is a copy in the VM's memory. A larger one needs pages to be evicted, and written back first, which nothing in the kernel does yet.
