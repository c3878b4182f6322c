# Timing 0.5.0 against 0.4.0

Old is 71ea108, and new is ae50d2de. Two [changes for services](../decisions/guests/a-services-commit.md) were taken out afterwards, and nothing was timed again.
The new bench also probes a silent VM differently, so part of the gain in outages may be its own.

**Method.** One otherwise idle 32-core AMD EPYC VM with 128 GiB, on a host with other tenants. Three passes of each commit in turn, old first, with no warm-up pass. Each pass ran `keel bench FILE --json --dir DIR` on eight files in workloads/, shortened as below. Each commit used its own benchmark program. Most of the memory was written and freed first.

| Workload | Data | Seconds (in the file) | Other changes |
|---|---|---|---|
| busy-links | Disk | 15 (30) | |
| busy-disks | Disk | 12 (20) | |
| brownout | Disk | 14 (70) | slow from 2 s for 10 s (15, 30) |
| burst | RAM | 10 (40) | one burst (three) |
| steady | RAM | 14 (40) | spike at 7 s (25), so a larger share of the run |
| dense | RAM | 8 (40) | |
| site | RAM | 12 (20) | crash at 4 s (12) |
| peak | RAM | 5 (15) | |

| Pass | old 1 | new 1 | old 2 | new 2 | old 3 | new 3 |
|---|---|---|---|---|---|---|
| Seconds that the cores waited for the host | 23.22 | 146.92 | 95.19 | 29.27 | 11.83 | 27.88 |
| wall s | 265.9 | 274.8 | 288.1 | 266.2 | 268.7 | 261.7 |

New 1 and old 2 waited most for the host's CPUs. In all 48 runs lost, duplicated, violations, unanswered, needless_failovers and move_outage_s were 0 (no workload asks for a move). **`passed` was false in all 48: every run misses at least one of its file's [hold] limits.**

Figures are in pass order, with the median in brackets. The old commit reports no all_p50_ms. p50_ms and p99_ms count undisturbed instructions only.

