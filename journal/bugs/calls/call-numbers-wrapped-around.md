# Call numbers would wrap around after 168 rebuilds of etcd

**Found by** a tester (a model), by reading.

**How it showed.** Only in the simulator, where a VM with a generation over 2^24 cannot get a call through to another.

**Cause.** A call's number at its callee, and a request's ticket, have 24 bits for the generation. Each rebuild adds 100,000 to that. From 2^23 on, the guest's kernel would also take an abandoned request's ticket for an error.

**Fix.** Tickets need only differ from recent ones, so they wrap around at 63 bits. Call numbers must rise, so such a VM's calls to VMs get 503 `not-sent`, with the reason. Wider numbers would change the inbox's format and API.

**Cost.** A limit of 167 rebuilds for a cluster whose VMs call each other.

**Test.** `CallingVm.AGenerationWithNoNumbersLeftIsToldSo`. The tickets have none.
