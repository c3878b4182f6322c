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
