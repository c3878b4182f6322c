# A closed standard stream ended guests

Found by the tester `assumptions`, a model, with `closed-standard-input-kills-the-hosts-guests`.

**How it showed.** A host that was started with `<&-` or `2>&-` was ready, and every guest that came to it crashed for good.

**Cause.** keeld's first file took the free number and was closed on exec. The runner's userfaultfd took it next, and the sandbox closed that as a standard stream. The guest's memory then read as zeros.

**Fix.** keeld, `keel` and `keel-bank` open `/dev/null` on any closed standard stream, first thing. Runners inherit theirs from the first two. It costs nothing.

**Test.** `test_a_host_with_a_standard_stream_closed_runs_guests`.
