# An approval in progress gave a deactivated user a live grant

**Found by** a model, by reading.

**How it showed.** A SCIM deactivation answered 200 while `enrolment approve` ran. The command then failed, but had issued the user's grant.

**Cause.** The command read the code's status before it reserved the address. The deactivation revokes the code and then reads the reservations, so each could miss the other.

**Fix.** The command reads the status again after its reservation. Each side now writes before it reads, so one of them sees the other.

**Test.** `offboarding/approval_overtakes_scim_deactivation`. Its control has the other order.

**Cost.** One more request per approved code. The command of an earlier release keeps the race.
