# A copy of a copy ran with nothing to accept

Found by the tester `leads`, a model. Case: `second-copy-runs-without-acceptance`.

## How it showed
teller was restored as teller-2, which was exported. A second restore of teller paid an invoice. The import of teller-2's export said that it may run,
and paid it again. The same happened beside a teller that still ran, and after a copy that 0.1.0 had run.

## Cause
A copy forgot its original when it was accepted, so an import judged only the last VM of a line. And 0.1.0 left no mark of its copies at the service.

## Fix
The state keeps each ancestor, and whether this line was its only heir. A copy that is accepted with an endless range marks `{stream}.shared`. An
import is held, with an endless range, if any ancestor was shared or has that mark. A copy that an earlier release imported has unknown ancestors, and
is held too.
For 0.1.0 I first looked for a record with the same fingerprint. That release computed it differently, and such a record may be in another cluster or
long swept, so there is no evidence to find. Every export of a guest that 0.1.0 loaded is now held. The case's control for that variant starts such a
copy without accepting it, and so cannot pass with a sound fix: its cluster and export are the same as if a copy had run elsewhere. With `vm accept`
added before its first start it is as strict, and tests/upgrade/test_upgrade.py has that step too.

The tester `repeats`, a model, then showed a gap (`a-copy-of-an-accepted-copy-pays-unaccepted`): a drill was accepted for `2-2`, never started, and
exported, and its copy ran unasked. The ancestor now keeps the accepted range, and counts as shared until the guest has made that many swaps.

## Cost
One more open for each ancestor and outlet at an import. Some safe restores now need `vm accept`.

## Test
`test_a_copy_of_a_copy_is_held_if_another_of_its_line_may_have_run` in tests/test_import_repeats.py, and
`test_a_copy_that_the_first_release_ran_holds_the_next_copy` in tests/upgrade/test_rolling.py.
