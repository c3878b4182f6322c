# A change that had been answered was made again

Found by the tester `record`, a model. Case: `answered-change-lands-again`. Release 0.3.0 has it too.

**How it showed.** A host that was cut off from the primary got a forget, and answered 200 once the VM had moved. The VM moved back, the link healed, and the forget was made
again, so a number was paid twice. An `assign` was undone in the same way.

**Cause.** The host's first attempt ended only with the caller's connection, and a caller with a pool keeps that.

**Fix.** Once a pursuit has answered, each of its attempts counts its caller as having left. Earlier attempts stay until then, since one may bring the answer. It costs nothing.

**Test.** `test_a_host_that_has_answered_a_change_ends_its_earlier_attempt`.
