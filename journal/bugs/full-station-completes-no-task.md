# A full station completed no task

- **Found by** a tester, a model: `records/full_station_completes_no_task`.
- **How it showed.** `task complete` and a deletion with a check got `storage_unavailable`, while `record delete` committed.
- **Cause.** The station selected erasures event by event, and `task.release` and `record.check` are none.
- **Fix.** It judges a transaction as a whole, also for a partner's share. One that deletes a record, and otherwise only checks and releases, is an erasure.
- **Tests.** The case and `disk/full_station_divides_transaction`.
- **Cost.** Those checks use the room of erasures. Claims, extensions and a completion that stores a result remain content, since nothing bounds them.
