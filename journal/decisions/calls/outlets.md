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

## 256 outlets
A trial as a new user had dozens of banks, and a program could have 8. The state, the wire and the records name outlets by text, so only the guest's side knew the number.

**A swap's number** had the outlet's place in its top byte, and a negative number is an error, so places from 128 on did not fit. Running guests hold such numbers,
so the low seven bits stayed where they were and the eighth went below them. A stream now has 2^55 numbers.

**Shares.** A VM may have 1,024 swaps or calls open, and the state image is sized for that.

| Option | Open at one of 256 outlets | Dead outlets that hold up the rest | |
|---|---|---|---|
| Equal shares, as before | 4, or 32 KiB of calls | None | A bank that takes 200 ms would get 20 payments a second. And requests beyond the 4 would wait in their writes, where they keep their places |
| 128 each, within the total | 128 | 8 | |
| 128 each, and a larger total | 128 | None | 32 times the room for events |
| Half in equal shares, and half to borrow | 128, and always 2 | None, though 4 leave the others only their 2 | Chosen |

Up to 8 outlets have exactly their old shares, which old kernels assume. Each outlet may pass its share of bytes by one call, so there is also a total of 15 MiB:
15 dead outlets with a call of 1 MiB each do hold up the others. The kernel's memory of old swap numbers is divided too, so 256 books take no more than 8 could.

**Older hosts.** The outlets change only with a restart, which loads a new kernel, so no old kernel meets a ninth. The API refuses one below level 9.
A host of 0.6.0 ignores the value of `NeedsLevel`, and would index past its channel's array. So such a VM records a new event, `ManyOutlets`, which makes 0.6.0 refuse its exports and backups.

**Cost.** Each tick compared every outlet with every other, and with every open call; those are now single passes. One run, on a machine that others shared:

| | 2 outlets | 256 |
|---|---|---|
| The primary's daemon with one idle VM, of a core (2.3% with none) | 3.8% | 4.5% |
| Mean wait for a call's request | 6.8 ms | 6.8 ms |

Each outlet without `ca` parsed the system's authorities, at 35 ms and 1 MiB in a test of OpenSSL alone. They now share one reading, and adding 256 such outlets took a host 0.3 s and 10 MiB.
While one outlet is held up, the VM's hosts still ping all of its outlets.
