# A large root could not be passed on

**Found by** the tester access, a model. Cases: `large-root-cannot-pass-another-host`.

**How it showed.** A create of 150 MiB through another host than its primary failed every time on a link of 100 Mbit/s.

**Cause.** The forwarded call had 10 s, for sending and unpacking.

**Fix.** It gets a second more for each 128 KiB. Every forwarded call probes its host each 5 s, and ends if that is silent or the caller has
left.

**Cost.** A probe each 5 s during a long call.

**Test.** `test_a_root_may_take_long_to_reach_its_primary` in tests/test_calls.py.
