# One caller could take a host's connections and memory

Found by the tester `access`, a model: `viewer-blocks-operators-and-audit`, `slow-viewer-fills-memory`, `known-k28-one-client-takes-all-connections` and `known-k40-uploads-at-once-have-no-limit`.

**How it showed.** A viewer's long polls blocked `vm logs` and left an audit line on one disk. Unread answers held 4 MiB each. One client's waiting payments
closed every new connection. Six uploads took 2.4 GB.

**Cause.** Only connections were counted, for all callers together. One pool and one thread carried both callers' requests and the host's own calls.

**Fix.** Each request takes a place in its role's share, and a large body or an export also takes from a budget of bytes. The place is held until the handler
has answered and the answer has left, so leaving does not free it early. Past a share the answer is 429. The host's own calls have their own thread and pool.

**Cost.** One more thread, and a lock for each request. One certificate can have 3,840 requests to guests open on a host, where it could have 8,192. A third
upload of 400 MiB is refused. The budget counts bodies, and not what unpacking a root takes; operators' unread answers are bounded only by their number.

**Test.** tests/test_callers.py.
