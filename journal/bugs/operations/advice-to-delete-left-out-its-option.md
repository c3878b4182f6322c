# Advice to delete a VM left out its option

The tester `revoke`, a model, found it.

**How it showed.** The runbook, and the reason of a VM whose creation was lost, said to delete a VM that has no primary. `keel vm delete` refused.

**Cause.** Such a VM had come to need `--accept-loss`, and the advice was older.

**Fix.** Those texts name the option, as does that of an import that was cut short.

**Test.** The simulator's test of a lost creation, in tools/sim/scenarios/lives_test.cc, checks the reason.
