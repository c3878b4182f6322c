# Ordinary programs and roots were refused

**Found** in cases from an earlier review by a model, and for attributes by the tester `guests`, also a model.

| Case | Cause | Fix |
|---|---|---|
| `localhost-does-not-resolve` | A VM had no `/etc/hosts`, or the empty one of `docker export` | The kernel then gives one that names `localhost` |
| `drops-privileges` | `setuid`, `setgid` and `setgroups` gave `ENOSYS` | They succeed for root. Any other id gives `EPERM`, and a line on the console |
| Python's `shutil.copy2` | Extended attributes gave `ENOSYS` | They give `EOPNOTSUPP`, as a file system without them does |
| `odd-roots-refused` | A hard link to a device had nothing to link to, and a folder's holes counted towards its size | The link is left out too. A file that fits only without its holes is packed in the pax format |

It costs nothing. A program still cannot become another user.

**Tests.** `tests/test_ordinary_roots.py`, `Root.AHardLinkToADeviceIsLeftOutWithIt` and `Root.AFoldersHolesTakeNoRoom`.
