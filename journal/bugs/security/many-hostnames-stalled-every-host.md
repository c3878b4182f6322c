# Many hostnames stalled every host

Found by a tester (a model). Cases: `viewer-of-hostnames-prevents-failover` and `many-hostnames-stall-every-host`.

**How it showed.** With thousands of hostnames, one change stalled all hosts, and a viewer that polled the list prevented a failover.

**Cause.** The thread that renews leases parsed, copied and encoded every record at each change, and built the list for each caller.

**Fix.** A host parses only records whose text has changed, and other threads share one snapshot. The file is written in the background. The worker builds the
list once for each change, and streams it to all who ask.

**Cost, and what is left.** A host still reads all records from the lease store after a change, and parses all when it has no copy.

**Tests.** `Hostnames.AChangeLeavesTheOtherRecordsAsTheyAreAndOnlyTheLatestCopyIsWritten`. No test times the listing.
