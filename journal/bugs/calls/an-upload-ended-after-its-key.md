# An upload ended after its key had expired

Found by two testers (models): one froze a primary during large payments, and the other cut the path during a resend.

**How it showed.** The rest of the request arrived after the bank had forgotten the key, and was paid again. Nothing was in doubt.

**Cause.** The permit was asked only before the first byte. After a freeze, sockets' events also run before timers.

**Fix.** A permit has a *cut-off*, at three quarters of the key's lifetime. From then on the TLS stream itself refuses to write, and a timer resets the connection unless the peer has acknowledged
all of the request. For a process that stays frozen, `TCP_USER_TIMEOUT` is a quarter of the lifetime if that is under 15 minutes.

**Tests.** `test_a_stalled_upload_never_ends_after_its_key`, and `test_a_request_that_has_arrived_may_be_answered_after_its_key` for the ordinary work beside it.

**Cost.** One reading of the clock for each write of a call with a key. Over HTTP/2 a late request takes its whole connection with it.
