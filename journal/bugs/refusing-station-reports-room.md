# A station refused content without counting as full

**Found by** CI: `disk/checkpoint_exceeds_budget` once failed its assertion that `doctor` says "writes are refused".

**Cause.** Admission counted the index entries that wait in memory for the next checkpoint, and `is_exhausted` did not. Between the two sums the station refused all content until that checkpoint, up to 5 minutes later.
It did not count as full meanwhile, so `doctor` only warned, and a leader did not hand over. The case usually jumps over that gap of some tens of KiB, with a batch of 128 records or a larger standby room.
Its normal end is 12.25 to 12.4 MiB, so the 12.5 MiB of that run fit a real refusal. No log of that run confirms it.

**Fix.** Both count the buffered bytes.

**Tests.** `disk/refusing_station_reports_room` approaches the limit in small steps, and failed in 6 of 6 runs. `budget_is_exhausted_if_buffered_bytes_leave_content_no_room`.
