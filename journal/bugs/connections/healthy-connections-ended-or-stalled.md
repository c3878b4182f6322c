# Healthy connections ended or stalled

Found by a tester (a model).

**How it showed.** A bank whose keep-alives had no timestamps ended an idle connection. Fragmented segments never arrived. A tunnel reset an idle connection in an outage of 82 s. From reading, a path that drops large packets with no ICMP stalled one for good.

**Cause.** The stack dropped segments without timestamps, as RFC 7323 advises and Linux does not. Nothing joined fragments. The tunnel's outer sockets had the cluster's own keep-alives. Only ICMP lowered the MTU.

**Fix.** Such segments are taken. Edges join fragments that do not overlap. An outer socket has Linux's times of two hours, until the guest sends a keep-alive of its own. After four timeouts in a row the MTU falls to 1,280, and after six to 576.

**Test.** `Receiving.BytesWithAnOldTimestampAreRefusedButAPeerMaySendNone`, `TheEdge.JoinsFragmentsUnlessTheyOverlapOrAreOld`, `Tunnel.AnIdlePeerIsProbedSoonOnlyIfTheGuestProbes` and `Ending.APathThatSilentlyDropsLargePacketsIsTriedWithSmallerOnes`.

**Cost.** A connection that had much in flight during an outage of 3 s uses smaller packets for ten minutes. Fragments that reach different hosts are still lost.
