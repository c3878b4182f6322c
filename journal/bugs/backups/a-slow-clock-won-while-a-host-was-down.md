# A slow clock dropped history while another host was down

Found by a tester (a model), who tried to break the fixes of backups.

**How it showed.** With one host 20 s slow and another down, `prune --before T` dropped the state at T, and `--at T` gave a later one.

**Cause.** Of two clocks the earlier counted as agreed.

**Fix.** The time that was last agreed, carried on by the monotonic clock, has the casting vote. Each host learns it from orders, so it outlasts a failover.

**Cost, and what is left.** It is only in memory. [A later fix](two-clocks-had-no-third.md) covers two hosts that have heard no third.

**Test.** `test_a_slow_clock_changes_no_prune_while_another_host_is_down`.
