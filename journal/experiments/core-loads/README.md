# Loads for state budgets, lossy recoveries and long revocation logs

A model wrote and ran these on commit e5fc01e4. None showed a violation. One more history check passed after the fixes. The three [memory](../../bugs/realm-without-memory-serves-redacted-body.md) [bugs](../../bugs/recovery-needs-more-memory.md) came from reading the code.

| File | Use | Runs |
|---|---|---|
| `history-check-small-memory.patch` | Apply it after `../history-check-for-0.4.0.patch`. It adds `--memory-kb`, `--active-realms` and `--large-realms` | 9 runs with 319,097 receipts: 6 with small memory, 2 with a rolling upgrade from 6391ee76, 1 with power losses, 1 with the SDK and CLI |
| `lossy_load.py` | Copy it to a directory of `tests/cases`, and set `SEED`. Python SDK clients post, pay, update and subscribe through four recoveries that lose commits | Seeds 4 and 5 lost 14 and 108 confirmed writes, all within the allowed intervals. Seed 3 lost none, because its partition was one-sided then |
| `revocation_load.py` | Likewise. Up to 9,000 revocations at once, with kills, wiped disks, an archive, an upgrade from 6391ee76 and a recovery | Seeds 1 to 3. Seed 3 first filled a budget of 96 MiB, and was repeated with 256 MiB |

Two earlier runs of `lossy_load.py` compared cursors with their generation's offset, which each recovery replaces by design.
