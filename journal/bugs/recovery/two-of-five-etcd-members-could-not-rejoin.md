# Two lost etcd members of five could not be replaced

Found by the tester `upkeep`, a model: `two-of-five-etcd-members-cannot-be-replaced`.

**How it showed.** The first replacement waited for ever, and the second died at its start. That left four members, of which three ran.

**Cause.** etcd adds no member while another is silent, so both must be removed first. The one that is then added is the fourth, but `rejoin` started it with a
list of five.

**Fix.** `rejoin` passes on the list that `member add` prints. The runbook starts `rejoin` for all lost members before it waits, and enables their units.

**Cost.** None.

**Test.** `test_replacing_two_of_five_members` in tests/test_runbook.py.
