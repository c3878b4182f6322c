# Packets on the hosts, and tunnels

The problem: a guest's TCP connections must outlive every host, and a guest must reach nothing but what it was given, even if its program has overwritten its kernel.
The TCP itself is in the guest. This entry is about all that lies between the guest and its peer. Options without figures were weighed, and not built.

```
 peer -- TUN device --+                 any host                      the primary
                      +-- Edge: rules, rations, replay -- hosts' -- Device: table, names, -- guest
 peer -- Relay == TLS ==  Server                          transport   output commit
```

[src/protocol/network](../../../src/protocol/network) has the decisions, and [src/tunnel](../../../src/tunnel) the sockets.

## What the filter remembers

| Option | After a failover | Against it |
|---|---|---|
| Nothing: judge each packet by the rules | Works | With `--listen 80:from=0.0.0.0/0`, a guest can send anything but a SYN to anybody. A connection dies when its name gets another address. A restored guest's old connections pass |
| Track flags and timers in memory, as a firewall does | It must adopt whatever it sees, which is the first option again | It guesses when an idle connection is over |
| A table in the journal. An entry is made at the guest's SYN or SYN-ACK, and goes when the kernel says so | The table is in the same checkpoint as the guest | Two small records for each connection, and a note from the kernel |

The last was built. A kernel that lies can only fill its own table, of 16,384 entries. The table also settled four other things:

- **A copy cannot pay beside its original.** The table names its VM, so a device that finds another VM's table empties it. The guest's segments then get resets, and none leaves.
- **Resets after a crash** need no table from the runner. The device has seen the sequence numbers.
- **A refused dial fails at once,** since the device answers the guest with a reset.
- **The end of a program.** The kernel's note gives the bytes that were left. A connection for which no note came is listed as unknown.

The device's own resets wait for a commit too. Each says that the table lacks a connection, which a failover could undo.

An entry at the peer's SYN was the first plan. But the guest's ring may drop the SYN, and then no note would ever end the entry.
A SYN now leaves only an invitation in memory, so a flood at a closed port writes nothing.

The table is a tree, because a guest could choose ports that all have one hash. On the core thread, in three runs with packets of 1,500 bytes for random connections:

| Connections | A packet, either way | Loading at a takeover | Resetting all |
|---|---|---|---|
| 1 | 84 to 88 ns | | |
| 1,000 | 181 to 200 ns | 0.7 ms | 1.0 ms |
| 16,384 | 341 to 404 ns | 13 to 20 ms | 17 to 25 ms |

So one stream of 200 MB/s takes about 2% of the core. A batch that passes whole is never copied.

## Floods

Each VM has its own rations, at each edge and again at its device: 2,000 SYNs and 400,000 packets a second. One peer gets half of the SYNs.
What no rule allows ends at the edge, off the core. Packets kept for replay, and the queue to the TUN device, are shared out equally too.

That bounds the cost to other VMs, and does not make it nothing. At its full ration, a VM with a full table takes 16% of the core in each direction.
Every VM's packets also share the TUN device's one queue in Linux, so a flood that is faster than the reader costs all of them packets.

## Names

| Option | Against it |
|---|---|
| Write `/etc/hosts` in the guest | It needs a look-up of every name on a timer, and a checkpoint for each change |
| Give each name a fixed address, and translate | Every packet is rewritten on the core, and the program sees a false address |
| Answer the guest's DNS queries in the device | Built. The messages travel as notes among the packets, so the filter needs no UDP |

An address goes into the journal before the guest is told it. It stays allowed until 64 newer ones have followed, and a connection to it stays for good.
A lapse by time was the first plan, but many programs resolve a name only once. If the name servers fail, or take over a second, the guest gets the last answer.

Whether a name goes by a tunnel is declared: with `:via=tunnel`, or by the VM's having no address. The other option was to use a tunnel whenever one is open.
Then a tunnel's death would silently send payments another way.

## Addresses in tunnels

The addresses come from 240.0.0.0/4, so they hide no real one. A tunnel's source is a hash of its session, and a name's stand-in is a hash of the name.

| Option | Against it |
|---|---|
| Number the names by their place in the rules | After an edit, an address that the guest remembers leads to another bank |
| The primary hands them out, and commits that | A round trip and a commit at each dial, and a table that needs sweeping |
| A hash | Two may collide. The parser refuses such names, and the table tells tunnels apart by holder and session |

