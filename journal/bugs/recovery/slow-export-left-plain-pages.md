# A slow export left plain pages on the disk

Found by the tester `access`, a model: `slow-export-leaves-plain-pages-on-disk`.

**How it showed.** After the VM was deleted, 23,806 of its pages could be read from a nameless file in `data_dir`.

**Cause.** Pages that the VM overwrites before the client has read them wait in that file, and were not encrypted.

**Fix.** The file is encrypted with the store's cipher, under a random key that is only in memory and goes with the export. Places in the file are used again,
so the keystream's position is counted apart.

**Cost.** Two passes of AES over what is spooled.

**Test.** `test_pages_that_wait_for_a_slow_client_are_not_on_the_disk_in_clear` in tests/test_export_room.py.
