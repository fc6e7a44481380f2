# A partner's revocations passed a full station's budget, or were never stored

**Found by** a tester, a model (the first row), and by a model that read the code (the second).

| Case | Cause | Fix |
|---|---|---|
| `disk/partner_revocations_exceed_budget`: 16.2 of 16 MiB, now 15.2 | A mirror below a tenth of the budget had no shares, so its evidence had no limit | That exemption ends at 95%. Each partner keeps its minimum share |
| `disk/full_station_refuses_long_revocation_log` | More than 256 new revocations counted as content. A full station that had missed that many stored no later one | They have the priority of erasures while all of them fit below 95% |

**Cost.** A partner's revocations can take a full station from 90% to 95%, which shortens the room of erasures.

**Open.** `disk/full_station_misses_partner_revocation`: its 30,000 revocations need about 10 MB, and 1.6 MB are free. See [the design](../disk-budget-design.md).
