# Where the guest's kernel lives

The problem: Rust aborted before `main` (in `poll`), Go could not reserve its heap, and `std::thread` threw. They need threads,
signals and descriptors, whose state must be in every checkpoint and must outlive the release that made it.

| Option | For | Against |
|---|---|---|
| In the runner, with its state as plain structures in the image | No memory of the guest's; fixes reach running VMs | Every structure is a stored format, with a migration. No library, container or `malloc` can hold state. A cut can come only where the state is consistent |
| A program of its own, put into every new image by the loader | State needs no code. Libraries work | 1 MiB more in each first checkpoint and each copy of a small VM. A released guest that just fits its 8 MiB no longer would |
| The same, chosen by a flag or by looking for `clone` in the program | Small VMs pay nothing | The default is wrong for somebody, and a search for bytes is a guess |
| The same, loaded by the runner at the first call that needs it | Small VMs pay nothing, no flag, and running guests gain it too | The runner keeps a few basic calls of its own. Chosen |

Only the last was built. The basic calls are no duplicate: the kernel's own libc needs them, and the kernel passes the program's
memory calls on to them.

## Blocking

A stack for each thread in the kernel would let handlers block like ordinary code, at a frame of 64 KiB for each thread and more
dirty pages in each checkpoint. Instead a handler returns and is run again. Only `write` and `futex` turned out to need any memory
of their earlier tries, and a signal needs no unwinding.

## Figures

`vm_bench userfaultfd calls`, three alternating runs on a machine with a load of 15 to 30. Each figure is the best of 300 short runs, in ns.

| | Released | Now, no kernel | With the kernel |
|---|---|---|---|
| `keel_poll` | 68; 78; 80 | 116; 115; 113 | 113; 114; 128 |
| `clock_gettime` | 1,526; 1,701; 1,992 | 138; 130; 135 | 142; 133; 146 |
| `gettid` | 1,487; 1,532; 1,925 | 1,968; 1,987; 2,072 | 2,081; 2,607; 2,672 |
| `mmap` 140 KiB, touch it, `munmap` | 4,774; 4,886; 5,279 | 23,038; 29,584; 28,398 | 28,362; 28,526; 28,134 |

The signal is most of a system call, so going through the kernel adds little. A poll now saves flags, segments and the x87 status. A
mapping pays for real protection, and takes 10,480 ns on Linux itself. Changing the host's protection twice for it, not four times, then
brought it to about 21,000.

## What went wrong

- Go maps a table of 32 MiB for writing and uses one page of it, so it could not start in a 32 MiB VM. Making every mapping lazy would end
  `malloc` returning null, which released guests may rely on. Mappings are lazy for a program that has no `brk` heap, which means no libc.
- `cpuid` faulting was rejected once, for its cost at context switches. But Go and OpenSSL ask for themselves, and their users cannot be
  told to turn that off. It is now on for guests with a kernel, where the processor has it.
- Beast and Boost.URL took the kernel from 1.0 to 2.0 MB. A released guest that only calls `signal` should not pay that, so there are two builds.
- Other people's tests found what ours had not: CPython's expect `EINPROGRESS` from a connect on the loopback address, Go's expect a reset
  from `SO_LINGER`, and Go's `io.Copy` between sockets gives up unless `splice` fails with `EINVAL`.
- Of the 353 tests of Go 1.19's `runtime` package, run one by one with `-test.short`, 291 passed before there were files. Of the rest, 61
  need files or another process, and one needs `mincore`.

## Details that the manual leaves out
After a crash, the monotonic clock
counts only the time until the new primary last heard from the old one. If it does not know that, as after its own restart, the clock goes on
from the last checkpoint, so a sleep that was under way takes longer. A wait until a time on the wall clock, or on `CLOCK_BOOTTIME`, goes on during a stop.
It never ends before its clock shows that time, even if the clock goes back meanwhile. An empty file with no name does not age during a stop or pause. Gunicorn's workers touch such a file to show that they
live, so their master does not take them for hung.

Mappings that take memory as they are touched do so in pieces of 64 KiB, or of 1/16,384 of a VM over 1 GiB. `mremap` moves a mapping by copying it, and gives `ENOMEM` unless both fit. The kernel masks `cpuid` on hosts with `cpuid_fault`. `localhost` resolves, unless an `/etc/hosts` with other entries omits it.
