# A cut-off original went on confirming after its replacement

Found by a developer (a model), by reading.

**How it showed.** Two of an original's hosts were cut off from the rest and from etcd, but not from clients. `accept --replace` exited with 0 and freed the copy, and the original confirmed work that the copy would never have.

**Cause.** The review asked only the original's holder whether it had heard, and took silence for a yes.

**Why nothing can close such an original.** A VM commits with two replicas and no lease store. So up to the first message that crosses the cut, those two hosts see exactly what they would in an outage of etcd and the third host, through which they must go on.
Any rule that stops the one stops the other. And to the review they look exactly like hosts that have died. So only an operator can know, and the copy must wait for that word.

**Fix.** The review asks all the original's hosts. It frees the copy only if the holder has heard or is declared lost, and the hosts that are silent or follow an earlier holder make no quorum. Its tries outlast a failover, whose heir reads the word in the record.
Otherwise it refuses with `original_unaware`, and names the hosts. The fence at the banks stays, and the command can be repeated.

**Cost, and what is left.** An original whose hosts have died needs `keel host lost` before its copy runs. An original that was deleted with `--accept-loss`, or is in another cluster, is still the operator's to switch off.

**Tests.** `test_no_copy_replaces_an_original_whose_hosts_are_cut_off`. Two tests of rebuilds, which replace an original whose hosts are dead, now declare those lost first.
