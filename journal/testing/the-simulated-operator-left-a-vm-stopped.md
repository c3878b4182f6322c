# The simulated operator left a VM stopped

Seeds 102002621 and 102038588 ended with a ring's VM silent. Keel was right: the VM was stopped. The simulator's operator had sent a stop and then a start, and after an outage of etcd the stop landed last.
The trial took a stopped VM for one at rest, and went on to time its answers.

The real API drops a command whose client has gone, and writes even an unchanged goal so that nothing earlier can land after it. The simulated operator now does the same, and a stopped VM is not at rest.
No limit, load or seed changed.

## Seed 102030052

It fails on 46643bc4, and 06ba34ec sends it another way. There, damage destroyed the end of the primary's log, and both other replicas became suspect, so the operator recovered the VM by force.
The surviving checkpoint had a swap open, under a number that the bank had applied. After a forced recovery nothing shows that the two are the same swap, so the VM halted, as it must.
The remedy is an export and an import, which the simulated operator does not know. So a rare seed can still end in that way, with the reason in the VM's status.
