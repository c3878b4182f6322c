# A reload failed a host's VMs over

Found by a tester (a model).

**How it showed.** A host with 40 HTTPS outlets got SIGHUP for a new token, and its VM failed over.

**Cause.** The reload ran on the core thread. An outlet with no `ca` parses all of the system's authorities, and 40 of them outlast a lease.

**Fix.** The files are read on a thread of its own, so no file's size or delay can hold up the core. The first version also swapped the outlets there, under their lock.
But a step of the core holds a reference to an outlet's terms, which its next look-up could then have freed. So the core does the swap.

**What is left.** Each such outlet still has its own copy of the authorities, so a start and a reload take that long. One shared store would have to be passed through every outlet's loading,
since a store that outlasts a reload would go on trusting an authority that has been removed.

**Test.** `test_a_host_serves_its_vms_while_it_reads_its_files_again`, in which an authority's file is a pipe.
