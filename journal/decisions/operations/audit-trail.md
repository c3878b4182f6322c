# Where the audit trail is kept

## The problem
Nobody could say who had stopped or deleted a VM. Events name no certificate, are not synced, and rotate away.

## Options
Only the last was built.

| Design | Why not |
|---|---|
| In etcd | A rollout over 4,000 VMs adds 1.6 MB, and a full etcd stops failovers. A restore loses the end. A rebuild or an export could not be recorded while it is down, which is when they matter |
| In each VM's state image | It goes with the VM, and deleting is the action that an auditor asks about first |
| In a VM of Keel's own | It would need a quorum in order to record the repair of a quorum |
| Each host's own file | It is lost with the host |
| All of it on every host | Reading is one request, but a fleet stores it 200 times |
| **Each host's own file, with copies on three racks** | Chosen |

A file has one writer and only grows, so a copy is described by its length. "Here are the bytes from this offset; how many have you now?" serves for the first write,
for a retry and for repair. Keepers are chosen by rendezvous hashing, and whoever has a copy offers it to them every 15 s, so a file outlives every
host that first held it. The cost is that a reader asks every host for its list.

## Before or after
A line that is written after the action is lost if the host dies in between, and that action is the one which most needs explaining. So the request is written first, and the
result is a second line that nobody waits for.

Requiring two racks always would lock the operator out of a forced recovery. Requiring none would let a full disk switch the trail off. The rule is two if they
answer within a second, otherwise one, and never none.

## What is left out
Guests' requests, even from an operator's certificate: a sync for each would double an instruction's wait, and `keel trace` covers them. Refused roles, since any client could
then fill the disks. Arguments and values, because the trail is kept for good and a deleted VM's data must not be.

The header that marks a forwarded request was first believed from anybody. That had been harmless, and would now have kept an operator out of the trail.

## Details that the manual leaves out

A host waits until two racks, or two of three or more sites, have synced the line. After a second it settles for one, so that you can repair a broken cluster.

A request that follows a console with a cursor is not recorded within ten minutes of that certificate's last recorded, successful reading of the same VM.
