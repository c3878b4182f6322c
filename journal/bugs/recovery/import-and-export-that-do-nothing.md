# An import or an export exited 0 and was useless

Found by the tester `operator`, a model. Cases: `import-over-a-copy-that-has-run-does-nothing`, `export-of-a-half-imported-vm-succeeds`.

## How it showed
A second restore over a copy that had run said that it was imported, and changed nothing. The tester `leads` found that a half-imported VM could be
exported, and that no import took the result.

## Cause
Repeated parts and a repeated end were taken for a resumed import for the VM's whole life. The export never looked at the state that it had saved.

## Fix
They are repeats only until the copy is started or restarted, and get 409 afterwards. The export reads its state image before it writes the manifest.

## Test
`test_an_import_is_a_repeat_only_until_the_copy_has_run` in tests/test_import_repeats.py, and the end of
`test_a_page_that_changes_after_its_check_never_reaches_the_copy`.
