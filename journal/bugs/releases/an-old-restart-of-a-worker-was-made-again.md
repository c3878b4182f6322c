# An old restart of a worker was made again

**How it showed.** A restart from before level 8 was repeated under its `request`, with an archive whose times had changed. It put a worker back on files that two later restarts had replaced.

**Cause.** The VM [cannot recognise such a repeat](a-restart-from-before-the-upgrade-was-made-again.md), and refused only for jobs.

**Fix.** It refuses for every program, until one restart says `old_restarts_settled`, as copies do. A named run still passes, since it starts once anyway.

**Test.** `test_a_workers_restart_from_long_before_the_upgrade_is_not_made_again`.
