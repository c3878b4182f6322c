# An export with releases was imported below their level

Found by the tester `operator`, a model. Case: `level-5-export-is-imported-at-level-4`.

## How it showed
A host of 0.2.0 took the import, and changed the program without the list of releases. After the upgrade, `--back` started the wrong one.

## Cause
Only a holder of 0.3.0 checked the level.

## Fix
The command checks the cluster's level before it creates the VM. Raising the export's format would also have stopped the command of 0.2.0, but that of
0.3.0 too, which imports these rightly.

## Test
`test_an_export_with_releases_is_not_imported_below_their_level` in tests/upgrade/test_rolling.py.
