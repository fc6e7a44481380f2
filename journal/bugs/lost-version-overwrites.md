# A write with a lost version overwrote a confirmed value

**Found by** a model acting as tester: `generations/lost_version_overwrites_after_recovery`.

**How it showed.** A member's client retried a put through the station's recovery. It committed, because a new put had taken the lost version's position.

**Cause.** The SDKs read the head once and signed on it, even if it was below the expected version's commit. That basis survived the recovery.

**Fix.** No write is signed until its basis covers its version. A member waits for that commit. At the station, whose head is current, the write fails with `version_conflict`.

**Cost.** At a member, a version that never existed gives `replica_behind` after the retry timeout, and delays the Python or TypeScript writes of its batch.

**Test.** The behaviour case "a write is not signed before its basis covers the version that it expects", and the case.
