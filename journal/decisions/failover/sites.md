# Sites

Placement knew only racks. With three racks of six lost, 155 of 300 VMs paused, and 23 had no replica left.

## Where the rule lives
| Option | Why not, or why |
|---|---|
| A quorum that must span two sites | The holder would need every member's site, and the takeover's rules would all change. After a declared loss it would pause a VM for the loss of one host |
| Name each site as one rack | It worked, but a spare could then share its seat's real rack, and nothing could be repaired after a site's loss |
| The controller keeps the three members in three sites (in use) | Any two of them then span two sites, and no rule of quorums changes. A change of members replaces one host by another in its own site or a fourth, so it holds throughout |

The price is that after a declared loss, and for a VM that has yet to be spread, two replicas in one site can commit alone. Repair therefore puts the third copy beside the backup, not the primary.

## What a declaration is
At first a site was to count as lost once all its hosts were. But then `keel host lost` for a site's last host would give up the rule unasked, and only the controller reads that mark.
So `keel site lost` also marks each host's own record, which every user of the hosts' sites has read already. A host that registers writes its record anew, so a site that returns needs no second command,
and the next outage needs a new declaration. A mark that lands just after a host has started is taken back within 3 s.

A preferred site could have been a label, with no new command. It is a field, so that a misspelt site is refused. A VM returns only after it has had one primary for a minute:
the controller cannot see why a holder let go, and would otherwise hand a VM straight back to a host with a bad link.

## The bench's delays
Three sites 2 ms apart, at 3,600 instructions a second, had given needless failovers by the hundred. The relay had one thread. With four it still failed on 12 shared cores, and its new count showed why:
it lost 18% of the packets, and held most others too long. A profile had those cores full, 28% of them in the hosts' API threads, which do the TLS handshakes: late answers make the generator open more connections,
whose handshakes starve the relay. So that run measures the machine. At a quarter of the rate the relay lost nothing, and no VM moved needlessly.
These runs shared their machine with compilers, so their times say nothing.

## Tests
`keel-sim --sites` is a separate kind of seed, so the old seeds still draw what they did.
