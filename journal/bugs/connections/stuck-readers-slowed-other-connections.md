# Stuck readers slowed a VM's other connections to a crawl

Found by a tester (a model).

**How it showed.** Sixteen clients stopped reading a download, and an upload of 2 MB took over a minute.

**Cause.** Send buffers took the whole budget, so every window fell to 4 KiB. Keel's own sender took that for a silly window, and used it only every 200 ms.

**Fix.** Each direction may take three quarters of the budget, and connections that hold over 128 KiB only half. A sender that has waited once for a small window uses such windows at once.

**Test.** `Receiving.StuckWritersLeaveRoomForReadersAndForSmallWriters`, and `Sending.AWindowThatStaysSmallIsUsedWithoutWaitingEachTime`.

**Cost.** Bulk in one direction has half the buffers that it had.
