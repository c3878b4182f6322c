# The simulated operator left a VM stopped

Seeds 102002621 and 102038588 ended with a ring's VM silent. Keel was right: the VM was stopped. The simulator's operator had sent a stop and then a start, and after an outage of etcd the stop landed last.
The trial took a stopped VM for one at rest, and went on to time its answers.

The real API drops a command whose client has gone, and writes even an unchanged goal so that nothing earlier can land after it. The simulated operator now does the same, and a stopped VM is not at rest.
No limit, load or seed changed.

Seed 102030052 had been reported to leave a VM silent for good, on 46643bc4. It has passed on every later commit that was tried.
