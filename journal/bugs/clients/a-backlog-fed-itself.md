# A backlog fed itself

**Found by** a developer (a model), in a profile of gateway.toml after it had fallen behind.

**How it showed.** Once requests waited for more than half a second, each instruction cost more, so the hosts fell further behind. A look-up of the router's calls was the core's costliest function of its own.

**Cause.** The host that passes a request on took every long wait for a loss. For each waiting request it looked up the route ten times a second, and reminded the primary twice a second.
For each VM it asked three hosts where that was, and after 2 s all hosts and etcd. And once a round trip took over 100 ms, the primary asked for the age of every keyed request.
With requests waiting for 8 s, that is sixteen reminders for each instruction.

**Fix.** A reply shows where the primary is, and how far it has come. While replies come, nobody searches, and only requests that a later one has passed are reminded, or those that are 10 s old.
One question of age in 25 ms serves all the requests that follow it, unless one has to wait for the answer.

**Cost.** A lost request is sent again up to 500 ms later than before, and later still if earlier ones are keeping the VM busy.

**Tests.** `Backlog.*` and `KeyedBacklog.*` in lab/sim/scenarios/backlog_test.cc.
