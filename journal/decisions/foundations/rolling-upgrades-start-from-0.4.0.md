# Rolling upgrades start from 0.4.0

## The problem
Release 0.4.0 worked beside hosts of 0.2.0 and 0.3.0. Several known losses were faults of those hosts' running code, which no new release can mend: a late
request that ran again, a lost commit that went unnoticed, a recovery that lost more than it had shown. Some 25 places in the code asked for the level
or a peer's version, and the restart had a whole second form for level 4.

So this release has wire versions 6 and 7 only. The data of every release must still open, and a cluster of an earlier one has a seal whose level is 4 or 5.
Something has to raise it, and no old daemon can, since it has no version 6.

## Options
| Option | Why not |
|---|---|
| Exit, and tell the operator to go through 0.4.0 | Stored data would then not open in this release |
| Run at level 6 whatever the seal says | The seal would still admit a daemon of 0.3.0, on a disk that has since been given level 6's formats |
| The first new daemon raises the seal at once | Old daemons exit when they read it. One host that is upgraded by the usual rolling procedure would stop the whole cluster |
| Raise it once every host's record has the new version | One machine that does not return would keep all VMs down until an operator declared it lost |
| **Raise it once no older daemon answers** | Chosen |

A new daemon below level 6 begins no life, so it uses up no evidence and keeps its store's format (one of 0.1.0 is migrated as it opens, as before). It writes only its host's record. It then dials each host whose record
has an older version, and swaps the seal if none completes a handshake.

Silence is a guess, but no right answer rests on it. A daemon that was only frozen or cut off cannot talk to new hosts, exits when it reads the seal, and
has its leases waited out as in any failover. Hosts of 0.4.0 count as older too: they can talk to both sides, and would pass level 6's formats to a host of 0.3.0.

## The kernel of 0.2.0
A guest's kernel is part of its memory, so no host can mend it. That of 0.2.0 answers 200 to other fields under a swap number that it has used and forgotten. Refusing
to run such a guest would lose its memory, which must stay usable. So it runs as it did under its own release, and `raise-level` refuses by name until it has been restarted.
Until then, or if its export is imported later, it has its fault, and `keel vm list` marks it.

## Tests
`test_an_earlier_release_is_upgraded_on_all_hosts_together` replaces the rolling upgrades from 0.2.0 and 0.3.0, and the rolling upgrade from 0.4.0 has the
steps of both. `test_older_hosts.py` and the two tests of imports below level 6 went with the mixed clusters that they ran.
