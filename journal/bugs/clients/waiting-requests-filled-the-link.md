# Waiting requests filled the link

**Found by** the tester record, a model. Cases: `waiting-requests-are-resent-until-the-link-is-full`.

**How it showed.** While the bank stalled, another certificate's requests to another VM took 12 s.

**Cause.** A host sent each waiting request to the primary again, whole, twice a second.

**Fix.** From level 6 on it sends a `Remind` with the call's id, behind the request in the same flow. The body goes again only if the
primary's host answers `Missing`.

**Cost.** A lost request takes one more round trip. Below level 6 nothing changes.

**Test.** `test_a_waiting_requests_body_crosses_the_network_once` in tests/test_calls.py.
