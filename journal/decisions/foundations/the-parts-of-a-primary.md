# The parts of a primary

The problem: `Primary` had 66 fields and about 120 methods in twelve files. `Restart` and `Deletion` were its friends. Promise 1 was four methods among those,
17 fields had to be reset by hand for each machine, and every kind of output was listed by hand in five places. The network was about to become one more.

| Option | Against it |
|---|---|
| Regroup the fields in structs, and keep the methods | Any method could still touch any field |
| Return effects, as etcd's raft does | Every device calls back today, so all would be rewritten at once, with nothing to compare |
| Classes with their own state, each of which knows only those before it | Built. A few hooks still point upwards: why the inbox is closed, and whether a restart holds requests |

`Primary` now has 16 fields, nearly all of them parts. [architecture.md](../../../docs/internals/architecture.md#a-primary) lists them.

## Choices within that

- **The lifecycle's stage is worked out, not stored.** The first plan was a variant with transitions. But the journal, the record and a restart each change the stage,
  and a later holder must find the same one, so a stored copy could only go stale. One function gives the stage, and the three that had their own rules use it.
- **`Guest` beside `Run`.** Untaken inputs, counts of failures and what was read from the memory all outlast a machine.
- **The order of the devices matters** in two ways. Payments are noted before replies are judged, and tables are recorded before their shared cache gives up its pages.
- **Five folders of `protocol` share one layer.** Messages carry records and statuses, and ports carry messages. Parting them needs a folder of bare types, and would touch most includes for no rule that anybody breaks.

## That nothing changed

The simulator's traces have every message and event with its time. They were compared before and after for 310 seeds, with rings of calls, sites and backups among them.
All were equal but for the sums of state pages in a few copies, since some events now stand in another order within their checkpoint.
