# One retry blocked a service's restarts for ever

Found by the tester `books`, a model. Case: `one-retry-blocks-later-restarts`.

**How it showed.** A service sent one form again, and from then on gave up every call that timed out. Each restart was refused. 0.3.0 restarted it.

**Cause.** Once any caller had come back, the kernel expected every later one to, and some caller was always away.

**Failed attempt.** The kernel expected no caller if one had never come, and none had come back since it left. That [lost payments](../swaps/a-payer-that-gave-other-calls-up-was-not-awaited.md), and was undone.
Until a caller comes back, it looks the same as one that has given up.

**Open.** The restart is refused, and nothing is lost. `--finish-within` forces it.

**Test.** `test_a_service_that_never_comes_back_for_its_outcomes_is_restarted`, as `lapsed`, is expected to fail.
