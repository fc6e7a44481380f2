# The transfer of a reopened realm hides its fork

- **Found by:** a tester, a model, that reviewed another fix.
- **How it shows:** A recovery skips an organization that holds lost commits, and reopens the realm. The station transfers it and keeps a member. When the skipped organization returns, it is not stopped as `diverged`, and the recovery does not end within 40 s.
- **Cause,** by reading: `detect_member_fork` compares a late report with the governed copy, which the station has released.
- **Fixed later.** The [recovery](../collect-before-choosing.md) and its [successions](../succession.md) were redesigned.
- **Test:** `tests/cases/forks/transferred_realm_hides_fork.py`, which passes.
