# A dead name server stopped every dial

Found by the tester `assumptions`, a model: `outlet-never-reached-with-first-name-server-down`, `no-failover-with-first-name-server-down` and `one-outlets-dead-name-holds-up-another`; also `one-name-does-not-resolve`.

**How it showed.** With the first of two name servers silent, no outlet or etcd member with a name was reached again. One name with no answer held up the
others.

**Cause.** A dial has 2 s, and looked its name up anew, which took 5 s. The late answer was dropped. Asio does all look-ups of a loop in turn.

**Fix.** The process keeps each name's last answer, dials that at once, and renews it on a thread of that name's own.

**Cost.** The first dial after an address changes goes to the old one, and can take 2 s to fail. Heartbeats over UDP still use Asio's resolver, with no
deadline.

**Test.** src/net/names_test.cc.
