# The baseline

commit: a03a220fe4afd1bd5d526c369abbac7ff6c392ae

It has textbook Remus timing: a checkpoint every 25 ms, the guest stopped while whole dirty pages are copied, and one
checkpoint in flight.

## Why this commit

Textbook timing first ran whole at 0965ea1. There steady.toml collapsed to a p99 of 35.7 s on a quiet machine, mostly
because of the storage layer of that hour. That would have flattered any comparison. So the same runner and
one-in-flight pacing were committed again on top of the later storage, network and bench, and the next commit
(a94f33b) restores the fast code.

At this commit smoke.toml and the runner's 26 tests, 200 forced resumes among them, were run and pass. The tests of
later features were not run.

The hope that it would then keep up was wrong. It sends four times the fast code's bytes, and the one disk that all
hosts share falls behind. In the first 4 s of its second steady run, before that, the worst tenth of each second had a p99 of
45 to 58 ms. That is nearer to what the timing itself costs.

## Reports

[docs/performance.md](../../docs/performance.md) has three runs of each workload, alternated with the fast code. On that machine the
baseline's steady p99 was 0.6 to 4.3 s. On one with a slower disk it was 15 to 27 s in five runs, with a needless failover in two.
There, one run ended with 1,087 instructions undecided, which the bench reports as lost, and 4 violations; it was not examined.
Another gave no report, because the bench aborted with 40,281 instructions open. Its burst p99 there was 16 to 28 s.
