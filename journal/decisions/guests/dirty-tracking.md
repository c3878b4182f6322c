# Learning which pages a guest wrote

The problem: an output waits for a cut, so a cut must take microseconds whatever the VM's size. It should also know
which bytes changed, and be able to stop a writer at a cap. A burst pulls the other way, and wants the cheapest fault.

All figures are from a 32-core Xeon virtual machine with Linux 7.3. The first table is from a throwaway program on the
idle machine, with 2 GiB and 256 scattered pages in each epoch.

| Tracker | First write | Protecting again, for each page | An empty cut | Old bytes? A cap? |
|---|---|---|---|---|
| mprotect and SIGSEGV | 7.1 to 7.4 µs | 2.9 to 3.1 µs | Nothing | Yes |
| userfaultfd, faults as SIGBUS | 4.3 to 4.6 µs | 1.1 µs | Nothing | Yes |
| userfaultfd in asynchronous mode, and PAGEMAP_SCAN | 1.4 µs | 2.1 µs, which is the scan | 0.45 to 0.52 ms | No |

Scanning alone would add half a millisecond to every request of a large VM, and could only send whole pages. So the
usual tracker is SIGBUS, with mprotect where userfaultfd is denied, and scanning takes over during bursts
([bursts.md](bursts.md)). No separate handler thread is needed, and `UFFD_USER_MODE_ONLY` needs no privilege.

Not built: soft-dirty bits (absent from this kernel, and they also need a walk), and a perf ring of fault addresses
beside asynchronous mode. The ring would give an exact list without signals, but Debian's default forbids it.

## Result
`vm_bench`, three alternating runs on the busy machine. The textbook runner is commit 0965ea1.

| 2 GiB, 2,000 pages a second | Textbook | userfaultfd | mprotect |
|---|---|---|---|
| A request until its epoch, median | 12.5 to 13.5 ms | 0.06 to 0.10 ms | 0.08 to 0.10 ms (two runs) |
| Bytes a second | 8.7 MB | 0.8 MB | 0.8 MB |
| A burst of 614 MiB | 1.2 to 1.6 s | 0.96 to 1.2 s | 2.2 to 2.4 s |
| The same pages, 16 bytes each: bytes sent | 617 MiB | 5 MiB | 5 MiB |

## Hot pages
A page that faults again within 64 cuts stays writable, and is compared with its twin. Under a scaled-down steady
workload, turning this off raised the runners' CPU, relative to the daemons', from 0.43-0.53 to 0.54-0.59. Three
settings for how long a page stays could not be told apart.

For a guest computing on 1,000 pages, the twins were a large part of each cut and saved nothing. Keeping them up only at
every eighth cut, while there is no output, took the time outside the guest from 6.0-7.2% to 3.7-4.6% (perf samples;
wall times were too noisy to show it).

## Wrong guesses
- The hot set was first capped at 16 times the epoch's size, to protect slow links. But 4 MiB epochs shrink the window,
  which would shrink the cap below 1,000 pages, and then every write faults. The cap is now fixed.
- A comparison was taken to cost a twentieth of a fault. After a guest has slept, both pages are out of the cache and
  `memcmp` is the runner's largest cost, at 14%.
- Hiding AVX-512 and RTM through `GLIBC_TUNABLES` made glibc 2.36 fall back to SSE2, since it avoids `vzeroupper` on
  processors with RTM. A profile showed it. Its parser also reads past the end of the variable.

## Hot pages that never stayed open

A hot page was closed after 8 cuts and 25 ms without a change. We assumed that a loop comes round sooner. With 32-page
epochs, a loop over 1,000 pages takes 31 cuts while it faults, and over 25 ms if the guest is short of CPU or its
epochs are taken slowly. Each page was then closed just before its next write, for good. A pacing test that failed
by 0.5% under ThreadSanitizer led to it; raising that test's bound would have hidden it.

Now an epoch in which 16 hot pages fault again gives every hot page 64 cuts. A longer allowance for all epochs
would have added comparisons to every small checkpoint, and was not tried.

| 10,000 rounds over 1,000 pages | Before | After |
|---|---|---|
| Four runners and their readers on one core | 52,567 to 67,975 epochs, 87 to 112 s | 72 to 83 epochs, 0.52 to 0.56 s |
| Cores to spare | 117 to 140 epochs (four runs), 0.14 to 0.16 s | 139 epochs (one run), 0.14 s |

## A reader that changed what it read

One run of the independent check, after thousands of faults without a finding, had three wrong replies just after a failover.
Every checksum in them was 0xffffffff, which is what the guest's CRC gives with a table of zeros. Then the runner ended with
"cannot load pages", and the next one was right again.

The first suspects were the copy and the rolled-back replica, but a page from an image is checked against its sum, so these zeros
had never been loaded. The table shares a page with the counter that the check reads through `/proc/PID/mem`. Between `mmap` and
`UFFDIO_REGISTER` such a read maps the zero page. The guest then reads and writes it with no fault, until the runner loads a
neighbour and `UFFDIO_COPY` finds the place taken. A burst opens the same gap, when it moves a range from one userfaultfd to the
other. With a thread that reads nonstop, both fail within 50 ms.

| Option | |
|---|---|
| Have the check read later | A debugger or a memory scanner would still make a guest send wrong instructions |
| `PROT_NONE` until the range is registered | `/proc/PID/mem` reads with `FOLL_FORCE`, which ignores that |
| Make the runner undumpable | Does not stop root |
| After each registration, drop every page not yet loaded | Chosen. It replaced the separate freeing of page tables |

One run of `vm_bench` each, before and after: a 2 GiB VM's start took 1.06 and 1.07 ms, and a burst over pages not yet loaded
1.62 and 1.68 s. A 64 GiB VM's start took 1.2 and 1.6 ms.
