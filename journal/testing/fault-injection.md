# Injecting faults from outside, without root

The problem: the bench and the tests must crash, cut off and slow 200 real daemons on one machine. The daemons
may have no hooks, the user has no root, and the same cluster is used to measure sub-millisecond commits, so
the machinery must cost nothing while no fault is on.

## The network

| Option | Cost with no fault | Why, or why not |
|---|---|---|
| A TCP proxy on every link | Two more socket hops on every commit | Not built. It also acknowledges for a dead peer, which hides what TCP does in a partition |
| A network namespace and a veth pair for each host | A bridge hop on every packet | Not built. 200 namespaces to set up, and clients outside cannot reach them |
| One loopback device, an address for each server, and rules only during a fault | None | Chosen. Each daemon binds its outgoing connections to its own address |

The kernel had no netem, so delay needs a relay. The first plan was a TUN device, but `/dev/net/tun` was
readable only by root. A veth pair and a packet socket need nothing outside the namespace. An unprivileged
socket's buffer can be as small as three of loopback's 64 KiB packets, so the relay reads from a mapped ring.

Rates could have gone in the relay too. They are htb queues instead, placed before the packet leaves its
socket's account, so that a capped sender is held back as by its own network card. A queue in the relay would
fill and drop, and the bench would then have measured 200 ms retransmission timers, not the link.

Measured between two host addresses with a Python client, three rounds, on a busy 32-core machine:

| State | Round trip, median | One TCP stream |
|---|---|---|
| No fault, before and after the others | 4.4 to 6.6 µs | |
| Another host partitioned | 4.7 to 7.0 µs | |
| `--delay-ms 1` | 2.21 to 2.26 ms | 8.1 to 9.4 Gbit/s |
| `--mbit-s 1000` on the sender | | 1,000 to 1,002 Mbit/s |
| `--mbit-s 100` on the receiver | | 101 Mbit/s |

A silent crash is SIGSTOP, then the drop rule, then SIGKILL. The host stops at the first signal, whatever the
rule's installation takes, and the kernel's resets reach nobody. The whole command took 28 ms for a rack of 20
hosts and its etcd member.

## etcd does not cooperate

- It cannot bind its outgoing connections, so on loopback every member calls from 127.0.0.1. Dropping only what
  is addressed to a member does not isolate it, since it receives on connections that it made itself. Each
  member therefore gets its own `/etc/hosts`, and dials addresses that no other member uses.
- It calls no C library, so the preloaded slow disk misses it. A seccomp listener would tax every sync for the
  whole run. strace is attached only during the fault.
- Started together, new members each ask the others whether the cluster exists before any can answer, and wait a
  second for each. Starting them in turn took `keel dev up` from 2.4 s to 0.4 s.
- A member that lost its disk has forgotten its votes, so a wipe ends in removing it and adding a new one.

## Snapshots for rollback

The first version froze the daemon and ran `cp`. For a large VM that would outlast the lease and cause the very
failover that the run should count as needless. Now a first copy is made while the host runs, and the freeze
covers only a parallel comparison that rewrites what differs.

## Clones, reboots and an old lease store

The problem: thousands of random faults had lost nothing, and six aimed ones did. Chaos had been written to stay
inside the documented limits, and the local cluster could not express the rest. It had one daemon for each name, and
an etcd member that lost its disk could only rejoin the others, so wiping all of them hung.

| Question | Options | Chosen |
|---|---|---|
| What a clone is | A new host in the cluster's shape; a fault that owns a server | A fault. Healing it removes the daemon, so a run always ends with the hosts that it began with |
| Which side of a partition it starts on | Start it, and then cut it off; name a neighbour | A neighbour. In the moment before the cut the clone would find the original and be refused, which is another test |
| How to tell a refused daemon from a broken one | Any exit of a host that has a twin; an exit code | The exit code, so that a real failure beside a clone still fails the run |
| How a test sees a lost reply | The bank's audit; a guest that counts | Both. The bank knows only of swaps, and its fence halts a VM that has gone back behind one, which hides the loss of plain replies. The counter gives a number twice |

With these, 24 of 30 aimed tests failed on the old protocol, 14 of them with a repeated count or with deleted replicas.
One thing was found in the tools themselves: a snapshot of a host that was down, with a restore pending, was empty.
