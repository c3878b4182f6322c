# A former next hop replayed old payments

Found by a tester (a model).

**How it showed.** A peer without timestamps sent 2,000 payments, the router changed its next hop, and the connection carried nearly 4 GiB more. After a move the guest read those payments again, and missed 2,000 others.

**Cause.** An edge kept its last packets with no limit of age, and gave them to each guest that started. By then their numbers had come round.

**Fix.** The primary counts laps of the VM's traffic in its state, and announces those that have committed. An edge marks each packet with the lap, and both it and the primary drop one that is four laps old. An age in seconds would be wrong both ways: 4 GiB took 7 s, and a VM may be stopped for hours. A word such as "forget up to this packet" would never reach an edge that is cut off, which is the usual reason for a new next hop.

**Test.** `NetworkDevice.APacketIsTooOldLongBeforeItsNumbersComeRoundWhicheverWayTheBytesGo`, `NoLapEndsWithoutACommit` and `TheEdge.ButNoneFromSomeLapsAgoThoughItHasMissedThoseBetween`.

**Cost.** A few bytes of state every 5 s of traffic. An edge replays nothing that came while the primary was of 0.7.0, so in mid-upgrade a peer may wait for its own timeout.
