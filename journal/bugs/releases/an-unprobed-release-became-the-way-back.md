# A release that nothing had tried became the way back

Found by the tester `apply`, a model. Case: `interrupted-rollout-keeps-a-bad-release`.

**How it showed.** A quiet service's new release answered everything with 500, and its apply was interrupted. The next file had the same fault. Its apply exited with 0, and the good release was gone.

**Cause.** The second command watched the interrupted rollout, but did not probe it. So that release counted as judged, and then excused the next, whose probe failed in the same way.

**Fix.** It probes one VM of each such group, as for any new release, and takes the interrupted rollout back if that fails where the old release passes.

**Cost.** One more rehearsal for each group.

**Test.** `test_an_interrupted_rollout_that_no_request_has_reached_is_probed_by_the_next`.