One case is left: a new name has the stand-in and the port of one that was removed, and the guest still remembers it. The chance is one in 16 million for each such pair.

## The tunnel

| Question | Choice | Why |
|---|---|---|
| Beside HTTP/2 | An HTTP/1.1 upgrade, and then frames that need only a stream of bytes | They would fit an extended `CONNECT` unchanged. Even then a tunnel should keep its own connection, or its bulk would hold up the API |
| A dead host | Heartbeats, and a new dial after 0.3 s and two round trips of silence | TCP cannot see a frozen process |
| Which host | Handshakes race, 100 ms apart, and only the winner is greeted | The primary follows the latest greeting, so two at once could leave it with the loser |
| When to give up | When most hosts have refused | One host may have stale rules, and giving up resets every connection |
| A reverse dial | The guest's SYN waits for the local dial | A bank that is down then refuses, and the program knows that nothing was sent |
| An abort | Each local socket is set to reset from the start, until both directions have ended in order | Otherwise a killed command would end its sockets cleanly, and a cut stream would look whole |
| A lost tunnel | Both stacks are told to send again, and the relay's timers stand still meanwhile | No back-off is left over, and no outage uses up its tries |

Two wrong guesses were found by reading, and now have tests:

- The patience was a fixed 0.4 s. A host that was further away than that could never have been kept.
- A primary announced itself without a lease. One that was cut off would have kept its own host's tunnels from its heir.

## Figures

From three runs of `build/test/tunnel_bench`, on two cores of a machine that was busy with builds, so they are only a guide. The edge, the device, TLS and both stacks are real.
The hosts and the guest share a thread, a commit is a wait of 0.2 ms, and no checkpoint carries the guest's buffers. So a real VM will be slower.

| | Tunnel, MTU 1,500 | Tunnel, MTU 65,535 | TUN, MTU 1,500 |
|---|---|---|---|
| One connection, in (MB/s) | 602 to 617 | 845 to 869 | 489 to 608 |
| One connection, out | 589 to 621 | 870 to 883 | 369 to 411 |
| 1,000 connections: echoes of 64 bytes a second | 91,000 to 141,000 | 80,000 to 119,000 | 156,000 to 182,000 |
| The same with 64 KiB, in MB/s each way | 122 to 155 | 181 to 194 | 94 to 106 |

| Fault | The median stall | The worst of 42, or of 63 for the last |
|---|---|---|
| The tunnel's host is killed | 3 to 7 ms | 29 ms |
| It is frozen | 0.37 s | 0.41 s |
| It is cut off from the primary | 0.88 to 0.94 s | 1.0 s |
| A failover of 250 ms | 251 to 254 ms | 258 ms |

A thousand connections that each send 64 KiB at the same instant overfill the queues: the guest had 39 to 471 timeouts in a run. The profile is flat.
That suggested that the TUN device needs no offloads for 200 MB/s, but [with a real VM it did](speed-of-connections.md).

Eleven deliberate faults, from an early release to a missing reset, each failed a test. The fuzzers ran for 210,000 and 160,000 inputs, and found nothing. Nor did a later minute each, of 464,000 inputs for the stack, 128,000 for the device and 279,000 for the tunnel.
The tests' failovers lose packets but never set the guest back, which only the stack's own tests do.

## Rules and addresses

| Question | Choice | The other option, and why not |
|---|---|---|
| Where the rules are | In the VM's record. Replicas store them with the record's revision, so a rebuild takes the latest | In the journal, which exports would have carried for free. But a VM with no primary could then not lose a rule |
| When an address is free | The plan is compared with the records at each use | A step in each deletion, replacement and rebuild, any of which can be broken off |
| Taking an address from a VM | Never, until it is deleted | The plan and the record change apart, so a removal that raced with a repeat of the giving could leave two VMs with one address |
| A new VM's address | The VM is created stopped, and one change gives the address and starts it | An address before the record could not be told from that of a deleted VM. A running VM would dial before it had one |
| `auto` after a rebuild | Refused until the operator says where to go on | A new prefix was the first plan, but living VMs must stay inside theirs |
| Which addresses are a host's | Each host records those of all its interfaces, and looks at its own again every 10 s. None is ever dropped | Only the configured ones. A rule for a prefix would then have reached sshd at a host's second address |

