# Packets on the hosts, and tunnels

The problem: a guest's TCP connections must outlive every host, and a guest must reach nothing but what it was given, even if its program has overwritten its kernel.
The TCP itself is in the guest. This entry is about all that lies between the guest and its peer. The parts are built and tested, and nothing uses them yet:
[the last section](#what-remains-to-be-wired) lists the hooks. Options without figures were weighed, and not built.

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
The TUN device needs no offloads for 200 MB/s, so it has none.

Eleven deliberate faults, from an early release to a missing reset, each failed a test. The fuzzers ran for 210,000 and 160,000 inputs, and found nothing.
The tests' failovers lose packets but never set the guest back, which only the stack's own tests do.

## What remains to be wired

[test_cluster.cc](../../../src/tunnel/test_cluster.cc) wires the device, the edge, the server and the TUN device together, and is the pattern.
`keel_network` has to become part of `keel_protocol`, since each will then need the other. All of this waits for the cluster's level, because an older holder would pass no packets.

### The runner and the kernel

| Where | Hook |
|---|---|
| `ports/machine.h` | `Epoch::packets` and `Machine::deliver_packets`, each one [batch](../../../src/protocol/network/batch.h) |
| `vm/channel.h`, `ring.h`, `runner_link`, `epoch_reader`, `runner/{inputs,kernel_host}` | A ring of records for the guest, which drops when it is full, an `InputKind`, and two kernel calls. Records count as output. Cut an epoch at about 4,096 of them, since the core reads each |
| The kernel | The three [notes](../../../src/protocol/network/guest_notes.h), as in [test_guest.cc](../../../src/tunnel/test_guest.cc). Datagrams to port 53 become `Lookup`. After the program's end it drains, and sends `Ended` for every connection, those in `TIME_WAIT` too |

### The primary

| Where | Hook |
|---|---|
| The constructor, and `end_import` | Make the `Device` once the journal is whole, and before anything is cut. After a forced recovery, call `end_connections` |
| `Hooks` | `is_up` is a peer that is not silent. `look_up` needs a new port, over `NameLookup` |
| `tick` | `tick`. Call `set_filter` only when the rules, the program's port or the cluster's addresses have changed, since it visits every connection |
| `start_machine`, and each `machine_.reset()` | `guest_started` and `guest_stopped`. A drill gets an empty `Filter`. A rehearsal gets no device, so a program with `--connect` must skip it |
| `record_epoch` | `take`. If that gives true, `note_payment` |
| `take_epoch` | `release`, after the epoch's own `cut` and not inside `cut`. `haste_of` gives `majority` for an epoch with packets |
| `Pacer` | Hold the guest while `held_bytes` is over half its limit. Beyond the limit, packets are dropped |
| `record_exit`, and wherever a program is replaced without one | `end_connections` |
| `end_facts`, `pending_outputs` | `has_paid` includes `traffic().has_exchanged_data`. `has_unread` includes `traffic().unfinished`, and any open connection of a program that would be killed |
| `Debts::collect`, `change_program`, `acknowledge` | An unclean end lists `unfinished`. Then `clear_traffic`. An acknowledgement may clear it only while no program runs, since the bit has no serial |
| `call_hold::is_needed`, and the constructor's hold | A VM with any rule needs the hold after a restore, an import or a forced recovery |
| `describe` | `trouble` and `open_connections` |

### The record and the addresses

| Where | Hook |
|---|---|
| `Goal`, in `records/record.cc` | The rules, by `encode_rules` and `decode_rules`. Replicas and backups must keep them as they keep `originals`, for a rebuild and a restore |
| `control/commands.cc` | One key for the `AddressPlan`. `give` comes before the record is swapped, and `take_back` once the VM is deleted or replaced. A copy's rules begin with no address |
| `control/rebuild` | Give each VM its address again. Those of deleted VMs are lost with the store, so `auto` must wait for a prefix that has never been used |
| `host/address_book` | `ClusterAddresses`: every address of each host and of each member of etcd |

### The peer transport and the daemon

| Where | Hook |
|---|---|
| `wire/messages.h`, `wire_schema.h`, the golden files | The four [messages](../../../src/protocol/network/messages.h), from number 700. `Rules` and `Target` travel as their text. `connections.cc` has the fields of `TunnelId`, which must move |
| `wire.h`, `peer_link`, `greeter`, `peer_network` | A third `Lane`, with one flow for each VM, which drops when it is full. An `Attachment` must keep its order with its tunnel's packets |
| `host/daemon.cc` | A thread with the `Edge`, the `tunnel::Server` and the `TunDevice`. `Announcement` and `Outbound` go there, and the other two to the VM's primary. Announcements go to every host, this one too. Tick the edge every 100 ms |
| `config/host_config`, `packaging/keel@.service` | The device's name. `PrivateDevices` hides `/dev/net/tun`. A dialled connection begins at the primary, so every host needs the device |

### The API and the command

| Where | Hook |
|---|---|
| `net/http.h`, `http_session` | A response that takes over the connection. The session then needs its `TlsStream` by pointer |
| `host/api` | `GET /v1/vms/{vm}/tunnel`, for `Access::clients`. It reads the record, refuses a VM that has no rules, since no edge hears of that, and gives the stream to `Server::take` |
| The routes that create and set a VM, and the apply file | `parse_rules`, and then `check_rules` |
| `src/cli` | `keel connect` makes a `Relay` from the profile's hosts, after `reserve_descriptors`, and calls `stop` at a signal. Its forwards should default to 127.0.0.1, since whoever reaches them acts with the user's certificate |
