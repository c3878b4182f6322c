# Processes in one address space

## The problem
Most container images start through a shell, or fork workers. A guest could do neither.

## The options

| Option | |
|---|---|
| A host process for each | It switches in 5 µs and protects processes from each other. But it needs a new image format, a new sandbox, and cuts that stop several processes at once |
| A page table for each in the runner, which moves frames at a switch | It copies nothing. But a direct address is its own place in the image, so Python's and Node's data could not move, and `mremap` drops userfaultfd's marks |
| Copy all writable pages at `fork`, and exchange those that differ at each switch | A prototype's idle gunicorn sent 0.8 to 6 MiB a second, because its master wakes each second |
| Exchange a page when it is touched | Chosen |

The runner learns only one thing, that a page can be *absent*. The same serves mappings that are filled late, `fork`, and two programs that are linked at one address.
I first thought of `PROT_NONE` for that, which an old runner knows. But the runner then gives `EFAULT` to a device call that names such a page, and an old one answers
`getpid` and `brk` itself. So absent pages wait for level 7, and change the memory's format, which makes an old runner refuse it.

Two pages change places, and are not copied to fresh memory. So a checkpoint has only the bytes in which they differ. I expected to need a rule against cuts in the middle
of a master's short visit. None was needed: the pages stay hot, so the epoch counts as quiet, and lasts 5 s.

A memory keeps no record of its own until there is a second one. So a single program's `mmap` still fails with `ENOMEM` where the kernel's heap is full. With several, that ends the VM.

## Figures
Images from `debootstrap` and Debian 12's packages, idle for 20 s after three requests, one run each:

| | KiB a second |
|---|---|
| gunicorn, one worker | 17 |
| tini, gosu and gunicorn with four threads, whose worker also wakes each second | 39 |
| nginx with two workers, before gunicorn | 17 |
| A bash entrypoint, `catalina.sh` and Tomcat | 36 |

On a busy machine a subshell took 1.3 to 4 ms. `fork` with `exec` of `/bin/true` took 9 to 28 ms and sent 1.1 MiB, as each program reads its own copy of libc.
A third of that time is the host's `mprotect`. Another 14% went on letting `cpuid` through, until the runner remembered its answers.

## What else was run
CPython's tests of `fork`, `wait3`, `wait4`, `popen` and threading pass in a VM that is moved and crashed. In those of `os`, `posix`, `signal` and `fcntl`, the failures are
of calls that a VM lacks, such as named pipes, terminals and scheduling policies, and of the `sched_` calls' checks of their arguments.
Of 195 tests of `subprocess` one fails, as `RLIMIT_NPROC` is refused. Go's tests of `sync` and `os/signal` that start processes pass.

## Tests that were replaced
Each asserted a refusal that is gone.

| Was | Is |
|---|---|
| test_images.py: a shell or `tini` as the entrypoint is refused | `test_a_command_that_the_image_lacks_is_refused`, and test_processes.py |
| test_images.py: a user other than root is refused | `test_the_program_runs_as_the_images_user`. `keel apply` refuses a user that the image lacks |
| test_ordinary_roots.py: `setuid(1000)` is refused | It succeeds, and `setuid(0)` then fails |
| root_test.cc: a script is no program | A file with neither an ELF header nor `#!` is none |

## Details that the manual leaves out
While processes share their addresses, they can have together seven eighths of the VM's mappings. A call that would split one more gets `ENOMEM`. `/proc` has only `self/exe`, `self/maps`, `self/stat`, `self/fd/N` and `PID/stat`, so `ps` does not work. `keel vm core` shows the process that ran last. With `keel/guest.h`, an event goes to whichever process asks next.

A signal to a process is for its first thread, unless that blocks it. A fatal one marks the process as it is sent, and no call of its threads runs again.

A page that two processes want holds one process's bytes, while the kernel's heap has the others'. It is marked *absent* while another process runs, so that a touch
lets the kernel exchange the two (process_memory.h). Mapped files start absent too, and are read on demand.
Until either writes a page after `fork`, both read the same one, which is absent only to a write.
