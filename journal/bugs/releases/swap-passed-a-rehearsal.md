# A service passed its rehearsal by making a swap

Found by the testers `journal` and `services`, both models. Case: `k19-failed-release-costs-the-memory`.

**How it showed.** A release that made a swap and then exited passed, so the old program was ended for nothing and lost its memory.

**Cause.** A rehearsal's swaps reach no bank, so one that might wait for an outcome was passed at once.

**Fix.** The rehearsal makes outcomes up, and the service must listen. First each swap is made. If the service fails, it is tried again as if no key existed.

**Cost.** A service that fails on both, because it needs a real value before it listens, must be restarted with `--up-after 0`. The error says so.
A rehearsal whose disk changed by over 256 MiB meanwhile still proves nothing, and passes.

**Test.** `test_a_service_that_swaps_and_then_fails_does_not_pass_its_rehearsal` in `tests/test_restart_ends.py`.
