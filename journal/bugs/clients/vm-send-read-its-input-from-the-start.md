# `keel vm send` read its input from the start

Found by the tester `clients`, a model. Case: `send-reads-stdin-from-its-start`.

**How it showed.** A script read and paid a file's first line, and gave the rest to `vm send VM -`, which paid that line again. A socket could not be read at all.

**Cause.** It opened `/dev/stdin`, which opens a file anew.

**Fix.** It reads descriptor 0, as `run` and `apply` do. A path of `/dev/stdin` that the user gives is still opened: with a selector, each VM's process must read all of that file.

**Cost.** None.

**Test.** `test_a_request_is_what_is_left_of_standard_input`.
