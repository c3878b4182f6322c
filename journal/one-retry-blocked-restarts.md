# One retry blocked a service's restarts for ever

Found by the tester `books`, a model. Case: `one-retry-blocks-later-restarts`.

**How it showed.** A service sent one form again, and from then on gave up every call that timed out. Each restart was refused. 0.3.0 restarted it.

**Cause.** Once any caller had come back, the kernel expected every later one to, and some caller was always away.

**Fix.** The latest evidence counts. If a caller never came, and none has come back since it left, the kernel expects none. That ends with the next return, or once no caller is away.

**Cost.** A service that is giving calls up, and retries one amid them, can be restarted between that call's tries. One that keeps doing both is still refused, since a restart would make swaps behind its back.

**Test.** `test_a_service_that_never_comes_back_for_its_outcomes_is_restarted`, as `lapsed`.
