# Deleted files did not fit twice

Found by the tester `store`, a model, with `deleted-files-of-a-half-full-store-never-come-back`. The tester `assumptions`, also a model, read that systemd would kill a long write-back.

**How it showed.** The files of stores that took over half of their volumes were deleted. They were never written back, and SIGTERM then dropped the only copy.

**Cause.** A deleted file keeps its blocks while it is open, and was copied whole. The way out made one try.

**Fix.** Each part of a deleted file is punched out once the draft has it durably, and the draft is kept between tries. A file that was only moved, and does not fit twice, is linked back.
A daemon that has the only copy of a file goes on trying and does not exit, and the unit has no limit on a stop.

**Cost.** A sync for each 64 MiB. Only SIGKILL ends a daemon that cannot write its files back. The API is still closed during a write-back, so only the host's log says why it waits.

**Tests.** `test_files_are_put_back_where_a_second_copy_does_not_fit` and `test_a_host_does_not_exit_with_the_only_copy_of_its_files`. The unit's setting was not run under systemd.
