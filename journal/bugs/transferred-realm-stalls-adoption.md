# A recovery crawled beside a realm that was transferred before it was archived

- **Found by:** a tester, a model, that reviewed another fix.
- **How it showed:** A backup holds a realm of 75% of the budget. The realm is transferred, an archive is added, and 40 MiB are archived. A recovery from that backup reported full disks and seemed not to end.
- **Cause:** The first guess, that the restored realm leaves no room at all, was wrong: sampling showed one volume of 1 MiB every 5 s. The realm keeps the use above the limit of history, so each attempt first waited 5 s for that.
  It then imported until a proposal met the limit of content, failed before the release had caught up, and began again with that wait.
- **Fix:** An adoption waits for the release when the next proposal does not fit, instead of failing.
- **Test:** `recovery_transfer/transferred_realm_stalls_adoption`.
- **Limit:** The restored realm is still released only after the recovery, so one volume must fit beside it below the limit of content.
