# Placement goes through the controller, onto a ring

## Who decides

4,000 VMs are created at once, through any host, in under two minutes. No two creates may be given the same room,
and primaries should come out even. The VMs' records are the only truth about load, and at 4,000 VMs a listing is
1.6 MB and takes 24 ms to decode, on the thread that commits checkpoints. Only the last option was built; the
others were costed from these figures.

| Option | Cost, or flaw |
|---|---|
| List the records for each create | About 3 GB from the store and 48 s of stalled protocol threads, and concurrent creates still race |
| Each host caches a listing for a second | 200 listings a second during the burst, and every host picks the same emptiest host |
| One key with a table of load, swapped for each create | Exact, but each attempt sends about 20 KB through Raft, most attempts lose, and the table must be reconciled with failovers |
| A usage key for each host | Three swaps a create, which must be undone if one fails, and the same reconciling |
| Ask the controller | It already has the records and knows which hosts are up. 15 µs a placement at 200 hosts, 72 µs at 1,000 |

The price is that a create waits while there is no controller, and that room promised just before a controller dies
is forgotten. Neither touches a running VM.

The controller's view can be seconds old, and an operator expects a cordon to hold for the very next create. So
each batch of placements first lists the hosts alone, and waits for a new round if any changed. A refusal also
waits for a new round: a stale view must not call the cluster full.

## Which hosts

Heartbeats and connections go by pairs of hosts, so a host's peers must not grow with the fleet.

| 20 primaries a host, 10 racks | Most peers, 200 hosts | 1,000 hosts | Replicas a host, 200 hosts |
|---|---|---|---|
| Random backups | 108 | 156 | 43 to 77 |
| Ring, within 4 places | 8 | 8 | 59 to 61 |

Fixed cells of one host from each rack were the first idea. They were dropped on paper: adding a host shifts every
cell's boundary, and with three racks a cell has no spare host for a repair. On the ring a new host disturbs only
its neighbours, and the repair of a whole rack stays within the same eight peers (`planner_test.cc`).

## Memory for a lost rack

Sharing a VM's reserve between its two backups would let three racks fill to 67% rather than 50%. But the freshest
backup wins a failover, and that can be the same host for every VM, so both keep the whole amount.

## Rebalancing

A rebalancer that evens out whatever it finds undoes operators' moves and keeps a cluster in motion. Here only a
host that has joined or returned draws work, and only until it has its share. Operators' moves are recorded, so
that even then they stand.

## The controller's own cost

A round over 4,000 VMs takes 4.5 ms to plan, and 26 ms over 20,000, so the pause between rounds grows with the
fleet. Records are decoded only when their revision changes, 512 in a tick.

## On real daemons

1,000 creates, 32 at a time through all of 200 daemons on one busy machine, took 5.6 s. Every host ended with 5
primaries, 14 to 16 replicas and 8 peers, and the controller changed no goal afterwards.

With 8 hosts and 40 VMs, a host that came back after its 15 replicas had been rebuilt elsewhere was at 5 primaries
and 14 replicas again 75 s later, 60 of them the wait for calm. That took 14 copies and 8 hand-overs.

A wrong guess: moves and drains first read the whole fleet, as the controller does, because that was the least code.
On 200 hosts a host with no connections to the others could not make them within a survey's 0.3 s, and took live
hosts for silent. A command now surveys only the hosts that share a VM with its subject.

## Details that the manual leaves out

Either backup may win a failover, so both keep the memory free. With 30 equal hosts, VMs can fill 50% of the memory on 3 racks, 65% on 5 and 78% on 10.
A create that does not fit is refused, with the reason. One that names its `--hosts` is not checked, and creates that are under way when the controller
changes can overfill a host.

What a VM keeps of its calls and replies counts against its hosts' capacity. That can grow by several GiB. If it takes a host beyond its capacity, backups move from there to neighbours in its site that have room.
