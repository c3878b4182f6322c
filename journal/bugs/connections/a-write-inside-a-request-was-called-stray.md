# A service that wrote only inside its requests was called stray

Found by a tester (a model).

**How it showed.** A `between-requests` service wrote to a queue and then answered. Every restart was refused for the rest of its life.

**Cause.** A payment was dated by its packet, which can leave epochs after the reply.

**Fix.** The kernel sends a note within each write to a connection that it has dialled. Once the primary has had one, packets of such connections are no payments. The runner does not count the note as output, or it would cut an epoch before the write's own packet.

**Test.** `test_a_service_that_writes_only_inside_its_requests_can_be_restarted`, and `NetworkDevice.AKernelThatReportsWritesDatesItsPaymentsByThose`, which also has a kernel that sends no notes.

**Cost.** One call to the runner for each such write.
