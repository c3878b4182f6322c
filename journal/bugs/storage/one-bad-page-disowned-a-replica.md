# One bad page disowned a replica

Found by the testers `store` and `core`, both models, with `two-bad-bytes-and-a-reboot-lose-the-vm` and `k11-commit-on-one-disk-during-repair`.

**How it showed.** Two hosts had one bad page each, and the third rebooted. Or a backup was being repaired for three bad pages when the primary lost its disk. Either way the VM was lost although every page survived.

**Cause.** A damaged replica was no source of anything, and its repair began by dropping its log.

**Fix.** The mender of [the passing read error](a-passing-read-error-ended-a-vm.md) asks the other hosts for each bad page by its recorded sum. A sum names the content, so the exchange needs no generation, lease or
holder, and a stale or damaged replica can answer. The replica ignores `CopyBegin` until a page has not been found for a second.

**Cost.** Two new messages, which older hosts ignore. Where mending fails, the copy begins a second later and reads the replica a second time.

**What is left.** A page cannot be mended if every other host has changed it beyond the end of this replica's log. [A damaged leaf](a-damaged-index-could-not-be-mended.md) was the same at first. A copy then repairs it, as before, and for that
time the replica's last commits may be on the holder alone.

**Tests.** `Damage.TwoReplicasWithDifferentBadPagesMendEachOther` and `Damage.TheOnlyOtherLogIsNotGivenUpForOneBadPage`. Four older scenarios reported damage that was not there, or that is now mended, to provoke a copy or a
move. They now have real damage that nobody supplies a page for.
