# Retired hosts took the audit trail with them

Found by the tester `access`, a model: `retiring-hosts-loses-audit-trail`.

**How it showed.** Three hosts were drained, passed `ok-to-stop`, and were removed and stopped. The lines that only they kept were gone, and `keel audit` exited
with 0.

**Cause.** Those commands looked only at replicas. Copies of audit files moved at a repair every 15 s, and only after the record of a keeper had gone.

**Fix.** The host that answers `ok-to-stop` or `remove` first lists the files of every host that is up, and copies those of the leaving hosts to others: to two
racks for a stop, and three for a removal. It uses only calls that older hosts have. A host that is drained for removal is chosen last as a keeper.

**Cost.** Both commands make one call to each host, and take half a second longer while a host is down. They refuse if no other host can take a line, or if a
leaving host is up and cannot read its files. A host of 0.3.0 that answers them copies nothing.

**Test.** `test_hosts_that_are_retired_leave_their_lines_behind` and `test_a_host_with_the_only_copy_of_a_line_may_not_stop`, in tests/test_audit.py.

**A file that is lost all the same.** `keel audit` knew only the files that hosts listed, so it could not tell. Each file's name now goes into the lease store once it
has a copy, for one write, and the command names those that no host has. `test_it_tells_when_every_copy_of_a_file_is_gone` shows it.
