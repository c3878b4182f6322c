# Callers could hold more than their share

Found by reading, by the model that added the shares after the tester `access` showed `slow-viewer-fills-memory` and `known-k40-uploads-at-once-have-no-limit`. The same
tester's notes and those of `assumptions`, also a model, suspected the last two items.

**How it showed.** Fourteen unread answers of 15 MiB were all kept, and so would 2,048 be. Roots were unpacked and held whatever their number. A client's searches for a
VM could take all 256 connections to another host.

**Cause.** A request was charged only on arrival, when none of those amounts is known.

**Fix.** Its place is charged again as it comes to hold them, against a bound for its role and three quarters of that for its holder.

Runners had the daemon's score for the kernel's out-of-memory killer, and less memory, so the daemon would go first. Each now raises its own score. No real shortage
was run. A renewed host's old TLS ticket was already dropped with its context.

**Cost.** A large read can get 429 after its work is done.

**Test.** In tests/test_callers.py, the three tests from `test_an_operators_unread_answers_are_bounded_in_bytes` on, and `src/host/api/shares_test.cc`.
