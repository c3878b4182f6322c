# A sparse file lost its long name in a root

Found by the tester `programs`, a model. Case: `long-name-of-a-sparse-file-is-cut`.

## How it showed
Two large files with holes, and names of 110 bytes, became one file with a name of 98. The command exited with 0. It came with the packing of holes,
in [ordinary-programs-refused.md](../guests/ordinary-programs-refused.md), and was in no release.

## Cause
libarchive's pax writer puts a long path in a `path` record, shortens it for the old header, and then writes that short name as `GNU.sparse.name`,
which its reader prefers.

## Fix
Where there is a `path` record, the other key is renamed to one that readers skip.

## Test
`Root.AFileWithHolesKeepsALongPath`.
