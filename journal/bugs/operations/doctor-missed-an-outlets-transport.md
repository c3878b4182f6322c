# `keel doctor` called outlets the same that differed in `http2`

Found by a tester (a model).

**Cause.** An outlet's digest left out `http2`, `timeout_s` and `idle_s`.

**Fix.** A second digest has them, so that older hosts, which report none, do not seem to differ.

**Tests.** `test_a_host_whose_outlets_differ_is_named`, which had demanded that such a host goes unnoticed.
