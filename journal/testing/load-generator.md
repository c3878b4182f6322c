# Measuring Keel without measuring the generator

## Connections

The inbox is HTTP/1.1, so each unanswered instruction holds a connection. The first generator kept a few spare
and dialled when it ran out. At 10,000 instructions a second against 25 ms checkpoints it collapsed: a handshake
on the sending thread made instructions late, late instructions needed more connections, and those needed more
handshakes. `perf` put 62% of its time in libcrypto.

| Six VMs, 10,200 a second, shared machine, one run each | Median | p99 | `send_lag_p99_ms` |
|---|---|---|---|
| Dial on demand, on the sending thread | 951 ms | 5,070 ms | 4,554 |
| Cheaper handshakes, on other threads ([tls-handshakes.md](../decisions/replication/tls-handshakes.md)) | 39 ms | 178 ms | 1.4 |

The collapse would have flattered any later version against the 25 ms one. So the report gives the generator's
own lateness, and `--programs` runs an old build's daemons under the present generator.

Each thread now opens, before the run, 30 ms' worth of each host's highest rate. One size for all pools was
rejected: the busiest VM would have set it, and idle connections count in `overhead_mib_per_vm`.

## Finding the new primary

| Option | Verdict |
|---|---|
| Switch when the hosts' event logs say so | The bench has them, but no real client does |
| Time out and resend everything to the next host | A stalled bank or a busy guest looks the same as a dead host, and would cause a storm of handshakes |
| After 250 ms of silence, send new requests and a copy of the oldest through the other members | Chosen. Those hosts hold them and pass them on as the VM resumes, and their handshakes happen during the outage |

The first attempt is left open when a copy overtakes it. If both are answered, the replies must be equal. If it
stays silent for 100 ms more, its connection is taken for dead and the requests behind it are sent again.

## Where placement comes from

The report must know which hosts each VM used at each moment. Listing the VMs every second would load the lease
store, count in `lease_requests` and hang on dead hosts. The bench follows the event logs instead, with one
parked request for each host. That also lets `keel check` work out outages again from other fault times.

Whether a VM had its quorums, and whether a failover was needless, is worked out from the injected faults alone.
Keel's own view of who was down would excuse exactly the mistakes that these figures are meant to show.

## False outages

Early chaos runs showed outages of 4 to 8 s for VMs that the event logs had back in 1 s. Wiping a disk blocked the
injector while it deleted files, so the probes started late. A copy for a rollback had no probes at all. An outage
is measured from the outside, so the probes must begin with the fault.
