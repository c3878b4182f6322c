# The runner and the protocol, timed alone

These figures were taken before 0.5.0 was finished, and not again since.

## The runner

`build/test/vm_bench [userfaultfd|mprotect]` measures the runner alone, with no replicas, for a 2 GiB VM. These are two alternating
runs on [the 32-core machine](../../docs/performance.md#method).

| | userfaultfd | mprotect |
|---|---|---|
| A request until its epoch, beside 2,000 dirtied pages a second: median; p99 | 0.07 ms; 0.17 ms | 0.08 ms; 0.17 ms |
| Start until the first reply: median; p99 | 1.7 to 2.1 ms; 2.4 ms | 1.5 to 1.7 ms; 2.5 ms |
| A scattered burst of 614 MiB of random bytes | 0.72 s | 1.9 to 2.0 s |
| p99 of requests during it | 8.9 ms | 5.2 ms |
| The same over pages never written | 1.2 to 1.3 s | 2.5 s |
| The same just after a resume, with no page loaded | 3.2 s (one run, on a busy machine) | Not measured |
| The same pages with 16 bytes changed in each, which sends 5 MiB | 0.9 to 1.0 s | 1.9 to 2.0 s |
| Computing on 1,000 hot pages, which natively takes 1.47 s at best | 1.43 to 1.50 s | 1.53 to 1.59 s |
| Idle: wake-ups; memory beyond the guest's data | None; 2.9 MiB | None; 3.0 MiB |

A fully used 2 GiB also takes 4 MiB of page tables, as it would in any process.

### SQLite

`build/test/ledger_bench keel VM` sends payments to a [ledger guest](../../examples/guests/ledger/main.cc), here in a `keel dev up` cluster.
`ledger_bench native FILE` runs the same code with `synchronous=FULL` and no replica or bank. A payment is two transactions in
both, and neither batches them. Three alternating runs on the same machine and disk:

| Payments a second | 1 in flight | 32 in flight |
|---|---|---|
| Native | 4,823; 5,427; 5,053 | 4,328; 4,816; 4,272 |
| Keel | 802; 828; 702 | 12,492; 11,553; 12,577 |

Native SQLite has one writer, so more requests in flight gain it nothing, and Keel is 2.4 to 2.9 times as fast. With one in flight
Keel is six or seven times slower: a payment waits for two commits and the bank.

### Beside guests that spin

`PYTHONPATH=lab:python /usr/bin/python3 -m harness.spinners` times a quiet VM beside 64
spinning guests on four processors. In three runs on a busy 32-core machine, its median reply took 3.7, 4.5 and 7.8 ms, against 3.7 to 4.0 ms alone.

## A simulated fleet
`keel-sim fleet` has the controller place 20 VMs for each host on 10 racks. It then cuts one rack's power,
and stops the lease store for 0.25 s as if its leader were there. Links take 0.5 to 0.7 ms and disk work up
to 1 ms; computing takes no time, so the outage is the protocol's alone.

| | 200 hosts, 4,000 VMs |
|---|---|
| Heartbeats a second from a host: median, most | 80, 80 |
| Peers of a host: median, most | 9, 22 |
| Messages and beats a second from a host: most when steady, most during the loss | 630, 3,126 |
| Lease store calls a second from a host, likewise. Calls made together share a request | 3.0, 31 |
| VMs that failed over; claims that they took | 400; 400 |
| Outage: median, worst | 309 ms, 346 ms |
| VMs without a member or a stand-in on three live racks, 3 s later | 0 |

In a larger fleet only the largest count of peers grows: a host that relays the controller's survey also reaches about the square
root of the fleet. Nothing watches the lease store.

## Many seeds
`--first 8 --step 8` runs only the seeds that leave a host sick. Under loss these fail by chance, though very seldom. Of seeds 9,000,001 to 9,200,000, at commit d0ddee8, one did: 9,119,688 took over 3 s at a loss of 43%. The rest passed, in about 4 core-hours. [The entry on lives](../decisions/foundations/lives.md) lists what earlier millions found.

