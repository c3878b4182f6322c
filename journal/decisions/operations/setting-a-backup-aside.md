# Setting a backup aside

**The problem.** A lost cluster never says that its VMs are deleted. So deleting a restored copy ended its original too, or every later restore would have brought that VM back. But an operator also deletes a copy in order to restore again, and a prune then dropped the only backup.

| Option | Why not, or why |
|---|---|
| Mark nothing unless the copy has run | [An earlier bug](../../bugs/backups/a-restore-of-many-had-the-wrong-vms.md) returns: a VM whose held copy was deleted on purpose comes back with each restore |
| Tell every host whether the copy has run | It needs a field in the orders, which is still a second late |
| **A weaker mark, which selectors heed and prunes do not** | Chosen |

A host that does not know that the copy has run, and has a base, writes the weaker mark. Only the holder can know, and its mark outranks the others. So every gap in knowledge keeps data.
Commands of earlier releases do not know the new mark, and so keep the objects too. `prune --deleted --id` drops them.
