# A member's revoked key worked at the peer ports

What was left of `known-k12-revoked-keys-work-at-etcd-and-bank`, which the tester `access`, a model, found.

**How it showed.** After `cert revoke etcd:lease1`, that key was still answered at the other members' peer ports. And `keel status` said nothing of a member that had no gate.

**Cause.** The gate had only the client port.

**Fix.** It has the peer port too, and etcd listens to its peers on a second private socket. Only members' certificates pass there. `keel status` asks each member for its gate, and names one that has none.

**Cost.** One more local hop for each message between members, and a frozen gate now silences its member. etcd no longer compares a caller's address with its certificate. Each status makes one more connection to each member.

**What is left.** Members also *call* each other, and take messages from the answer. etcd makes those calls itself, to the `https` addresses in its own membership, and has no way to refuse the callee's key but a new authority.
So whoever runs etcd with the revoked key at that member's own address is still a member.

**Tests.** `test_a_members_revoked_key_is_refused_at_the_peer_ports` in tests/test_revocation.py, and `test_a_member_on_an_older_package_serves_and_is_named_until_it_has_its_gate` in tests/test_runbook.py.
`test_a_revoked_member_can_no_longer_write_from_its_own_machine` is expected to fail.

**An attempt at the rest: removing the member.** Tried by hand on three members. After the revocation a write through the member's own socket passed. After `etcdctl member remove` it failed, and that etcd ended.
So replacing the member at another address closes it, and the manual now says so. `cert revoke` does not do it, for two reasons. With `--keep` the member must stay, and its address is then still called.
And with `--cut-off` a lasting change of membership would follow from a command that a new certificate is meant to undo. It would not stop a thief who is quicker either, since a member may remove the others.
