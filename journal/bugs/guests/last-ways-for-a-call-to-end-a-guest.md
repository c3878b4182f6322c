# Calls that ended a guest, or half happened, at its limits

Found by reading, by the model that fixed `a-write-aborts-the-guest-when-memory-is-short`, `growing-a-mapped-file-kills-the-guest` and `madvise-zeroes-a-mapped-file`. The tester `programs`, a model, showed the last in `unmapping-a-grown-file-kills-the-guest`.

| How it showed | Cause | Fix |
|---|---|---|
| With a full page table, a touch of fresh memory was `SIGKILL` | A frame may need a region | It takes one beside another frame, which needs none, or one of three spare regions |
| There, a `write` under a read-only mapping gave `EFAULT` and had written | The kernel's own `mprotect` was refused | That one may use the spare regions, as it is undone at once |
| `bind` gave `ENOMEM` and left its file | It allocated after making the file | It allocates first |
| `std::bad_alloc` outside a call aborted the guest | Timers, HTTP connections, waking a thread and closing a watched file all allocated | The last two no longer do. A timer that throws is called again after 10 ms, and each step of HTTP allocates before it takes an event or makes a swap |
| `mmap`, `read`, `write` or `munmap` with a mapped file larger than the VM was `SIGKILL` | The kernel touched each page of its copy | It reads no untouched page, and asks the runner before it fills any: `ENOMEM` |

**Cost.** A call to the runner for each page that is read or stored under a writable mapping. A response for which there is no memory for 5 s becomes a 502.

**What is left.** A program that itself touches more of a mapping than the VM has is still killed. So is one with a full table whose free memory lies in over three gaps that touch no frame.

**Tests.** `Files.AFullPageTableStopsNeitherAWriteNorATouch`, `Files.WorkBetweenCallsWaitsForMemory`, `Files.AMappedFileMayBeLargerThanTheMemory`, `Files.ACallThatFindsNoMemoryChangesNothing`,
`AddressSpace.LendsEveryFrameAlthoughItsTableIsFull`, and `test_no_failed_allocation_loses_or_repeats_a_swap`.
