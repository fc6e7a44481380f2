# The package's build: profile-guided optimization, and no huge pages

## Problem

Profile-guided optimization gained 16% in [paired runs](tick.md), but it was an option, so the documented installation did not get it.
A prototype also gained 5 to 7% from huge pages for the heap, where earlier trials had gained nothing.

## Measurement

`realmlog bench run workloads/sparse.toml --size small --json` on 32 virtual AMD EPYC cores without IFMA, on a host with other tenants. The source is `4265d58b`.
"Plain" is `cargo build --release`; "package" is the binary extracted from the default package, trained on the same machine. Each binary was also its own generator. The builds alternated.
Huge pages are `_RJEM_MALLOC_CONF=thp:always,metadata_thp:always`, with the kernel's setting at `madvise`.

| Build | Huge pages | Steal, cores | Deliveries per CPU-second | Commit p99, ms | Delivery p99, ms | Largest node, MiB |
|---|---|---|---|---|---|---|
| Plain | No | 0.11 | 2,897 | 253 | 287 | 306 |
| Plain | No | 3.16 | 3,008 | 385 | 424 | 346 |
| Plain | No | 6.45 | 3,118 | 639 | 684 | 341 |
| Package | No | 0.11 | 3,061 | 230 | 250 | 335 |
| Package | No | 2.63 | 3,131 | 305 | 326 | 297 |
| Package | No | 5.21 | 3,190 | 434 | 467 | 301 |
| Plain | Yes | 0.18 | 2,843 | 261 | 293 | 572 |
| Plain | Yes | 4.02 | 3,032 | 688 | 750 | 520 |
| Plain | Yes | 5.89 | 3,175 | 561 | 610 | 525 |
| Package | Yes | 0.68 | 3,135 | 225 | 243 | 515 |
| Package | Yes | 2.29 | 3,014 | 352 | 385 | 513 |
| Package | Yes | 7.28 | 3,332 | 518 | 561 | 487 |

No run had a violation. **No run passed:** all exceeded the commit limit of 150 ms, even without steal time. The figures compare builds, and are no result for the workload.

| | Plain | Package |
|---|---|---|
| Build time from an empty target directory, s | 213 | 533 |
| Stripped binary, MB | 66.7 | 70.2 |
| Resident memory of three idle nodes, MiB each | 49 to 50 | 34 to 35 |
| The same with huge pages | 93 to 102 | 72 to 78 |

## Findings

**The package gains 1.04× by the medians, not the expected 1.17×.** The ranges overlap, because steal time raises the figure, probably through larger batches. The two runs with equal steal time give 1.06×.
The cause of the difference was not located. The earlier ratios came from two small federations at the same time, and this run has 64 organizations against the training's 8. Without IFMA, signature arithmetic also takes a larger share, and a profile should help it little.
The next test is a paired run on a CPU with IFMA, and then a training workload with more organizations and less traffic for each.

**Huge pages gain nothing:** 1.01× and 1.00× by the medians. They double an idle node's memory, and five of six runs exceeded the limit of 512 MiB a node. They stayed off until [the cause](huge-pages.md) was found.

## Decisions

- The package is profile-guided by default. The gain is small, but it costs only five minutes per release, and an idle node's resident memory is 15 MiB lower.
- A missing `llvm-profdata` fails the build before it compiles anything. A fallback to the plain build would make two different packages of one version without notice.
- Its major version must equal that of rustc's LLVM, since the profile format changes. On Debian 12, the unversioned command is LLVM 14, and Rust 1.95 needs 22.
- CI packages the plain build, which it has already compiled. So CI does not notice a broken training run; `packaging/test` without arguments does.
- The training reaches only the verifiers that the build machine's CPU supports. The speed of the IFMA verifier in a package built without IFMA was not measured.
