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

`build/bin/keel bench workloads/FILE --json --series`, alternated with d52430a.
[docs/performance.md](../docs/performance.md) has the machine and the other side. Keys left out were zero or empty, or
repeat others.

| Key | steady, run 2 | steady, run 3 | burst, run 1 | burst, run 2 |
|---|---|---|---|---|
| `passed` | false | false | false | false |
| Limits missed | `p99_ms`, `needless_failovers` | `p99_ms` | `burst_p99_ms`, `neighbour_p99_ms`, `burst_s` | The same three |
| `seed` | 2 | 2 | 3 | 3 |
| `instructions` | 111,746 | 111,746 | 38,357 | 38,357 |
| `duplicated`, `lost`, `resent`, `violations` | 0 | 0 | 0 | 0 |
| `p50_ms` | 1,561 | 3,084 | 570 | 486 |
| `p99_ms` | 14,756 | 16,084 | 12,638 | 10,221 |
| `p999_ms` | 17,671 | 17,242 | 13,002 | 10,814 |
| `class_p99_ms`: large or big; small or neighbour | 8,305; 15,390 | 16,582; 16,053 | 12,857; 12,514 | 7,176; 10,282 |
| `all_p99_ms` | 14,756 | 16,084 | 17,132 | 17,916 |
| `burst_p99_ms` | | | 18,154 | 18,989 |
| `neighbour_p99_ms` | | | 12,456 | 10,066 |
| `burst_s` | | | 18.0 | 17.2 |
| `after_burst_ms` | | | 16,383 | 15,697 |
| `needless_failovers` | 1 | 0 | 0 | 0 |
| `background_done` | 0.9996 | 1 | 1 | 1 |
| `cpu_cores` | 6.44 | 6.04 | 2.99 | 3.28 |
| `net_bytes`, GB | 9.18 | 9.16 | 7.35 | 7.42 |
| `disk_bytes`, GB | 17.57 | 17.32 | 19.49 | 18.15 |
| `overhead_mib_per_vm` | 62 | 59 | 39 | 104 |
| `floor_p99_ms` | 0.38 | 0.34 | 0.39 | 0.39 |
| `send_lag_p99_ms` | 21.8 | 18.8 | 6.2 | 10.4 |
| `held_back` | 33,383 | 37,681 | 8,033 | 7,323 |
| `setup_s` | 68 | 68 | 33 | 42 |

- **Steady's run 1 gave no report, so its history was never checked.** At 40 s it had 40,281 instructions open and no VM
  protected. The bench itself then aborted, on `client.has_value()` in `tools/bench/site.cc`.
- Burst has two baseline runs, not three, for lack of time.
- The virtual CPUs waited for real ones for 28 s in all in steady's run 1, and 91 s in burst's run 2. On the fast side it
  was 18 s in steady's run 1, its worst. Every other run waited about 2 s or less.
