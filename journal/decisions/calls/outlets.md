# Several outlets

## The problem
A cluster could send to one service. With several, a dead one must hold up no other, and everything that compares a VM with its
stream (a takeover, a forced recovery, an import) must stay exact. Only the chosen options were built.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is a VM's list? | In its program's environment, so it changes in the restart's checkpoint | The record: it could not change together with the program, and a program that calls `keel_swap` would change banks in mid-run |
| How does a guest name an outlet? | By its place in that list, which is also the top byte of a swap's number. Released guests have place 0, so they see the numbers they always did, and can be pointed at any outlet | A field in `keel_event`, whose layout is released |
| How many open swaps? | An equal share of 1,024 | One pool, which a dead bank would fill; 1,024 each, which could overflow the 64 MiB state image |
| An HTTP service's numbers | A book for each outlet, which is right for one counter or several | One book: with a counter for each bank, an old number would get the other bank's verdict |

## What one outlet must know of another
The first design treated the streams as independent. That is wrong wherever the VM may have forgotten work: an instruction that the
lost history paid at one bank can be paid at another the second time, and neither stream shows it.

- After a forced recovery no ceiling is lifted until every outlet of the host has agreed. It must be every outlet, not just the VM's,
  since the lost history may hold a restart with a new list.
- For the same reason, the import of an original that has ended asks every outlet.
- An ordinary failover forgets nothing, so there the streams are independent.
- A takeover by suspects asks only the outlets that its log shows the VM to have had. That case is every site's power cut, and asking all would let
  one dead bank keep all VMs down.

## Found on the way
A held copy's stream could send once its acceptance was recorded, before that was committed. It now waits for the commit.
A stale suspect asked only the outlets that its own log named, though a fresher log could hold a restart onto another. It now asks all of them
if another replica is fresher.

## What is left
Hosts do not watch the expiry of the certificates of an outlet that has its own. A host that is asked whether it reaches a VM's outlets pings all of its outlets.
