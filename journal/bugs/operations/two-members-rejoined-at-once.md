# One of two etcd members that rejoined at once never came up

**Found by** CI, in `test_replacing_two_of_five_members`.

**How it showed.** The runbook's block waited for one of the two until it timed out.

**Cause.** `rejoin` adds the member, and gives etcd the list of members that came back. etcd compares that with the others' list as it starts, and ends if it has changed meanwhile. Nothing started it again. CI kept no log of that etcd, so this is the cause that was reproduced, and not one that was read there.

**Fix.** systemd runs `rejoin` again when it fails, and `rejoin` clears what a member leaves before it has a log. A loop in the script was tried first, and dropped: `keel dev` needs its process to be etcd's. So the supervisor of `keel dev` does as systemd does.

**Cost.** None.

**Test.** `test_a_member_rejoins_although_the_members_change_just_after_it_is_added`, and for `keel dev` `test_a_wiped_lease_member_rejoins_although_the_members_change_as_it_starts`.
