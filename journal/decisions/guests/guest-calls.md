# How a guest calls its runner

The problem: a busy guest polls its inbox and reads the clock all the time, and must be stoppable at any instruction with
no host address in its state.

| Option | Cost | |
|---|---|---|
| A trapped system call for each device call | A signal: microseconds | Kept for libc, which is not ours to change |
| A function pointer that the guest loads | A call | A guest stopped between the load and the call holds a host's address |
| Rings in the guest's memory | No call | Every input dirties the ring as well as its destination, and the header needs a library |
| A jump at a fixed address, outside the image | A call | Chosen |

The gate is two instructions, `jmp` and `ret`. While a call is being served the saved state says that the guest is at
the first, and afterwards at the second. So a cut in the middle of a long disk transfer simply resumes by making the call
again, and a timeout is passed as a deadline for the same reason.

Signal handlers do not return. They copy the frame and jump to the runner's loop, and the guest is resumed with `xrstor`
and `iretq`. That one path serves a fault, a timer and a start on a new host, so the path that failover depends on runs
thousands of times a second.

Requests and outcomes share one queue, because a checkpoint records only how many inputs were taken. A swap past the limit
therefore cannot block: the outcome that would free it may be behind a request. It fails with `-EAGAIN` instead.

`cpuid` faulting would hide AVX-512 from every library, but not all processors have it, and it writes a model-specific
register at context switches. glibc is told through its tunables, and any other use of those registers stops the guest
at its next signal, where the alternative is to lose them quietly.
