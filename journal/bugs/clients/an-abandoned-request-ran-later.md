# An abandoned request ran later

**Found by** the testers clients and services, all models. Cases: `abandoned-requests-run-later`, `abandoned-queued-request-runs-later`.

**How it showed.** Requests that were `queued` behind a busy guest got the final answer `abandoned`, and were paid seconds later.

**Cause.** The runner already had them, and the abandonment stood behind them in the same ring. The answer did not wait to learn what the
guest had taken.

**Fix.** An abandonment first finishes the machine, as a stop does. Its last epoch shows what the guest took. The requests are then ended,
and the next machine is given only the others.

**Cost.** `vm abandon` suspends the guest until a new runner has resumed it, if any request matches.

**Not chosen.** Letting the runner read ahead in its ring. The guest could still take a request between the answer and that reading.

**Test.** `test_a_queued_request_that_is_abandoned_never_runs` in tests/test_calls.py.
