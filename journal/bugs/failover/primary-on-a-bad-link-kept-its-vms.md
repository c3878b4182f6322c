# A primary on a bad link or a slow disk kept its VMs

Found in earlier fault runs, and by the tester `witness`, a model. Cases: `primary-with-a-bad-link`, `mtu-black-hole`, `primary-with-a-slow-disk`,
`a-sick-primary-waits-for-an-heir-without-etcd`, `a-quiet-vm-stays-on-a-stalled-disk`.

With delay, loss or dropped jumbo frames at the primary, enough small messages passed to keep its lease, and its VMs were silent for 4 s or for good.

**Cause.** Every rule asked whether a host was heard, and none how soon or at what size. The wait for a commit cannot tell, since load makes that long too.

**Fix.** Hosts time the same 9 KiB message on each link, outside flow control. A holder whose two links are slow, while its backups' link is four times as quick,
stops its guest and invites a backup to claim. An ordinary hand-over was no use, as it needs several answers over the bad link.

The simulator now leaves such a fault in force in every eighth seed. Those seeds showed three more holes, all under heavy loss:
- Heartbeats came in bursts, so a backup had no time to measure between two questions. It now starts by itself when its holder is late.
- A heartbeat or a repeated fence that had been held up for a second still bought a whole lease. It now renews nothing.
- The two links were seldom very slow together, but a request met their stalls one after another. The bar is lower while output is late.

**Disks.** Flow control keeps a slow disk's queue short, so the test for a long queue fired after 7 s. A disk that holds the guest back at an eighth of the backups' speed now counts too,
as does a stalled one under a quiet VM, and the wait is 1 s.

**An heir without etcd.** A holder without etcd asked only its heir to record the claim. It now prefers an heir that reaches etcd, and asks both backups.

**Cost.** About 18 kB a second each way between a holder's host and each of its backups' hosts, whatever the number of VMs, and their data connections stay open. It needs level 6.
A primary over 250 ms from both backups, which are near each other, does not keep its VM. A stall of one host's disk for 1.5 s can now cause a hand-over, where it took 2.5 s.

**Tests.** `BadLink.*`, `Sickness.AQuietPrimaryWhoseLargePacketsVanishLetsGo`, `AQuietVmLeavesAHungDisk`, `NorDoesItWaitForAnHeirThatIsCutFromTheLeaseStoreToo`,
`StandIn.APrimaryOnASlowDiskHandsOverAndHoldsNothingBack` and `test_a_primary_behind_a_slow_link_lets_go`. For the opposite, `LinksThatAreAllSlowMoveNothing` and `DataThatStopsForAllMovesNothing`.

Heavy loss and narrow links needed [more](a-lossy-primary-let-go-too-late.md). So did [a disk whose reads alone hang](../storage/hung-reads-silenced-a-guest.md).
