# The check of calls and the gateway

A model that wrote none of Keel's code made this check, with its own guests, clients, HTTPS receiver and judge. Keel's harness only ran the clusters.
It found no loss, double payment or wrong answer.

## The promises

| Promise | What the record must show |
|---|---|
| No output leaves before its commit | Each payment carries a random number from the guest, which is in the guest's final book |
| A swap is made once, and an old primary is fenced | The bank applied it once, saw no resend, and applied nothing from an older generation |
| A call with keys is applied once | Resends have its key and body, and the guest has the receiver's receipt |
| A call without keys is sent at most once | At most one arrival. The calls that got 504 are exactly those listed in doubt |
| Planned moves leave no call in doubt | None after moves, drains, SIGTERM, and reboots that `ok-to-stop` allowed |
| A gateway's key, or an inbox's name and number, runs once | Repeats through any host, at once or much later, get the one reply in the book. A key with another body gets 422 |
| Disk, memory and forked processes fail over together, on one host | Files and private pages agree with the guest's stamps, and its counter has no gap or double |

## The runs

Each had 40 clients and four VMs, of which one wrote memory and disk heavily and one forked for each request. Hosts were killed, wiped, frozen, cut off,
drained and rebooted, also during moves. All hosts were rebooted at once. Whole sites were killed, frozen and cut off. The bank and the lease store were frozen, and one run had slow and stalled disks.

| Commit | Runs | Payments | Failovers | Handovers | In doubt, all listed |
|---|---|---|---|---|---|
| b7f56bdf | 8 | 202,986 | 142 | 166 | 336 |
| de8e9484 | 4 | 142,088 | 137 | 83 | 302 |
| d44114bd | 4 | 132,229 | 106 | 60 | 298 |
| 10666e9d | 2 | 101,846 | 33 | 8 | 244 |

Except in runs of planned moves, the receiver broke 0.4% of its answers, which caused many of the doubts. The judge caught each of 16 forged records.

## Finds

- Gateways' responses, with keys too, push an inbox client's replies out of the VM's memory of replies. One got 410 after about 2,400 replies of its own, where its share is 8,192.
  Nothing ran again. The manual now says that gateways share that memory.
- The first judge failed four runs for those 410s, because it lacked the documented limit of 16 MiB for a whole VM. It now allows a 410 after an estimated 15.5 MiB of later replies,
  and the same records pass. Another model read that correction against the manual, and agreed.
- Python that forks for each request served 1 to 20 requests a second to four clients. The same service in C served 20 to 70.

## Not covered

The 3 s for a failover, since the machine was overloaded: the Go VMs were silent for up to 3.2 s, or 4.9 s in runs that froze the lease store, and the Python one for up to 17 s.
Also replicas' fencing other than by its effects, resolving calls, keys' expiry and a full room, retired names, restarts of programs, forced recovery, old disks,
declaring a site lost, upgrades, and real disks: the stores were in RAM.
