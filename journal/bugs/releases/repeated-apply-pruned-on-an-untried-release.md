# A repeated apply pruned on an untried release

**Found by** the tester "rollbacks", a model, with `second-apply-prunes-on-an-untried-release`.

**How it showed.** A quiet service with `up_after_s = 0` got a release that fails every request. `keel apply --prune` deleted nothing, exited with 5 and asked to be repeated. The repeat deleted the VM. A good release also gave 5, where 0.3.0 gave 0.

**Cause.** The rollout removed its labels before the pruning refused, so the repeat saw no new program. And no probe was made without a rehearsal, or below level 6.

**Fix.** The refusal comes before the labels go, so the repeat watches the same programs. A service is probed whatever its `up_after_s`, and at level 5 too: a probe records nothing, and a host of 0.3.0 refuses its parameter.

**Cost.** A quiet service that cannot come up in a rehearsal delays the command by up to `start_within_s`. It still holds up pruning until it has had a request, as does one on a host of 0.3.0, or one whose old release fails the probe too.

**Found afterwards** by the tester "java", a model, with `prune-on-an-untried-release`. The guard passed over a service that the command had created, and one whose label a failed command had removed. It rested on knowing
which programs are new. It now asks every service in the file for a sign, and probes one that has none, so it needs no history. A reply that is an error no longer counts. It costs a pruning one rehearsal for each quiet group.

**Tests.** `test_nothing_is_pruned_on_the_strength_of_a_release_that_nothing_has_tried`, `test_nothing_is_pruned_on_the_strength_of_a_created_service_that_nothing_has_tried` and `test_a_service_that_skips_the_rehearsal_is_probed_before_pruning`, in tests/test_rollouts.py.

The tester `books`, a model, then showed with `prune-beside-a-stopped-service` that a service whose VMs were all stopped needed no sign. Now it stops the pruning: `test_nothing_is_pruned_beside_a_service_that_is_stopped`.
