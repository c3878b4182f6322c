# `TCP_USER_TIMEOUT` was ignored

Found by a tester (a model).

**How it showed.** A program that asked for 3 s still waited for a silent bank after 30 s.

**Cause.** The option was only stored.

**Fix.** It is obeyed, in periods of a second, of which a pause uses one. The primary tells the guest while its packets wait for a commit, which begins the count anew. Python's AMQP client asks for 1 s by default, which any change of host would use up, so 5 s are added.

**Test.** `Ending.AUsersTimeoutCountsNeitherPausesNorDelaysOfThisEnd`, and `NetworkDevice.AGuestIsToldWhileItsPacketsWaitLongForTheirCommit`.

**Cost.** The error comes 5 s later than on Linux.
