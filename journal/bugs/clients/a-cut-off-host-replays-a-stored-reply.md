# A host that is cut from etcd replays a stored reply under old terms

Found by a tester (a model). It is open.

**How it shows.** After `--client-ca` or `unexpose`, a caller without a certificate repeats an earlier request, with its key and credentials, at a host that has missed the change. It gets the stored reply, where other hosts give 403 or 404. Nothing runs.

**Cause.** A VM answers known keys before it checks the age of the gateway's record.

**Why the plain fix was not made.** A gateway that is refused routes the request anew. If the hostname has moved, that is to another VM, which would pay the key again. The VM cannot tell a move from an `unexpose`, since it hears only that it has lost the name.
A fix must have the gateway catch up and judge the caller, and then still give the first VM's reply.

**Test.** `test_it_gives_no_stored_reply_to_one_whom_the_latest_terms_keep_out`, which is expected to fail.
