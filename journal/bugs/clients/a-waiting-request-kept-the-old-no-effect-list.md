# A waiting request kept the old no-effect list

**Found by** a tester (a model), as part of a rollout that paid keyed orders twice.

**How it showed.** A new release gave 503 after paying, and its file had dropped 503 from `no_effect_statuses`. A request that came before the change still freed its key.

**Cause.** The list travelled with the request, which can wait in the inbox across a restart.

**Fix.** A status frees a key only if it is in the request's list and in the one that the VM has committed. The longer lifetime counts. A request that still waits when its hostname changes goes back to its gateway, which judges it anew.

**Cost.** Such a request loses its place in the line.

**Tests.** `test_a_status_frees_a_key_only_if_it_still_would`, and `Routes.*`.
