# Metrics for each VM

No metric named a VM, so an alert could say that one was failing, and not which. Nothing said that a disk was nearly full.

| Choice | Why |
|---|---|
| Only the primary reports a VM | Backups know nothing of its requests, and three series for each would have to be told apart in every query |
| The core adds to plain numbers, and a scrape copies them | prometheus-cpp's histograms take a lock for each request, and their series would have to be removed when a VM leaves |
| Only the present state has a series | Six for each VM would be a tenth of all |
| A scrape reads the superblock, for the room in a file system | A report by the guest's kernel would miss stopped VMs, and those that an earlier release started. The scrape waits 200 ms for that at most |

On a shared machine, with a root in each VM:

| Primaries on the host | Lines | Median scrape | The daemon's CPU meanwhile |
|---|---|---|---|
| None | 311 | 4.5 ms | 2.4 ms |
| 20 | 1,269 | 7.5 ms | 5.8 ms |
| 60 | 3,189 | 11.6 ms | 11.4 ms |
