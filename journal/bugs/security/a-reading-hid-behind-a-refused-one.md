# The audit trail missed a reading of a console

**Found by** a tester (a model).

**How it showed.** An operator's request for the console of a VM that did not exist yet was recorded as refused. Her successful reading a moment later was not recorded.

**Cause.** Any request with `after` passed for a part of the last recorded one, even if that had failed, or had read another VM of the name.

**Fix.** Only a request with a cursor goes unrecorded, and only if a recorded reading by that certificate gave a cursor of the same VM's id.

**Cost.** Each request with `after=start` is now a line in the trail.

**Test.** `test_a_reading_of_a_console_is_no_part_of_a_refused_one_or_of_a_namesakes`.
