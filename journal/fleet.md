# What 200 separate machines showed

The figures of each run are in docs/fleet.md. Failover itself needed no change: a rehearsal on 20 hosts gave a worst
outage of 1.05 s, and the first run on 200 gave 1.11 s. etcd elects a new leader inside the second that detection takes,
so losing the leader cost a claim nothing that showed. What broke was around it.

## Repair slowed down with the cluster's age

Three runs on one cluster took 45, 65 and 75 s to protect every VM again. The first guess was that the controller had
been waiting on the dead etcd member, but a call there has a deadline of 2 s. The timeline showed rounds of exactly 128
copies, further apart in each run. The controller's pause is 250 µs for each VM record, and each run had left 4,000
tombstones.

| | Records | Repair began after | It took |
|---|---|---|---|
| Run 1 | 4,000 | 32 s | 13 s |
| Run 2 | 8,000 | 41 s | 24 s |
| Run 3 | 12,000 | 49 s | 27 s |
| Run 4: only live VMs count, and 512 copies at once | 16,000 | 36 s, with a new controller to elect | 9 s |

The two changes were made together and measured once, so their shares are unknown. The limit of 128 was what bound the
rate; now the two copies for each host do. During that repair the worst tenth of a second had an untouched p99 of
47 ms, against 44 ms with 128. Tombstones are still never removed, and the controller lists them in every round.

## The bank's one thread

At 10,000 swaps a second the thread that both decides and serves connections was about 80% busy. Its connections now
go to three other threads, which leaves it at about 28%, and raises the whole process from 0.9 to 1.3 cores.

It was expected to cure the untouched VMs' p99 during a failover, and did not: 52 to 63 ms before, 250 and 78 ms after.
The p99 at the peak did not move either: 8 to 11 ms before, 11 and 13 ms after. It stays for the headroom only. In run 4
the slowness began before any takeover, when the bench starts probing 1,200 VMs, and the generator's own p99 lag was
11 ms against under 1 ms in other runs. So the bench's machine is a suspect, which a second generator would settle.

## The bench raised false alarms

- **Outages of 30 s in warm-up** (runs 2 to 4). Its watcher began by parsing every host's whole event log, on the thread
  that pings. Pings timed out, which counted as a fault, and an idle VM's next instruction then ended an "outage".
  A longer timeout for only the first ping did not help (run 4). Starting at the logs' ends did (run 5 passed), though
  59 hosts still showed a short silence. Pings of the first 2 s now wait longer, which has not been tried on 200 hosts.
- **Twelve violations of check 4** (run 4). A power cut shortened a host's log to before the bench's cursor, so the host
  served it from the start, and generation 1 seemed to follow generation 2. The lines were exact repeats.
  The watcher now drops lines by `boot` and `seq`. Run 5 repeated that fault and passed. The check is unchanged.

## Cutting a rack at one instant

Each machine of the rack waited for an agreed time and loaded one nftables rule, all within 0.1 s. The power cut came
afterwards, under cover of that rule, so that no peer saw a reset.

## The same fleet on one machine

All runs are single ones, on a quiet 32-core virtual machine. [quiet-vms.md](quiet-vms.md) has what was cut beforehand.

**The first runs collapsed,** on tmpfs as well as on the disk: a median latency of 31 s, with only 17.5 cores in use. The
generator's four threads ran 8% of the time and waited for a core 88% of it, and the bank's likewise. Each server was the
leader of a session, so Linux's autogroup gave the bench and the bank the same share as one of 200 hosts. The hypervisor
also kept the virtual cores waiting more in those runs, so the shares of the two causes are not known.

Shortened runs on tmpfs, of 13 s with the crash at 7 s and 1% of data. Pinning gave each host two of 28 cores.

| | Cores | Untouched p99 before, during and after, ms | Worst outage, s |
|---|---|---|---|
| One session | 22.3 | 8, 375, 4 | 1.29 |
| A session each, pinned | 18.5 | 10, 266, 6 | 1.41 |
| One session, pinned | 19.6 | 11, 1,547, 511 | 2.40 |
| One session, and quiet epochs of 5 s | 17.9 | 6, 215, 4 | 1.43 |

The last is in use. Pinning saves CPU, but a failover's work then cannot spread. One session has a price: beside other
sessions that keep the cores busy, the whole cluster gets one share, and 90 hosts on 14 contended cores collapsed.

**The bench's abort** was a lack of descriptors. Every request in flight has a connection, and a collapse has no end of them.
Asking before each dial, with a quarter and then half kept free, failed both times on 200 hosts. The likely reason is that a dial
opens up to four sockets, and later. The check is now made for each socket, which has not been tried at that size. A lack of
descriptors is an error with a message.

## Why untouched VMs slow down in a failover

The slowness comes in three steps, which a profile of 50 hosts by fifths of a second explains.

| After the fault | What happens | Change |
|---|---|---|
| 0 to 0.3 s | 800 VMs that lost a backup are probed at one instant, and every host opens more connections to the bank | A host keeps 12 open |
| 0.25 to 1 s | Probes of the 400 silent VMs wait at their backups, each on a connection. They took all of the generator's connections to those hosts, so other VMs' requests queued for handshakes | Such requests have connections of their own, opened beforehand |
| 0.9 to 1.3 s | 400 guests start and take 4,400 waiting requests. The generator also cancelled and sent again those that were about to be answered | It waits 250 ms before that |

So much of it is the measuring: the probes are 4,000 requests a second, against a load of 2,000. Handshakes were about 40% of
the extra CPU in the first and last steps. The second step fits run 4 above, but none of this has been tried on separate machines.

With all three, the p99 of the first 3 s went only from 215 to 193 ms, in single runs of different sizes of data. So the hope that
handshakes were the whole cause was wrong: on one machine the takeovers and their backlog still need more cores than are free.
Not tried: spreading the repair's copies over more time, and telling commits in heartbeats, which would save a quarter of the messages.
