# A member's revoked key worked at the peer ports

What was left of `known-k12-revoked-keys-work-at-etcd-and-bank`, which the tester `access`, a model, found.

**How it showed.** After `cert revoke etcd:lease1`, that key was still answered at the other members' peer ports. And `keel status` said nothing of a member that had no gate.

**Cause.** The gate had only the client port.

**Fix.** It has the peer port too, and etcd listens to its peers on a second private socket. Only members' certificates pass there. `keel status` asks each member for its gate, and names one that has none.

**Cost.** One more local hop for each message between members, and a frozen gate now silences its member. etcd no longer compares a caller's address with its certificate. Each status makes one more connection to each member.

**What was left, in 0.4.0.** Members also *call* each other, and take messages from the answer. etcd makes those calls itself, to the `https` addresses in its own membership, and has no way to refuse the callee's key but a new authority.
So whoever runs etcd with the revoked key at that member's own address is still a member.

**Tests.** `test_a_members_revoked_key_is_refused_at_the_peer_ports` in tests/test_revocation.py, and `test_a_member_on_an_older_package_serves_and_is_named_until_it_has_its_gate` in tests/test_runbook.py.
`test_a_revoked_member_can_no_longer_write_from_its_own_machine` is expected to fail.

**An attempt at the rest: removing the member.** Tried by hand on three members. After the revocation a write through the member's own socket passed. After `etcdctl member remove` it failed, and that etcd ended.
So replacing the member at another address closes it, and the manual now says so. `cert revoke` does not do it, for two reasons. With `--keep` the member must stay, and its address is then still called.
And with `--cut-off` a lasting change of membership would follow from a command that a new certificate is meant to undo. It would not stop a thief who is quicker either, since a member may remove the others.

## The rest: etcd's own calls

| Option | Why not, or why |
|---|---|
| `--peer-crl-file` | It goes by serial number, is read only at a handshake, and only by the listener |
| `HTTPS_PROXY`, to the gate | etcd's TLS would run through it end to end, and hide the certificate. Go also never sends a loopback address to a proxy |
| Remove the revoked member | See above |
| Peer URLs of the form `unix://ADDRESS:PORT`, whose sockets the local gate serves | Chosen. The gate makes the TLS connection, and a revocation closes it like any other |

The socket is named by the address and not by the member, so that `rejoin` and `restore` differ from before only in the scheme. The gate cannot learn the addresses from etcd, which answers no
client before it has a quorum, so they are in a file. etcd's read timeout of 5 s applies only to TCP, so the gate has the kernel probe each call, which ends it 3 s after its member has lost power.

**The migration.** The first plan was to restart each member with the new gate, and then run `member update`. That is not enough, for two reasons. An update leaves the open streams to the old URL as they are.
And a member that restarts begins with the membership of its last snapshot, up to 10,000 entries old, and may call the old URL before it has replayed the update. So etcd must lose its key, which
also gives the census a fact to report: this process cannot call anybody else. A mark in the data folder says when it can do without. `gate-calls` makes it only after every gate has said that it serves the
sockets, and after two more writes, since etcd does not sync a commit index by itself. A member that joins later replays the old URLs with no key, and catches up over the others' calls to it.

It is a step of the runbook and not automatic, because a gate of 0.4.0 serves no sockets, so it ends the way back. Until then the new `run` and `rejoin` work with the old package, as renewing
certificates installs them too. That is why the gate gets its two new settings from the environment. `restore` does need the new package.

**Cost.** A second local hop for each message between members. It was not timed on an idle machine.

**What it cannot do.** A member that is down during the revocation learns of it only from a majority, which it could form with the revoked one. `cert revoke` therefore exits with 5 if another member is silent.
And whoever has a member's key before it is revoked can change the membership.

**Tests.** tests/test_gate.py has the revocation of a leader and of a follower, and the migration of running stores of 0.4.0 and 0.3.0 under load, with a crash of all members and a replacement after it.
`test_a_revoked_member_can_no_longer_write_from_its_own_machine` now passes. `test_a_member_on_an_older_package_serves_and_is_named_until_it_has_its_gate` is replaced by
`test_a_member_does_not_run_without_its_gate`, and by the migration from 0.3.0 for what `status` and `cert revoke` say of a member with no gate.
`test_a_gate_whose_own_certificate_is_revoked_learns_of_later_revocations` wrote through a revoked member of three, which was this very hole. It now uses a store of one.

## A gate that failed open, and one that kept closed connections

`run` started etcd on its own ports whenever `keeld --help` failed, to serve [going back to 0.3.0](../upgrades/going-back-left-etcd-unable-to-start.md). That branch is gone.

A shut gate stopped reading, so it never saw a host hang up. It polled each held connection every 5 ms, and passed on the abandoned calls when it opened. Closing hosts' connections while it is shut would be simpler,
but each start of a member would then fail calls that only had to wait for its first read. So it reads on, up to 1 MiB, and its poll of the list wakes what is still held.
The test is `test_a_shut_gate_drops_the_calls_of_hosts_that_have_given_up`.
