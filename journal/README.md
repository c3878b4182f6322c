# The journal

The journal says why Keel is built as it is. An entry gives a problem, the options that were tried, their numbers, and
the guesses that proved wrong. Entries are not kept up to date, so an earlier one may describe a mechanism that a later
one replaced. The [manual](../README.md) describes today's product.

| Folder | Holds |
|---|---|
| [decisions](#key-decisions) | One entry for each key design decision. Start here |
| [measurements](#measurements) | The runs behind the manual's figures, and older figures |
| [testing](#testing) | How the checks were designed, what they found, and which tests were replaced |
| [bugs](bugs/README.md) | One entry for each bug: how it showed, its cause, its fix and its test |

## Key decisions

### Foundations

- [What Remus and the fencing literature do, and what Keel takes](decisions/foundations/prior-art.md)
- [Why Keel's backups are its replicas](decisions/foundations/backups-are-replicas.md)
- [Lives, suspects and an old lease store](decisions/foundations/lives.md)
- [Two old disks undo commits](decisions/foundations/two-old-disks-undo-commits.md)
- [Formats that can change](decisions/foundations/formats.md)
- [Rolling upgrades start from 0.4.0](decisions/foundations/rolling-upgrades-start-from-0.4.0.md)
- [The lab apart from the product, and reasons in errors](decisions/foundations/the-lab-apart.md)
- [Two known issues that no design can fix](decisions/foundations/two-conditions.md)
- [The parts of a primary](decisions/foundations/the-parts-of-a-primary.md)
- [One VM's bad state halts that VM](decisions/foundations/a-bulkhead-for-each-vm.md)

### Replication and moves

- [Flow control](decisions/replication/flow.md)
- [Short queues, the overdraft and priority](decisions/replication/short-queues.md)
- [Writers that also pay](decisions/replication/writers-that-pay.md)
- [One pass, and stand-ins](decisions/replication/stand-ins.md)
- [Catching a replica up](decisions/replication/catch-up.md)
- [Changing members without stopping the VM](decisions/replication/membership.md)
- [Which checkpoints wait, and for how long](decisions/replication/convoy.md)
- [Fewer bytes for each instruction](decisions/replication/checkpoint-bytes.md)
- [Planned moves](decisions/replication/moves.md)
- [The peer transport](decisions/replication/peer-transport.md)
- [TLS handshakes](decisions/replication/tls-handshakes.md)
- [Four waits that are left](decisions/replication/waits-that-are-left.md)
- [Writers that pay in bursts](decisions/replication/writers-that-pay-in-bursts.md)

### Failover and placement

- [Noticing a dead host](decisions/failover/detection.md)
- [Back within a second from partial failures](decisions/failover/partial-failures.md)
- [Back in half a second after a site's loss](decisions/failover/half-a-second.md)
- [Claims, first payments and copies at full size](decisions/failover/claims-at-full-size.md)
- [A spare relieves a takeover, and one table of reasons to leave](decisions/failover/relief-and-succession.md)
- [The tail of the three seconds](decisions/failover/the-tail-of-the-three-seconds.md)
- [Placement goes through the controller, onto a ring](decisions/failover/placement.md)
- [Sites](decisions/failover/sites.md)
- [Talking to etcd](decisions/failover/etcd-client.md)
- [Finding every host without the lease store](decisions/failover/finding-hosts.md)
- [The first pass over memory after a failover](decisions/failover/first-pass-after-a-failover.md)
- [Restoring the lease store](decisions/failover/lease-store-restore.md)
- [Going on from one replica](decisions/failover/forced-recovery.md)
- [Declaring a host lost, and replicas that no record explains](decisions/failover/operator-decisions.md)
- [Loading a guest's memory ahead of it](decisions/failover/loading-memory-ahead.md)
- [Starved hosts hand their VMs over](decisions/failover/starved-hosts.md)

### Storage

- [The log is the store](decisions/storage/segment-store.md)
- [One log for each host, with large checkpoints beside it](decisions/storage/host-log.md)
- [How a commit reaches the disk](decisions/storage/commit-writes.md)
- [A cleaned log, or reuse of free slots](decisions/storage/cleaning.md)
- [Sweeps that keep up](decisions/storage/sweeps-that-keep-up.md)
- [The store's growth, several files, and applies in slices](decisions/storage/growth-and-several-files.md)
- [Small patches: chains, merged in memory](decisions/storage/patch-chains.md)
- [A nonce for each stretch of writes, and an echo of each frame](decisions/storage/nonces-and-echoes.md)
- [A commit that does not wait for its mark](decisions/storage/twins.md)
- [Turns at the log](decisions/storage/turns-at-the-log.md)
- [The right of way on a slow disk](decisions/storage/right-of-way.md)
- [Applying to the images, and writing them back](decisions/storage/image-write-back.md)
- [A disk that fails or vanishes ends the daemon's life, not the process](decisions/storage/disk-faults.md)
- [A store has one place](decisions/storage/a-store-has-one-place.md)
- [Pacing the log through a sweep](decisions/storage/pacing-the-log.md)

### A host's threads and CPU

- [Where an instruction's time goes, and polling](decisions/cost/threads.md)
- [A team of loops, in place of shards](decisions/cost/team-of-loops.md)
- [One thread while a host is quiet](decisions/cost/one-thread-while-quiet.md)
- [A poller for the loops, and other trims](decisions/cost/a-poller-for-the-loops.md)
- [Which thread speaks HTTP](decisions/cost/http-thread.md)
- [Many requests on one connection](decisions/cost/http2.md)
- [What the ordinary route costs](decisions/cost/the-ordinary-route.md)
- [What a checkpoint costs in CPU](decisions/cost/cpu-per-checkpoint.md)
- [What an instruction and a block cost](decisions/cost/what-an-instruction-costs.md)
- [What a quiet VM costs](decisions/cost/quiet-vms.md)
- [Waking guests together](decisions/cost/waking-guests-together.md)
- [What bounds steady, peak and national](decisions/cost/what-bounds-the-peak.md)
- [The runner's share of an instruction](decisions/cost/runner-share.md)
- [A cheaper request and call](decisions/cost/a-request-and-its-call.md)
- [One epoch for each wake-up](decisions/cost/one-epoch-for-each-wake-up.md)
- [Sharing a turn among a host's VMs](decisions/cost/sharing-a-turn.md)
- [The bytes of a checkpoint](decisions/cost/the-bytes-of-a-checkpoint.md)

### Running guests

- [Where the guest's kernel lives](decisions/guests/guest-kernel.md)
- [Page protection and the sparse address space](decisions/guests/address-space.md)
- [Learning which pages a guest wrote](decisions/guests/dirty-tracking.md)
- [Getting a burst through the runner](decisions/guests/bursts.md)
- [Making Go, Java, Node and Python services faster](decisions/guests/cheaper-cuts.md)
- [What a service waits for](decisions/guests/a-services-commit.md)
- [How a guest calls its runner](decisions/guests/guest-calls.md)
- [Files for guests](decisions/guests/files.md)
- [Processes in one address space](decisions/guests/processes.md)
- [Sharing processors with guests that spin](decisions/guests/spinning-guests.md)
- [A held guest's epoch is empty](decisions/guests/an-empty-epoch.md)
- [How fast an ordinary service runs](decisions/guests/service-speed.md)
- [What a SQLite payment costs](decisions/guests/sqlite-ledger.md)
- [The inbox and the outlet as HTTP](decisions/guests/http-services.md)
- [Sockets, replies and swaps that keep a program's meaning](decisions/guests/program-meaning.md)
- [A service's concurrency is a number](decisions/guests/concurrency-is-a-number.md)
- [Waiting work stays in the inbox](decisions/guests/waiting-work.md)
- [A TCP of our own](decisions/guests/our-own-tcp.md)
- [Packets on the hosts, and tunnels](decisions/guests/packets-on-the-hosts.md)
- [When a program with TCP connections ends](decisions/guests/ends-of-connections.md)
- [The speed of a guest's connections](decisions/guests/speed-of-connections.md)
- [Giving a guest's memory back](decisions/guests/giving-memory-back.md)
- [Who owns a connection's end](decisions/guests/who-owns-a-connections-end.md)

### Requests in, swaps and calls out

- [Several outlets](decisions/calls/outlets.md)
- [A service that refuses swaps, or holds too much](decisions/calls/outlet-trouble.md)
- [Batches to the bank overlap](decisions/calls/bank-batches.md)
- [Written means made, and an outcome is owed until it is had](decisions/calls/written-means-made.md)
- [Calls between VMs](decisions/calls/calls-between-vms.md)
- [A fixed reserve for rings of calls](decisions/calls/a-fixed-reserve-for-rings.md)
- [Calls to services that nothing fences](decisions/calls/calls-to-https-services.md)
- [A request names its VM, and no number runs twice](decisions/calls/a-request-names-its-vm.md)
- [Whose a client's name is, and names that are used once](decisions/calls/client-names.md)
- [Clients ask for their numbers](decisions/calls/clients-ask-for-their-numbers.md)
- [A reply that is awaited is kept](decisions/calls/awaited-replies.md)
- [Names, replies and keys live in pages](decisions/calls/replies-in-pages.md)
- [A client that is right about what happened](decisions/calls/python-client.md)
- [The gateway](decisions/calls/the-gateway.md)
- [OAuth](decisions/calls/oauth.md)
- [A call that was read can be owed again](decisions/calls/a-read-call-can-be-owed-again.md)
- [A VM commits its hostnames](decisions/calls/a-vm-commits-its-hostnames.md)
- [Only proof says that a call was not sent](decisions/calls/only-proof-says-not-sent.md)

### Programs' restarts, releases and files

- [Replacing a program without losing a confirmed write](decisions/releases/restart.md)
- [Restarting a program by policy](decisions/releases/restart-policy.md)
- [The owed list, and when a restart sends SIGTERM](decisions/releases/the-owed-list.md)
- [A job is declared, and its run has a name](decisions/releases/jobs-are-declared.md)
- [Declaring VMs, and rolling a program out and back](decisions/releases/apply.md)
- [Judging a rollout, and going back from any machine](decisions/releases/rollouts.md)
- [A rollout is one record](decisions/releases/a-rollout-is-one-record.md)
- [A release's files](decisions/releases/release-files.md)
- [An image becomes a root on the operator's machine](decisions/releases/images-become-roots.md)
- [Roots of 4 GiB, unpacked once](decisions/releases/large-roots.md)
- [Growing a disk that has a root](decisions/releases/growing-a-root.md)
- [Copying files into a running VM, and out](decisions/releases/copying-files.md)
- [Going back asks about the guest's files](decisions/releases/going-back-asks.md)
- [A program without a port is a job](decisions/releases/jobs-by-default.md)
- [A program that has paid is ended only by its declaration](decisions/releases/safe-to-end.md)
- [Rules and terms belong to a release](decisions/releases/rules-and-terms-belong-to-a-release.md)

### Operations

- [Exports from a full store](decisions/operations/exports.md)
- [Importing an export](decisions/operations/import.md)
- [Backups to an object store](decisions/operations/backups-to-an-object-store.md)
- [Where the audit trail is kept](decisions/operations/audit-trail.md)
- [Writing events without losing them or waiting for the disk](decisions/operations/event-log.md)
- [A console that can be followed and shipped](decisions/operations/console.md)
- [Tracing an instruction](decisions/operations/trace.md)
- [Metrics for each VM](decisions/operations/metrics-for-each-vm.md)
- [Status of 200 hosts in under a second](decisions/operations/fleet-status.md)
- [Revoking a certificate](decisions/operations/revocation.md)
- [A folder of backups is marked, and the hosts can prove that it is theirs](decisions/operations/a-store-is-marked.md)
- [Old hosts go, and their data stays](decisions/operations/old-hosts.md)
- [Finding a payment, and one VM for each member bank](decisions/operations/a-fleet-for-one-person.md)
- [Setting a backup aside](decisions/operations/setting-a-backup-aside.md)
- [What a bulk accept may free](decisions/operations/what-a-bulk-accept-may-free.md)

## Measurements

- [Where the time goes](measurements/where-the-time-goes.md)
- [The first run of the loaded fleet](measurements/the-first-loaded-fleet.md)
- [The baseline](measurements/baseline.md)
- [Timing 0.7.0 against 0.6.0](measurements/timing-0.7.0.md)
- [What the fixes of 0.6.0 cost](measurements/what-the-fixes-of-0.6.0-cost.md)
- [Past measurements](measurements/past-figures.md)
- [Figures from the users' pages](measurements/figures-from-the-guide.md)
- [The runner and the protocol, timed alone](measurements/parts-alone.md)
- [What 200 separate machines showed](measurements/fleet.md)
- [The fleet runs of release 0.1.0](measurements/fleet-0.1.0.md)
- [Timing the data path](measurements/timing-the-data-path.md)
- [Timing 0.5.0 against 0.4.0](measurements/timing-0.5.0.md)
- [Where dense.toml spends its time](measurements/where-dense-spends-its-time.md)
- [Busy links and disks](measurements/busy-links-and-disks.md)
- [Timing the short queues](measurements/timing-the-short-queues.md)
- [Go, Java, Node and Python services on a quiet machine](measurements/services-on-a-quiet-machine.md)
- [How many timers the product has](measurements/named-durations.md)
- [What the fixes of 0.4.0 cost](measurements/what-the-fixes-of-0.4.0-cost.md)
- [Timing 0.8.0](measurements/timing-0.8.0.md)
- [What the fixes of 0.8.0 cost](measurements/what-the-fixes-of-0.8.0-cost.md)

## Testing

- [The simulator, and what it found](testing/simulator.md)
- [A second opinion on the promises](testing/independent-check.md)
- [Injecting faults from outside, without root](testing/fault-injection.md)
- [A slow cluster is not a wrong one](testing/bench-verdicts.md)
- [Measuring Keel without measuring the generator](testing/load-generator.md)
- [How the load guest knows that it is one point of its own history](testing/load-guest-history.md)
- [Judging the etcd outlet by etcd](testing/etcd-outlet-chaos.md)
- [Testing the upgrade against the real released programs](testing/upgrade-test.md)
- [Halving CI](testing/ci-time.md)
- [The sanitizers and the mutations, before 0.5.0](testing/sanitizers-and-mutations.md)
- [The last check of 0.5.0](testing/the-last-check-of-0.5.0.md)
- [Six seeds of the simulator](testing/six-seeds.md)
- [Tests and cases that 0.5.0 replaced](testing/tests-replaced-in-0.5.0.md)
- [Tests that 0.6.0 replaced](testing/tests-replaced-in-0.6.0.md)
- [Tests that had become weaker](testing/tests-that-had-become-weaker.md)
- [The check of calls and the gateway](testing/the-check-of-calls-and-the-gateway.md)
- [The check of the new mechanisms](testing/the-check-of-the-new-mechanisms.md)
- [stale-write accused a replica that did not vote](testing/stale-write-false-alarm.md)
- [Six seeds with sites](testing/six-seeds-with-sites.md)
- [A seed depended on the heap](testing/a-seed-depended-on-the-heap.md)
- [Tests that were replaced in 0.7.0](testing/tests-replaced-in-0.7.0.md)
- [The simulated operator left a VM stopped](testing/the-simulated-operator-left-a-vm-stopped.md)
- [The second reading of 0.7.0's tests](testing/the-second-reading-of-0.7.0s-tests.md)
- [The last check of 0.7.0](testing/the-last-check-of-0.7.0.md)
- [The check of OAuth and keys](testing/the-check-of-oauth-and-keys.md)
- [Ten programs against the rule for ending](testing/ten-programs-against-the-rule-for-ending.md)
- [A newcomer's trial of 0.7.0](testing/a-newcomers-trial.md)
- [The hunt for Go's exit code 2, and the sanitizers before 0.7.0](testing/the-hunt-for-gos-exit-code-2.md)
- [Four mutations that escaped](testing/four-mutations-that-escaped.md)
- [Tests replaced in 0.8.0](testing/tests-replaced-in-0.8.0.md)
- [The first checks of 0.8.0](testing/the-first-checks-of-0.8.0.md)
- [The independent check's client stalled itself](testing/the-checks-client-stalled-itself.md)
