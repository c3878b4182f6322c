# A stop cuts the wait for calls short

**Found by** a model that compared the manual's pages.

**How it showed.** After SIGTERM, `keeld` should wait up to 20 s for its HTTPS calls. With one open, it exits after 15 s.

**Cause.** `kLongestStop` in `lives.cc`, which bounds a stop on a stalled disk, is shorter than `kCallWait` in `daemon.cc`.

**Fix.** A life that waits only for calls says so, and is then not ended by force at 15 s. Raising that limit would have slowed every stop on a stalled disk.

**Cost.** A host that awaited calls and then finds its disk stalled exits later.

**Test.** `test_a_daemon_that_is_asked_to_stop_gives_a_call_its_full_time`.
