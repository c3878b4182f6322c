# Below level 5, one restart started its program twice

Found by the tester `leads`, a model. Cases: `one-restart-runs-the-new-program-twice` and `root-restart-is-refused-although-it-ran`.

**How it showed.** The primary lost power while the new program was starting. The command's own repeat started it afresh, and it paid its batch again. With a
root, the repeat failed its rehearsal instead, and the command reported a failure although the new release ran.

**Cause.** Below level 5 a restart's phase is not recorded, and its id was recorded only once the program was up.

**Fix.** Below that level the id is recorded in the checkpoint that installs the program, and replaced if the start fails. A later holder that gets a repeat while
the program is not up waits for its verdict.

**Cost.** That holder does not know the release before, so if the start then fails the VM stays `exited`, and the command says so.

**Test.** `test_a_crash_does_not_make_one_restart_start_its_program_twice` in `tests/upgrade/test_restarts.py`.
