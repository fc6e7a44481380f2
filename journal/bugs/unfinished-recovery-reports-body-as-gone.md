# An unfinished recovery reported a body as gone, and the body returned

**Found by** a model acting as tester: `recovery_bodies/unfinished_recovery_reports_body_as_gone`.

**How it showed.** After `--skip-unreachable --reopen-all`, a post that only the skipped organization held read as `gone`, so streams passed it without its text.

**Cause.** A station's node counted every absent body as gone.

**Fix.** The API reports an unexpired body that the station has never stored as `unavailable` while the recovery awaits an organization that has received its commit. The ledger's status is unchanged, because the archive stores it for good.

**Cost.** Pages and streams wait at such a body until that organization reports or is withdrawn, also if it was never in the body's circle.

**Tests.** The case.
