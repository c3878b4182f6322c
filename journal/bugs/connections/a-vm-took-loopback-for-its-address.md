# A VM took the loopback address for its own

Found by a tester (a model).

**How it showed.** A program connected a UDP socket towards its bank, read that socket's name, and registered 127.0.0.1 for calls back.

**Cause.** A datagram socket's `connect` set no local address.

**Fix.** It takes the VM's address unless the peer is on loopback. It stays bound to the wildcard, so DNS answers find it.

**Test.** `test_a_program_learns_its_address_and_its_connections_state_and_reads_no_urgent_byte`.

**Cost.** None.
