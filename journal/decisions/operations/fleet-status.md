# Status of 200 hosts in under a second

`keel status` and `keel vm list` ask one host, which lists the lease store and surveys every host. The time limit must hold
while a rack is dead, so a host that is silent for 550 ms is reported as down.

## The wrong guess

The expected cost was JSON for 4,000 VMs. The first run on 200 daemons did answer in 0.5 s, and said that 191 of the 200
healthy hosts were down. A host has connections only to the few peers that it shares VMs with, so a survey began with
400 TLS handshakes, one each way, and timed out. The controller's view, and so `drain` and `ok-to-stop`, had the same fault.

## Options

1. **Ask every host directly, with cheaper handshakes.** A better default curve took a handshake from 5.7 ms to 1.3 ms.
2. **Ask the controller,** whose connections are open. It fails when it is most needed: a new controller starts cold.
3. **Wait as long as answers keep coming.** Never wrong, but not within a second.
4. **Relays.** The asker picks one host in each group of √n, which asks the rest and passes their answers on. Hosts still
   missing after a third of the wait are asked directly, since their relay may be dead.

Options 1 and 4, both with the cheaper handshakes: `GET /v1/status` on a host that had not been asked before, 200 daemons
with no VMs, three alternating runs of six hosts each, on 32 cores with a load average near 50.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Direct | 277 to 339 ms | 250 to 371 ms | 203 to 227 ms |
| Relays | 30 to 39 ms | 25 to 35 ms | 35 to 50 ms |

## Choice

Relays. Asking directly is already as slow as the controller's own 300 ms wait, and grows with the fleet. Relays cost 25
lines, keep no state, and leave the asker with 28 connections in place of 400.

The command has the same problem in small: its first host may be frozen. It races `/healthz` on hosts 40 ms apart and sends the
real request only to the winner, so a slow survey is never repeated on a second host.

## The whole command

The JSON did matter in the end. With a dead host the survey takes its full 550 ms, and on a machine with a load average of 100,
`vm list` then took 0.9 to 1.6 s. Records are now decoded while the survey is out, the table asks only for the fields that it
shows, and `--json` passes the answer through unparsed.

200 daemons and 4,000 idle 16 MiB guests on 32 cores, load average 60; the command's wall time, three to five runs each:

| | All up | A rack dead and two hosts frozen |
|---|---|---|
| `keel status` | 0.10 to 0.12 s | 0.59 to 0.68 s |
| `keel vm list` | 0.14 to 0.15 s | 0.63 to 0.72 s (0.78 to 0.87 s with the command before, run alternately) |
| `keel vm list --json` | 0.19 to 0.24 s | 0.68 to 0.71 s |

One more wrong answer turned up. A host that could not reach a primary called its VMs paused, though they were running. It now
says `unknown` unless a replica has also given up on that primary.
