# What the fixes since 6391ee76 cost

`realmlog bench run WORKLOAD --size small` with release builds on 32 virtual cores, alternately, three times each. Each comparison had its own machine. No run had a violation.
[performance.md](../docs/performance.md) has the deliveries per CPU-second.

| Workload | Builds | Ratio of the medians | Commit p99, ms | Runs within the limits |
|---|---|---|---|---|
| `sparse.toml` | 6391ee76, e5fc01e4 | 1.17 (4,049; 4,732) | | |
| | 6391ee76, 04353110 | 1.08, within the earlier build's range | 121 to 123; 120 | 3; 3 |
| | 6391ee76, 15621b47 | **0.92** | 121 to 123; **207 to 377** | 3; **0** |
| | 04353110, 15621b47 | 0.96 | 209 to 225; 125 to 132 | 0; 3 |
| `consortium.toml` | 6391ee76, 15621b47 | 0.97 | 184 to 309; 272 to 369 | 0; 0 |
| | c88df90, 3804ec74 | 1.57 | 11,469 to 16,908; 231 to 332 | 0; 0 |

The third row looked like a regression of a quarter, but only the later build's runs had steal time, 0.4 to 2 cores. The fourth row was run to check that, with 8 s of `perf record` in every run.
It shows a cost of about 4%, and no function whose samples grew by more than 0.2% of the machine. Why 04353110 missed the latency limits there is unknown.
So steal time probably explains most of the third row, but that is not shown.

On 14 cores, 6391ee76 and e5fc01e4 were both overloaded and committed every valid event, with a commit p99 of 1.6; 1.6; 8.0 s against 1.5; 1.4; 2.5 s.
