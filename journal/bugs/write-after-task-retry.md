# A put after `task retry` overwrote an unseen value

**Found by** the tester of a fix, before any release had the bug.

**Symptom.** The put succeeded although a colleague had replaced the value since the read.

**Cause.** The retry stored its new version as read.

**Fix.** It does so only if the caller had read the version that it retries.

**Test.** `records/write_after_task_retry_overwrites`.
