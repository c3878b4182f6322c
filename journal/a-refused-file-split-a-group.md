# A refused file split a group

Found by the tester `guest`, a model. Case: `refused-file-splits-a-group`.

**How it showed.** A good release overwrote a file, and its apply was interrupted. The old file was then refused, with word that nothing had changed. But one VM ran the new release, and the others had gone back.

**Cause.** [An earlier fix](an-overwrite-kept-the-old-file-from-going-back.md) put the refusal off until the first VM's turn. Only that VM's mark had moved to the new release by then.

**Fix.** The roots are compared as soon as the interrupted rollout has been judged. A refusal then restarts nothing more, and leaves the marks.

**Cost.** One more comparison for each VM of an unfinished rollout. `--plan` still does not foresee this refusal.

**What is left.** By reading, another failure at the first VM after a good interrupted rollout also takes the others back further than that one. This has not been run.

**Test.** `test_an_old_file_that_a_good_interrupted_overwrite_refuses_changes_nothing`.
