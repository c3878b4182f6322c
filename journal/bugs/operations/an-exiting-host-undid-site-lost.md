# An exiting host undid `site lost`

Found by a tester (a model). Case: `an-exiting-host-undoes-site-lost`.

**How it showed.** A lost site's link returned, its daemons exited, and the site was no longer lost.

**Cause.** A daemon cleared the mark whenever it saw it, before it learnt that it must exit.

**Fix.** It first reads its life, which is declared lost before the mark is written.

**Test.** `test_a_site_stays_lost_when_its_daemons_hear_of_that_and_exit`.
