# An emptied member started as new

Found by the tester `runbook`, a model, with `emptied-member-starts-by-itself-and-splits-etcd`.

A member that had lost its disk voted, and a sound one then hung, or served other data under a green status. etcd refuses such a start only if a peer answers at that moment. No alert fired for one member.

`run` now leaves a mark in its own folder once it has data, and from then on does not start without data. Starting members empty takes deleting their marks. A folder that is installed afresh has no mark, so a new machine still needs `rejoin`.

`status` reads from a member whose revision seems behind, and names it if it still is. That costs one read. It misses other data under the same revision, and compares nothing while a member hangs. `KeelLeaseStoreMemberDown` fires for a silent or faulty member.

Tests: `test_a_member_that_has_lost_its_data_does_not_start_as_new`, `test_status_notices_a_member_with_other_data` and `tests/test_alerts.py`.
