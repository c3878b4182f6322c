# An abandonment never reached the program

**Found by** the tester services, a model. Cases: `abandon-does-not-reach-the-program`.

**How it showed.** After stop, abandon and start, or a failover just after the abandon, handlers kept their connections for good.

**Cause.** Only the present machine was told, and nothing recorded that the guest had yet to hear.

**Fix.** The tickets of the latest 4,096 abandoned requests that the guest had taken are kept in an `Extension`, and every machine of an
HTTP service is told them as it starts. Tickets are never used again, so a second telling does nothing.

**Cost.** Up to about 40 KiB of state in a VM whose requests were abandoned.

**Test.** `test_a_program_hears_of_an_abandoned_request_when_it_next_runs` in tests/test_calls.py.
