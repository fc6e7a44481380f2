# An unfinished recovery broke later transfers and invitations

**Found by** a model acting as tester: `recovery_bodies/late_report_imports_transfer_without_bodies`, `recovery/invitation_closes_realm_after_skip`, which are also the tests.

| How it showed | Cause | Fix |
|---|---|---|
| A realm that was transferred after `--skip-unreachable` lost the bodies of private circles | A late report imported every mirror with an own tenure, also a transfer that waited for its bodies | Once the station signs, a recovery leaves pending transfers to the code that checks their acceptance and bodies |
| Inviting a person of a skipped organization closed a healthy realm | The realm's present members were compared with the unreported organizations | A realm that the recovery has opened, or that was created since, has a replicated mark and stays open |
