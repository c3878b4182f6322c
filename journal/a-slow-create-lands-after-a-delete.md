# A slow create lands after a delete

Found by the tester `drains`, a model. Case: `slow-create-pays-after-delete`. It is open.

**How it shows.** A 12 MiB job was created on a disk of 3 MiB/s, and the command got Ctrl-C after 1 s. `vm delete` found nothing at 4.6 s, and the job paid at 10 s.

**Cause.** A create looks for its caller before it stores the program, and not again before it writes the record.

**Not tried.** It could look again. But a caller that times out on so slow a disk would then have each try thrown away, where it now finds its VM at the next.

**Test.** `test_a_create_whose_caller_has_left_does_not_land_after_a_delete_that_found_nothing`, expected to fail.
