# A passing read error ended a VM

Found by the tester `store`, a model, with `half-a-second-of-disk-errors-destroys-a-vm`, also with only the reads failing.

**How it showed.** The disks of a VM's three hosts gave errors for half a second. No byte changed, yet the VM never ran again, and `vm recover` asked for an export.

**Cause.** Each scrub took the errors for damage, and stored `copying_over`. Only a copy from a whole replica cleared that, and none was left.

**Fix.** A replica whose pages alone are in doubt also stores `mendable`. It then reads every page again (`replica/mender.cc`), and is whole if all pass. A copy's `begin_copy` record clears
the mark, since half a copy passes its sums too. The store does that itself, because 0.3.0 begins a copy without saving the replica's meta. A takeover asks a damaged member for its promise again, so
it sees the change. The scrub also asks whether the disk reads anything at all, as sweeps did, which saves most replicas that second reading.

Two more faults lay on the same path. A shipment that could not be read was never repeated, which had not mattered while its sender stayed damaged. And a copy took two unreadable sums, one on each
side, for agreement. The new fault then showed a third, in seed 705: a VM that was being created was deleted at the first failed read of its only replica. That now waits a minute.

**Cost.** The VM waits for one replica to be read in full. A mark that an earlier release stored is not cleared, as nothing shows that no copy began.

**Wrong guess.** I gave mending an event of its own, but Boost.Describe takes at most 52 names. It logs `cleared`, with a detail.

**Tests.** `Damage/ReadOutage` and `Damage.HalfACopyIsNeverTakenForMended`, and the simulator's fault `read_outage`, which strikes all hosts at once.
