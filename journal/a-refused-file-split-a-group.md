# A refused file split a group

Found by the tester `guest`, a model. Case: `refused-file-splits-a-group`.

**How it showed.** A good release overwrote a file, and its apply was interrupted. The old file was then refused, with word that nothing had changed. But one VM ran the new release, and the others had gone back.

**Cause.** [An earlier fix](an-overwrite-kept-the-old-file-from-going-back.md) put the refusal off until the first VM's turn. Only that VM's mark had moved to the new release by then.

**Fix.** The roots are compared as soon as the interrupted rollout has been judged. A refusal then restarts nothing more, and leaves the marks.

**Cost.** One more comparison for each VM of an unfinished rollout. `--plan` still does not foresee this refusal.

**The same elsewhere.** A bad release after a good interrupted rollout split the group too. Now all the marks move to the good release before the first VM is restarted.
VMs that the interrupted rollout never reached keep their older release, as they had it before the command.

**Tests.** `test_an_old_file_that_a_good_interrupted_overwrite_refuses_changes_nothing` and `test_a_bad_release_leaves_a_whole_group_on_a_good_interrupted_one`.
