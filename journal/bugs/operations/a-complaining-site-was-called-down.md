# Running sites were called down

**Found by** a tester (a model).

**How it showed.** Before a rebuild of etcd, `keel status` said that all hosts were up, and suggested `site lost` for every site.

**Cause.** One set held both the hosts that were silent and those that had a complaint.

**Fix.** They are two sets. Only silence makes a site down. Both count against a VM's majority.

**Cost.** None.

**Test.** `test_status_does_not_suggest_declaring_a_running_site_lost`.
