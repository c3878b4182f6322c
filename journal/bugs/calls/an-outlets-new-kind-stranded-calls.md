# An outlet's new kind stranded its calls

Found by a tester (a model), with `an-outlet-that-changes-its-kind-strands-calls`.

**How it showed.** After a SIGHUP from `http` to `vm`, a waiting call stayed open for good.

**Cause.** It waited for an HTTP outlet of that name.

**Fix.** A call that has not left gets 503 `not-sent`, in either direction. One that may have reached the HTTPS receiver is in doubt.
Sending it to the new receiver was rejected, since that may take its key from another header.

**Tests.** `test_a_waiting_call_is_refused_when_its_outlet_changes_its_kind`.
