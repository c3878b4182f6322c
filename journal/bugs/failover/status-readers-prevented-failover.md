# Readers of status prevented a failover

Found by the tester `access`, a model: `status-readers-prevent-failover`.

**How it showed.** With 400 connections polling `/v1/status` on each backup, a crashed primary was not replaced until they stopped.

**Cause.** Each request made its own lists in etcd, on the connections that claims use, and claims timed out behind them.

**Fix.** Callers share a gathering. Each gets one that began after it asked, so nobody sees an older state than before. The next begins when the last has ended,
or 200 ms after its first caller came. Viewers also have [a share](../clients/one-caller-took-a-whole-host.md).

**Cost.** An answer can take 200 ms longer while others ask. Claims still use the same connections as lists.

**Test.** `test_callers_share_the_lists_that_status_needs` in tests/test_callers.py.
