# A log that linked to /dev/stdout filled the disk

**Found** in the cases `log-links-to-stdout` and `links-to-devices-fill-disk`, which came from an earlier review by a model. The program made a plain file `/dev/stdout`, and its lines never reached the console.

**Cause.** The kernel knew its special files only by the text that the program gave.

**Fix.** `open` and `stat` look for them whenever a path's way passes the top of the file system, so links and `..` lead there too. `/dev/fd/N` and `/proc/self/fd/N` name the three standard descriptors. It costs nothing.

**Test.** `Files.ALinkLeadsToADevice`.
