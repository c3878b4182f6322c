# `keel apply` pruned beside a stopped guest

Found by the tester `apply`, a model. Case: `prune-beside-a-stopped-guest`. Release 0.3.0 has it too.

**How it showed.** `--prune` deleted the only running VM, although its successor was stopped and its release had never run.

**Cause.** [The check for stopped successors](repeated-apply-pruned-on-an-untried-release.md) left out programs with no port, so that a finished job would pass.

**Fix.** Every group needs a VM that serves or has finished its job. `--watch 0` still skips that.

**Test.** `test_nothing_is_pruned_beside_a_stopped_guest_with_no_port`.
