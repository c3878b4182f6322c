# Equal loss on all links deposed primaries

Found by the tester `distance`, a model. Cases: `loss-for-all-moves-vms`, `own-load-is-taken-for-a-bad-link-again`.

## How it showed
At 15% loss on every link, two VMs changed their primary 6 to 10 times in 30 s. Under 0.3.0 they stayed.

## Cause
A holder goes by how its own links have been for a while, but by the last half second of the link between its backups, which is often lucky.

## Fix
A backup reports its longest wait of the last 3 s. In one run of the case no primary then let go, and two lost their leases.
The second case had [another cause](own-load-passed-for-a-bad-link.md).

## Test
`Sickness.LinksThatAllLosePacketsMoveNothing`, which was not run without the fix.
