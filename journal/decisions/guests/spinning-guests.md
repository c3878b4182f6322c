# Sharing processors with guests that spin

With 64 spinning guests on four processors, each of keeld's threads was one of 17 equals on its processor, and a quiet VM's reply
took 577 ms instead of 4. A remedy may need no privilege, which rules out control groups, real-time priority, and ever lowering a
nice value again.

## Options
Settings were changed on one running cluster of three hosts, with its data in RAM. Other work had the machine at a load of 40 to
100, so only large differences count. Each figure is the median of 25 replies.

| Runners' nice | Slice of keeld and the bank | Of the quiet guest | Of the spinners | Reply, ms |
|---|---|---|---|---|
| 0 | Usual | Usual | Usual | 577 |
| 0 | 0.5 ms | 0.5 ms | Usual | 826 |
| 5 | Usual | 0.5 ms | Usual | 9.4 |
| 5 | 0.5 ms | 0.5 ms | Usual | 55 |
| 10 | Usual | Usual | Usual | 25 |
| 10 | Usual | 0.5 ms | Usual | 20 |
| 10 | 0.5 ms | 0.5 ms | 0.5 ms | 72, 62 |
| 10 | 0.3 ms | 1 ms | 1 ms | 13, 26 |
| 10 | 0.5 ms | 0.5 ms | 25 ms | 16 |
| 10 | 0.5 ms | 0.5 ms | Usual | 6.3, 12, 16 |
| 19 | Usual | Usual | Usual | 21 |
| 19 | 0.5 ms | 0.5 ms | Usual | 3.9 |

Weight gives keeld enough time, and a short slice gives it that time promptly. Neither suffices alone. Short slices for every
runner were the simplest design, and are worse, so keeld changes a runner's slice as inputs come and go.

`harness.spinners`, three runs each in turn, on four processors of a machine whose others ran a benchmark:

| Runners' nice | Alone, ms | After 1.5 s of rest | Beside 64 spinners |
|---|---|---|---|
| 10 (b9ebdb2) | 4.2, 5.9, 4.1 | 5.2, 5.0, 4.4 | 7.4, 6.7, 4.4 |
| 19 | 5.2, 7.0, 5.1 | 3.6, 7.4, 4.6 | 3.5, 4.6, 3.4 |

These builds did not poll. The times include a Python client, and two commits. A busy processor wakes faster than an idle one,
which may be why spinners can seem to help. One run with polling, under a load of 90, gave 4.2, 6.8 and 11.2 ms.

## Choice
10. It keeps the neighbour within twice its usual time, and leaves a guest seven times the weight that 19 would against other
software on the host. There is a cost: on a machine that other work has overloaded, guests yield to keeld. In one such run, beside
62c6144 and equally late at the bank, they did 27% of their background work, against 98%.

Not built: confining spinners to some processors, which idles the rest; and letting only a few run at a time.
