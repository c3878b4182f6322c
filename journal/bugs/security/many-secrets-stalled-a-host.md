# Many secrets stalled a host

Found by the tester `access`, a model. Case: `many-secrets-stall-the-host`.

**How it showed.** 1,000 payments to a VM with 2,000 secrets stalled its three hosts in turn, and their other VMs.

**Cause.** For each swap, the holder looked up each secret's name by a linear search, sorted the values, and searched the key once for each.

**Fix.** `Secrets` is built once for each machine, and makes one pass over a text with a binary search at each byte.

**Test.** `test_many_secrets_do_not_slow_a_vms_swaps` in `tests/test_restart_ends.py`.

**What the first fix missed.** A later tester (a model) found that each reply was still searched once for each secret, so large replies of a VM with 1,500
caused failovers. A binary search at each byte would still be slow for a reply full of one letter. All searches now use one Aho-Corasick automaton,
which takes about 30 bytes for each byte of the secrets. Test: `test_large_replies_of_a_vm_with_many_secrets_cause_no_failover` in tests/test_secrets.py.

That made a trace slow, as a third tester (a model) found: it built the automaton once for each swap, and 2,000 swaps caused a failover. It now builds one.
Test: `test_a_trace_of_many_swaps_beside_long_secrets_causes_no_failover`.
