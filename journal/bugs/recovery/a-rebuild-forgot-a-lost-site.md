# A rebuild forgot a lost site

Found by a tester (a model). Case: `rebuild-forgets-a-lost-site-and-drops-a-replica`.

**How it showed.** After a rebuild from an old snapshot VMs had two replicas, and the next failure paused them.

**Cause.** The site counted again, so the third seat went to one of its dead hosts.

**Fix.** A rebuild marks a site lost if all its hosts are named as lost, and a member's host keeps its seat even if it shares a site.

**Test.** `test_a_rebuild_keeps_the_replicas_that_replaced_a_lost_sites`.
