# Below level 5, one restart started its program twice

Found by the tester `leads`, a model. Cases: `one-restart-runs-the-new-program-twice` and `root-restart-is-refused-although-it-ran`.

**How it showed.** The primary lost power while the new program was starting. The command's own repeat started it afresh, and it paid its batch again. With a
root, the repeat failed its rehearsal instead, and the command reported a failure although the new release ran.

**Cause.** Below level 5 a restart's phase is not recorded, and its id was recorded only once the program was up.

The tester `ledger`, a model, showed the same gap in `stopping` (`failover-in-stopping-below-level-5`): the next holder gave a waiting request to the dying program,
and its policy ran the old release again.

**Fix.** Below that level the phase goes into an extension of its own, from `stopping` on. An older holder could end the restart and leave that behind, so it names its
writer's generation, and counts only if that generation cut the last checkpoint. For older holders, the restart's id is also recorded in the checkpoint that installs the
program, and replaced if the start fails.

**What is left.** A holder of 0.2.0 or 0.3.0 still knows nothing of `stopping`.

**Tests.** `test_a_crash_does_not_make_one_restart_start_its_program_twice` and `test_a_later_holder_knows_that_the_old_program_was_told_to_end` in `tests/upgrade/test_restarts.py`.
