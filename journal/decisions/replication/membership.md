# Changing members without stopping the VM

The first design made a membership change a kind of takeover: raise the generation, settle on the new
members, then swap the record. If the swap's outcome was unknown, commit nothing until a fresh claim succeeds.

## The flaw
That last rule breaks the fourth promise. A running VM is to need only its replicas, but one whose repair
happens to be in that step when etcd goes down commits nothing until etcd returns. After a rack loss, 1,200
repairs run just when etcd is likeliest to be unwell. This was found by reading, before any code.

## Options
1. Keep the rule, and accept the stall.
2. Go through four members, adding one and then removing one. Adjacent majorities always overlap, but it
   takes two swaps, and three of four must answer in between.
3. While the swap is undecided, require a majority of both the old members and the new, for commits and for
   the lease. This is Raft's joint consensus, with etcd in place of the log entry.

The third is safe under either outcome, so there is nothing to wait for. Going from ABC to ABD, A and B
alone suffice, and A and C alone never do.

It also makes the rise in generation needless. A claimant swaps the same record. If it is first, the
member swap fails, and it fences a majority of the old members, which every joint commit includes. If it is
second, it fences a majority of the new, which held every commit before the swap was sent. So a change
costs one request to etcd and no fence, and output does not pause.

The lease needed the same care as commits. A grant from the leaving member must not be all that keeps the
guest running once a claimant can ignore that member. The swap therefore waits until the new members' own
grants cover the deadline that the runner already has.

## What followed
A takeover now never changes members. In a move to a new host, that host claims as a non-member, commits on
the old three, resumes, and only then swaps itself in. One etcd write is inside the gap that clients see,
not two.

Operators and the controller do not drive these steps. They write a goal into the record, and whoever holds
the VM works towards it, so no operation has an owner that can die.

## No watches
Every host watching every record would send 400 claims to 180 hosts, 72,000 events, in the middle of a rack
failover. Instead a fence carries the record, a writer tells the few hosts concerned, and a host that doubts
its copy reads it again. A stale copy costs one failed swap.

## Details that the manual leaves out

A takeover that finds a proposal with no outcome must hear from a majority of the new members too: the newcomer, both members that stay if neither is suspect, or all three old ones.
