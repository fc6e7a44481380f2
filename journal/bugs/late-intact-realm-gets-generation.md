# A realm that returns intact after a skip gets a generation

- **Found by:** a tester, a model, that ran an earlier promise check again. Version 0.2.0 passes it.
- **How it shows:** The backup precedes a takeover, and the former station reports after `--skip-unreachable`. The realm gets a generation although the log of heads proves that no commit is lost. Earlier tokens stay valid, and no data is lost, but a program that passes a later receipt's plain commit number as `min_commit` gets `invalid_cursor`.
- **Cause,** by reading: the skip marks every realm that is missing then as lost, which [prevents a reuse of tokens](../../docs/reads.md#lost-history).
- **Fixed later.** The [recovery](../collect-before-choosing.md) and its [successions](../succession.md) were redesigned.
- **Test:** `tests/cases/generations/late_intact_realm_gets_generation.py`, which passes.
