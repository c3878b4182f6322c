# An urgent byte became part of the payment

Found by a tester (a model).

**How it showed.** After a peer's `MSG_OOB`, a program read `1100 to bob` where Linux gives `100 to bob`.

**Cause.** The stack ignored the urgent pointer.

**Fix.** The byte is acknowledged and left out, unless the socket has `SO_OOBINLINE`. The pointer may lie beyond its segment.

**Test.** `Receiving.AnUrgentByteIsLeftOutUnlessItIsWantedInline`, and `test_a_program_learns_its_address_and_its_connections_state_and_reads_no_urgent_byte`.

**Cost.** None.
