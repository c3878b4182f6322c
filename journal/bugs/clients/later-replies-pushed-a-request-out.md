# Later replies pushed a request out

**Found by** the tester clients, a model. Cases: `known-k30-one-dead-connection-ends-a-request-in-too-old`,
`one-holder-pushes-out-anothers-only-reply`.

**How it showed.** With replies of 16,000 bytes, one dead connection ended a request that never ran in `TooOld`. And one certificate's
traffic made the VM forget another's only reply.

**Cause.** The client waited 0.4 s before it asked again, while its own later requests used up the VM's 4 MiB. Replies kept beyond their
owner's share counted only towards the VM's total, which dropped the oldest of any owner.

**Fix.** Once 1 MiB of replies has passed a silent request, the client holds new ones back and sends it again. The VM drops replies that are
beyond a share first, also after a failover.

**Cost.** Beside a request that the guest keeps for long, an inbox gets at most 1 MiB or 2,048 replies in 0.1 s, and repeats that request as
often.

**Left.** Other processes with the same certificate use the same 4 MiB, and are not held back.

**Test.** `test_later_requests_do_not_outrun_one_whose_connection_died` in tests/test_python_client.py, and
`Replies.ThoseKeptBeyondTheirShareDoNotPushOutAnotherOwners`.
