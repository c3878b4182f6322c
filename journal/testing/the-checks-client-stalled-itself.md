# The independent check's client stalled itself

`tests/independent/test_promises.py` failed twice in CI, with VMs silent for 3.2 and 3.1 s and no failover. Nothing was lost or repeated.

**Cause.** In the second record, the client's sends, its own timers and the answers of all VMs and hosts fall on the same few instants, 0.55 to 0.65 s apart. That began as a host returned with 77 tries waiting for it.
A TLS connection costs that Python thread 9 to 10 ms. Against a healthy host, 77 at once made its turns last 0.4 to 0.75 s, and a new connection needs three to five turns.

**A wrong guess** was that it fought the test's other threads for Python's lock. It is as slow without them, so a process of its own would not help.

**Fix.** At most four handshakes with one host are under way at a time. Every try is still made, its wait for a turn counts, and the limits are the same. A returning host no longer meets all those handshakes at once.
The first version had no turns for a clone's address, which a second reader (a model) noticed.
