# Small roots cost a host gigabytes, or its commands a minute

**Found by** the tester `access`, a model.

In `small-tar-takes-gigabytes`, folders nested through links had paths of up to 880 KB, and the root's listing holds each whole. Only an entry's own path was limited.
Now a root is refused if a resolved path has 4,096 bytes, or all of them 64 MiB.

In `known-c7-large-folder-blocks-the-host`, a folder of 50,000 files kept the worker thread for 40 s, and status and other commands need that thread. Now roots are unpacked on a thread of their own.

**Cost.** One more thread. Such a folder takes as long as before, and other roots wait behind it.

**Tests.** `Root.LinksCannotMakeAPathTooLong` and `test_a_host_answers_while_it_unpacks_a_large_folder`.
