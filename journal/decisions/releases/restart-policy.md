# Restarting a program by policy

## The problem
A service that crashed stayed down until an operator came. To start it again a host needs the program, and in a VM without a root the only
copy was the running one, whose data the guest had changed. Only the last option was built.

| Where to keep the file | Why not |
|---|---|
| Nowhere: a policy needs `--root` | Leaves out every guest with a raw disk |
| The state image | Each takeover reads all of that, and each snapshot writes it again: 7 MB for a small Go program |
| The end of the disk | A disk's size is fixed, and all of it is the guest's |
| **Pages of the memory image that the guest cannot reach** | It costs that much of the VM's memory. The pages never change, so they cost no checkpoint and no resume |

The file is kept, not the loaded image, so that each start gets new random bytes. A program may seed its ids from those.

## No trial
An operator's restart tries the new program so as not to lose the old one. Here the old one has ended, and a trial would only hide the
console of a program that keeps crashing. These restarts are not among the 64 that a VM remembers either, or a crash loop would make it
forget an operator's, and do that one twice.

The count is a variable of the program, so it needed no new event or message. The back-off is only in the primary's memory: a failover resets it,
which costs a few early tries.
