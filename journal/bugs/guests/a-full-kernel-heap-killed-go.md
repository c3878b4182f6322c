# A full kernel heap killed a Go program

**Found by** a developer (a model), who was looking for the cause of [a Go guest's exit with code 2](../../testing/sanitizers-and-mutations.md#not-explained).

**How it showed.** A Go program filled pipes in a VM of 32 to 64 MiB. It ended by signal 9, where a write should have got `ENOMEM`.

**Cause.** When `brk` is refused, glibc's `malloc` turns to `mmap`, even with `M_MMAP_MAX` at 0. The runner takes each mapping in a Go program's VM
for a reservation, so the kernel's heap grew into pages for which there was no memory.

By reading, a full heap also made `epoll_pwait` and a futex's wait give `ENOMEM`, which Linux does not. Go exits with 2 at the first. A futex's requeue could lose a waiter.

**Fix.** The kernel's libc gets no mapping once it has started. A thread has room of its own for one watch, one held file and its place at a futex.

**Cost.** About 150 bytes for each thread. `clone` still gives `ENOMEM` when the heap is full, and Go dies of that, as it does if it needs more pages then.

**Test.** `test_go_goes_on_when_its_kernels_heap_is_full`.
