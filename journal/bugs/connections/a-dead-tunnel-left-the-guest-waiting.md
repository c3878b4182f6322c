# A killed tunnel left the guest waiting for ever

Found by a tester (a model).

**How it showed.** `keel connect` was killed and started again. The guest's reader still waited on the old connection 45 s later.

**Cause.** The primary forgot a silent tunnel and kept its connections, for which no other session may speak.

**Fix.** An edge tells each primary of the next minute that a tunnel has hung up. Its connections are reset if it has not dialled again within 15 s, or within 10 minutes if it has only fallen silent. Time without a lease does not count.

**Test.** `test_a_guest_learns_that_its_tunnel_was_killed`, `NetworkDevice.ATunnelThatStaysAwayLosesItsConnections` and `ButNotOneThatHangsUpAndDialsAgain`.

**Cost.** A tunnel that is frozen or cut off for over 10 minutes now loses its connections.