| Workload | Figure | Old | New |
|---|---|---|---|
| busy-links | all_p50_ms | - | 8.221, 8.05, 7.961 (8.05) |
| busy-links | all_p99_ms | 273.8, 262.9, 251.4 (262.9) | 15.36, 16.72, 16.22 (16.22) |
| busy-links | background_done | 0.4522, 0.4494, 0.4523 (0.4522) | 0.4539, 0.4497, 0.4626 (0.4539) |
| busy-links | cpu_cores | 4.1, 4.602, 3.744 (4.1) | 5.817, 5.868, 5.813 (5.817) |
| busy-links | outage_s | 0.2558, 0.2258, 0.2527 (0.2527) | 0.15, 0.1714, 0.1175 (0.15) |
| busy-disks | all_p50_ms | - | 7.901, 8.59, 7.831 (7.901) |
| busy-disks | all_p99_ms | 126.2, 131.4, 122.6 (126.2) | 18.23, 16.34, 16.57 (16.57) |
| busy-disks | background_done | 0.5649, 0.5511, 0.563 (0.563) | 0.6061, 0.6051, 0.6062 (0.6061) |
| busy-disks | cpu_cores | 2.323, 2.609, 2.257 (2.323) | 2.495, 2.676, 2.535 (2.535) |
| busy-disks | outage_s | 0.0272, 0.0218, 0.0229 (0.0229) | 0.0371, 0.053, 0.0413 (0.0413) |
| brownout | all_p50_ms | - | 6.615, 7.213, 5.877 (6.615) |
| brownout | all_p99_ms | 57.32, 59.38, 55.55 (57.32) | 11.77, 13.24, 12.62 (12.62) |
| brownout | background_done | 0.9192, 0.9247, 0.94 (0.9247) | 0.9103, 0.8689, 0.939 (0.9103) |
| brownout | cpu_cores | 3.591, 4.14, 3.669 (3.669) | 4.504, 4.88, 3.954 (4.504) |
| brownout | outage_s | 0.1461, 0.1323, 0.087 (0.1323) | 0.0564, 0.0987, 0.0978 (0.0978) |
| burst | all_p50_ms | - | 1.737, 1.613, 1.651 (1.651) |
| burst | all_p99_ms | 12.45, 14.41, 13.34 (13.34) | 9.831, 9.603, 9.829 (9.829) |
| burst | background_done | 1, 1, 1 (1) | 1, 1, 1 (1) |
| burst | cpu_cores | 3.257, 3.764, 3.222 (3.257) | 3.373, 3.243, 3.279 (3.279) |
| burst | outage_s | 0, 0, 0 (0) | 0, 0, 0 (0) |
| burst | p50_ms | 1.589, 1.983, 1.55 (1.589) | 1.73, 1.611, 1.654 (1.654) |
| burst | p99_ms | 6.191, 7.62, 6.854 (6.854) | 5.869, 6.018, 5.734 (5.869) |
| burst | burst_p99_ms | 19.65, 20.27, 17.84 (19.65) | 13.81, 14.98, 14.91 (14.91) |
| burst | neighbour_p99_ms | 8.01, 10.38, 10.23 (10.23) | 7.673, 7.456, 7.979 (7.673) |
| burst | burst_s | 1.419, 1.69, 1.519 (1.519) | 1.981, 1.769, 1.938 (1.938) |
| steady | all_p50_ms | - | 2.747, 2.333, 2.076 (2.333) |
| steady | all_p99_ms | 5.143, 11.65, 5.532 (5.532) | 7.996, 6.398, 5.218 (6.398) |
| steady | background_done | 1, 1, 1 (1) | 1, 1, 1 (1) |
| steady | cpu_cores | 9.306, 9.277, 9.733 (9.306) | 8.355, 8.261, 7.888 (8.261) |
| steady | outage_s | 0, 0, 0 (0) | 0, 0, 0 (0) |
| steady | p50_ms | 1.891, 3.793, 2.014 (2.014) | 2.747, 2.333, 2.076 (2.333) |
| steady | p99_ms | 5.143, 11.65, 5.532 (5.532) | 7.996, 6.398, 5.218 (6.398) |
| dense | all_p50_ms | - | 7.036, 6.168, 6.513 (6.513) |
| dense | all_p99_ms | 267.9, 237.6, 212.4 (237.6) | 19.44, 16.17, 28.68 (19.44) |
| dense | background_done | 0.2675, 0.2521, 0.2991 (0.2675) | 0.5492, 0.7012, 0.665 (0.665) |
| dense | cpu_cores | 15.7, 15.87, 15.96 (15.87) | 18.49, 20.77, 20.49 (20.49) |
| dense | outage_s | 0, 0, 0 (0) | 0, 0, 0 (0) |
| dense | p50_ms | 61.5, 60.46, 57.03 (60.46) | 7.036, 6.168, 6.513 (6.513) |
| dense | p99_ms | 267.9, 237.6, 212.4 (237.6) | 19.44, 16.17, 28.68 (19.44) |
| site | all_p50_ms | - | 2.538, 2.243, 2.221 (2.243) |
| site | all_p99_ms | 353.2, 377.3, 377.8 (377.3) | 274.8, 83.07, 199.8 (199.8) |
| site | background_done | 1, 1, 1 (1) | 1, 1, 1 (1) |
| site | cpu_cores | 17.41, 19.23, 16.61 (17.41) | 14.58, 13.79, 13.31 (13.79) |
| site | outage_s | 1.146, 1.178, 0.8174 (1.146) | 0.5541, 0.446, 0.4622 (0.4622) |
| peak | all_p50_ms | - | 17.98, 9.533, 10.37 (10.37) |
| peak | all_p99_ms | 2649, 3868, 2419 (2649) | 1578, 24.92, 28.59 (28.59) |
| peak | background_done | 1, 1, 1 (1) | 1, 1, 1 (1) |
| peak | cpu_cores | 18.96, 17.67, 19.47 (18.96) | 16.97, 19.13, 18.97 (18.97) |
| peak | outage_s | 0, 0, 0 (0) | 0, 0, 0 (0) |
| peak | p50_ms | 137.7, 54.31, 45.2 (54.31) | 17.98, 9.533, 10.37 (10.37) |
| peak | p99_ms | 2649, 3868, 2419 (2649) | 1578, 24.92, 28.59 (28.59) |
