# A Python client's change landed after later ones

Found by the tester `record`, a model. Case: `python-call-change-lands-late`.

**How it showed.** With a slow or cut link to the first host, `Client.call` got 200 for a forget from the second. The first host then made the forget again,
and a repeat of a later request was paid twice. In the same way a `start` undid a confirmed `stop`.

**Cause.** `call` asks another host after 2 s, and resets the loser's connection, but the reset may be late or lost. `keel` [waits that out](a-late-change-undid-later-ones.md). `call` did not,
and its caller saw only a 200.

**Fix.** If any attempt at a change may have taken effect besides the one that was answered, `call` returns 3 s later. A request to an inbox has a number, and needs no wait.

**Cost.** Those 3 s, also for a change that merely takes longer than `patience`. A call that raises does not wait: its caller knows of the doubt.

**Test.** `test_a_call_returns_only_once_no_other_host_can_make_its_change`.
