# A recovery stalls on a realm that was transferred before it was archived

- **Found by:** a tester, a model, that reviewed another fix.
- **How it shows:** A backup holds a realm of 75% of the budget. The realm is transferred, an archive is added, and 40 MiB are archived. A recovery from that backup reports full disks and does not end. Its advice, `--skip-archive`, would give up data. A larger `disk_budget` ends it.
- **Cause,** inferred and not traced: the restored realm has no archived copy, and is released only after the recovery, so its spans leave no room for the adoption.
- **Open.** No fix was tried.
- **Test:** `tests/cases/recovery_transfer/transferred_realm_stalls_adoption.py`, expected to fail.
