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