A floating address that came to another host after that started is known only to that host, so a primary elsewhere would let a rule reach it.

## A copy from before its original had rules

An independent test exported a VM, gave it a rule, let it pay, deleted it and imported the export. Nothing in the copy spoke of TCP, so it was not held, and paid again once it had the rule.

| Option | Against it |
|---|---|
| Hold every copy, as a cluster with HTTP outlets does | Any cluster can have rules, so every restore would need an operator |
| Hold copies in a cluster that has ever had a rule | The copy may go to a new cluster |
| Mark the copy, and stop it when it gets a rule | A service that was restored long ago would stop |
| Mark the copy, and ignore its rules until its calls are accepted | Built. It runs on meanwhile, and its status says why it has no connections |

Such a VM announced nothing, so a tunnel was told that its primary could not be heard. It now announces that it has no rules, and the edge names the command.
That refusal is one that the tunnel tries again after, or it could race with the acceptance.

## A tunnel's source

Redis without a password serves only 127.0.0.1, so the simplest command, with no option for Redis, was refused through a tunnel.

| Option | Against it |
|---|---|
| A password in the manual | Every newcomer meets the refusal first, and PostgreSQL's defaults would do the same |
| Every tunnel comes from loopback | Programs trust loopback, and a client's certificate would gain that trust |
| Only an operator's does | Built. An operator can replace the program anyway, and `ssh -L` does the same. The filter checks the source, so a client cannot claim it |

## The third lane

The receiver of the other two lanes stops reading when the core is 32 MiB behind. Packets that counted towards that would have held up heartbeats, so they have
counts of their own, and are dropped. Those that leave the cluster go from the wire to the edge's loop, and never meet that host's core.
A packet from an edge does not count as hearing from its host: the edge's thread can outlive a hung core.

The lane has no heartbeats. A connection to a host that has rebooted would lose the first message after a failover, which is the replay, so it has keep-alives each second.
That is from reading: a local cluster's kernel outlives its hosts and ends such connections, so moves to a rebooted host took 0.03 s even without.

## Stalls in the product

From `python3 -m harness.stalls`: one connection that sends `INCR` to Redis in a VM, with four hosts on 12 cores of a shared machine, and data in RAM.

| Fault | By a tunnel: median, worst (s) | By a TUN device |
|---|---|---|
| A move, in three runs of 18 to 20 | 0.022 to 0.032, 0.043 | The same |
| The primary's host is killed, 9 times | 0.20, 0.37 | 0.19, 0.20 |
| Its rack is, with a member of etcd, in two runs of 10 while the machine's load was about 100 | 0.67 and 0.97, 1.04 | 0.61 and 0.97, 1.03 |
| The same in a run of 8 at a load of 150. The VM itself resumed after 0.99, 1.04 | 1.03, 1.10 | 1.01, 1.11 |
| The same with only a tunnel, in two other runs of 7 and 8 | 0.21 and 0.22, 0.40 | |

The replay and the tunnel's `resume` leave nothing of TCP's back-off: a stall is the failover's own time. When the tunnel's host is the one that dies in silence, its 0.3 s of patience counts instead.
Load lengthens leases, up to 1 s, and so does a gap in renewals: a variant that rebooted a backup 6 s before each kill had stalls of 1 s too.
In the run at a load of 150, moves took 0.11 s and up to 0.20 s, and requests waited 0.07 s with no fault at all.

The tunnel's route goes by the record that the host already has. A read of the lease store would wait for an election whenever its leader had died with the tunnel's host.

A relay used to drop what it had acknowledged when the guest then reset the connection. A program that exited with `SO_LINGER` at 0 so lost 395,060 of 400,000 bytes, and its end counted as clean.
The relay now waits until the local peer's kernel has them.

A killed `keel connect` can lose megabytes that its local socket had acknowledged. The local peer sees a reset, and the manual says that the promise ends at that process.

## Details that the manual leaves out
A tunnel passes a reset on only after the bytes that came before it, unless its local peer reads nothing for two minutes. A VM that had no rules when it was restored, imported or recovered may run, but any rules that it gets later wait for `keel vm accept --calls`.
