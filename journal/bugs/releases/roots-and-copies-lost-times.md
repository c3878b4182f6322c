# Roots and copies lost times

**Found by** a tester (a model), with `a-roots-modification-times-change` and `copy-out-loses-the-times-of-folders`.

**How it showed.** Folders had the time of their arrival, links that of a copy out, and a root's files lost their fractions of a second.

**Cause.** Each new entry changes its folder's time, and a folder was packed in a format that has only seconds.

**Fix.** Folders get their times last, and a root's folder is packed as pax.

**Cost.** 1 KiB more for each file of such a root. Copies and images keep whole seconds.

**Tests.** tests/test_file_times.py.
