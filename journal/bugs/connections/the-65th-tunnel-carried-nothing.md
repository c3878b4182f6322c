# The 65th tunnel was welcomed and carried nothing

Found by a tester (a model).

**How it showed.** 72 commands said that they were ready, and 64 worked. A move then silenced 8 of those.

**Cause.** Each edge and the primary had their own limit of 64, and only the edge answered.

**Fix.** The primary takes every tunnel that an edge has welcomed. An edge's limit is for each holder, and is four times as high for a tunnel that comes from another host.

**Test.** `NetworkDevice.EveryTunnelThatAnEdgeHasWelcomedIsServedWhileItHasAUse`, and `TheEdge.TunnelsAreBoundedForEachHolderAndThoseOfAFailedHostStillFit`.

**Cost.** None.
