# A resumed import kept a damaged page

Found by the tester `operator`, a model. Case: `resumed-import-keeps-damaged-pages`.

## How it showed
A byte of disk.img changed between the check and the upload. The command failed and advised running it again, and that finished a VM with the wrong
byte.

## Cause
Parts were sent as they were read, the digest was compared at the end of the file, and a part is never written twice.

## Fix
The check keeps each page's share of the digest, and the upload compares every page with it before that page joins a part.

## Cost
The command holds 2 MiB for each GiB of the export.

## Test
`test_a_page_that_changes_after_its_check_never_reaches_the_copy` in tests/test_import.py.
