# An outage that had ended delayed later writes

**Found by** a tester of the core, before any release had the bug.

**Symptom.** 20 s after a partner's restart of 5 s, posts to it took 5 to 8 s.

**Cause.** The backlog took the time until the next contact for the outage, and only a write makes that contact.

**Fix.** The outage ends with its last failed event, and a backlog without a failure for 10 s is forgotten.

**Tests.** `overload/ended_outage_delays_later_writes`, `the_time_after_the_last_failure_is_no_outage`.
