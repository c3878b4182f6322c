# A failed rehearsal passed if the old program wrote much meanwhile

Listed from reading by the tester `journal`, a model, beside the case `k19-failed-release-costs-the-memory`.

## How it showed
A program that never listens was started in place of one that had written over 256 MiB during the rehearsal. The old one lost its memory.

## Cause
A snapshot of the disk holds that much. A failure on a lapsed one proves nothing, and was counted as a pass.

## Fix
The rehearsal is repeated with the old program paused, so that nothing changes the disk. If that snapshot is lost too, the restart is refused.

## Cost
Such a VM answers nothing during the second rehearsal, for up to `--start-within`. It keeps its memory.

## Test
`test_a_rehearsal_that_the_old_programs_writes_outrun_does_not_pass` in tests/test_restart_ends.py.
