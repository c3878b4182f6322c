# Declaring a host lost, and replicas that no record explains

## The problem

Two things can no longer be decided by the cluster. After a power cut, a VM whose third host is missing cannot tell "a disk
was put back" from "there was no later commit", and must wait. And a replica whose record is missing may be the only copy of
a VM: with an emptied lease store, `status` showed a healthy cluster of 0 VMs, and a create under the same name deleted all
three replicas. Both now need an operator, who needs to be told and needs a command.

The options below were weighed by reading and reasoning. Only the chosen ones were built, so there are no comparative figures.

## Where "lost" is stored

| Option | Verdict |
|---|---|
| Let `host remove` mean lost | No. Removing is routine and vouches for nothing; declaring a host lost can lose commits if the operator is wrong |
| A mode in the host's record, beside the life record | The controller and the views read that record already. But it takes two writes, and a host that starts between them is left marked |
| Only the life record (chosen) | One compare-and-swap, which the host's next start undoes. `status` pays one more listing, in parallel, and the controller one while a host is silent |

The life record is read before the hosts are asked, so a host that starts too late to answer fails the swap. The plan gives
the records' revision and the acceptance repeats it, so a delayed request cannot hit a host that has been back.

Silence towards the asked host is weak evidence, since the asked host may be the one that is cut off. So the command also
refuses while a primary still hears the host as a backup, or a backup still hears it as a primary.

The plan does not use the replicas' `awaited` lists to find the waiting VMs. Those are empty once the declaration is
written, so a repeat after Ctrl-C would not have waited. It lists the paused VMs whose other two replicas answer.

## Telling an unexplained replica from a new VM

A verdict needs a record that was read after the replica was reported. `status` lists records and asks hosts in parallel, to
answer within a second. Doing them in order would add a dead host's timeout to a dead store's, so it lists again only when some
replica seems unexplained. The controller gets the same order for nothing by requiring two rounds to agree.

The metric comes from the controller. Counting on each host would cost a read for each replica at each scrape, and steady VMs
are meant to cost the lease store nothing.

A create asks every host about its name. The controller's last view would be free, but `--hosts` bypasses the controller
and the view can be seconds old. The cost is one small survey for each create, and half a second while any host is down.

One fault was found only by a test that failed now and then. With the record missing and the VM's hosts off, the name looks
free, and the new VM began at generation 1. A host that remembered the old record at generation 2 took the new one for stale,
and the new VM never ran. The same survey now returns what each host remembers, and the VM starts above that. Ordering records
of different ids by revision would also cover hosts that do not answer, but revisions fall in a restore, so it was not built.

## Other paths that could delete data

- The sweeper only removes tombstones, and only when every host answers and none has a replica of that name. A replica that
  appears later is unexplained, and kept.
- `host remove` judged by records alone. With a record missing, it would forget a host that held that VM, and no rebuild would
  ask it. It now asks the host too.

## A new address, and a new rack

Addresses were refreshed by a listing that slows to once a minute. Reading a host's record when it connects to us would miss
hosts that it has no reason to call, and races with its registration. So the side that needs the address reads it: whoever has
dialled a host in the last 2.5 s reads its record every 250 ms. That is four batched reads a second from each peer of a dead host.

The protocol knows nothing of racks, so the views and the metric check them, and `vm show` reads its members' records afresh.

## Details that the manual leaves out

Hosts that have not heard of a deletion could still run the VM. So its name is reused only once a quorum of its members have dropped
their replicas, and any lease has ended. The controller removes a tombstone once every host has shown, twice and an hour apart,
that it has no replica of that name. One host that is down therefore keeps all tombstones.
