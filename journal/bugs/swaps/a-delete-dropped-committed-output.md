# A delete dropped committed swaps and calls

**Found by** a tester (a model). Cases: `prune-drops-confirmed-payments`, `prune-drops-a-running-workers-swaps`,
`a-stopped-caller-is-said-to-have-no-primary`.

**How it showed.** The bank was down, and a running VM had confirmed five payments. `apply --prune` deleted it and exited with 0. A healthy stopped VM
that only made calls was refused instead, as having no primary.

**Cause.** Only the command checked, from counts that could change before the delete, and only for a VM that had stopped or exited. It took an empty
list of streams for a missing primary.

**Fix.** The API passes a delete to the holder, unless it accepts the loss. The holder keeps new requests out, lets the guest finish, brings it to
rest and asks `pending_outputs` and the owed list. It changes the record only then, on condition that its generation is still the latest. If that
change has an unknown result, the guest stays at rest until another write has fenced it, so no timer ends the seal. A holder of 0.5.0 cannot seal, so
its counts decide.

**Cost.** A delete needs a primary and one commit. For a busy guest it takes 3 s, and a refused one keeps requests waiting for up to 3 s. If the lease
store fails in the middle of a delete, the VM rests until it is back.

**Test.** tests/test_pending_output.py.
