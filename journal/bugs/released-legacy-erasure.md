# A value erased under 0.1 and released under 0.2 stayed readable

**Found by** a model acting as tester.

**How it showed.** After the upgrade, members read the erased value from the station's archive, and `archive verify` left it there.

**Cause.** The pass that repeats old redactions read only local commits, and found only local events.

**Fix.** It scans the records, and so also meets the stubs in which released commits keep their redactions. If the event is not local, it queues a lookup in the archive or at the realm's station.
The event is needed because a station also releases current values, which a redaction must not erase yet. The leader then erases the body in the archive.

**Tests.** `upgrade/released_legacy_erasure_stays_in_archive`, and `upgrade_redacts_released_values_that_are_not_current`.

**Cost.** The pass reads the headers of all local records once. It resolves about 8 released events every 10 s, and a value stays readable until then.
