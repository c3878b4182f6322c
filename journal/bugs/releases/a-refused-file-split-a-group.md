# A refused file split a group

Found by the tester `guest`, a model. Case: `refused-file-splits-a-group`.

**How it showed.** A good release overwrote a file, and its apply was interrupted. The old file was then refused, with word that nothing had changed. But one VM ran the new release, and the others had gone back.

**Cause.** [An earlier fix](an-overwrite-kept-the-old-file-from-going-back.md) put the refusal off until the first VM's turn. Only that VM's mark had moved to the new release by then.

**Fix.** The roots are compared as soon as the interrupted rollout has been judged. A refusal then restarts nothing more, and leaves the marks.

**Cost.** One more comparison for each VM of an unfinished rollout. `--plan` still does not foresee this refusal.

**Open.** A bad release after a good interrupted rollout splits the group too. The VM at which it fails returns to the interrupted release, and the others to the one before.

**Failed attempt.** All the marks moved to the interrupted release before the first VM was restarted. But that release may only have passed the probe, and it was never judged again.
The tester `payers`, a model, showed this with `apply.py untried known-bad`: up to 3 of 3 VMs stayed on a release that could not pay, where 1 had before. The attempt was undone.
It may work to judge the interrupted release again on going back, and to choose then.

**Tests.** `test_an_old_file_that_a_good_interrupted_overwrite_refuses_changes_nothing`. `test_a_bad_release_leaves_a_whole_group_on_a_good_interrupted_one` is expected to fail.
