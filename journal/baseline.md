# The baseline

The tag `baseline` is commit `c88df90c0fcb`, the first in which `realmlog demo` passed: 3 organizations
of 3 processes returned a 20,000-line `git log -p` byte for byte across a leader kill, with equal digests.

First figures, from `realmlog bench load --json` (4 organizations of 3 nodes, 400 realms, one event per
request) on a 32-core AMD EPYC virtual machine that was also compiling, so they are noisy:

| | Saturation | 10,000 events/s |
|---|---|---|
| Events/s | 70,000 | 9,930 |
| Server CPU per delivery | 71 µs | 195 µs |
| Commit p99 | | 55 ms |
| Delivery p99 | | 61 ms |

The main job failed. Three runs of `consortium.toml` at the small size, on a machine that ran nothing else,
a few commits later (`e51fbcc`): 33,300, 35,000 and 38,900 of the 50,000 offered events/s; 4,900, 5,700 and
6,400 deliveries per CPU-second; delivery p99 of 13 to 16 s; no violations. The cost per event was 545 to
640 µs with 60 processes against 140 µs with 12, although an event has only 1.7 times as many deliveries.

An attempt to compare `b801671` with it through `--server-binary` failed: the baseline's nodes left most events uncommitted and gave about 270 deliveries per CPU-second,
against 3,600 in the earlier comparison. The cause was not found, so those runs are not used as a ratio.
