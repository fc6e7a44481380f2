# An upgraded node kept serving an erased protected value

**Found by** a model acting as tester.

**Symptom.** A member ran 0.3.0 when [a value without a writer](protected-value-without-writer.md) was erased, and still served it after its upgrade. A second `record erase` at the station found nothing to redact.

**Cause.** The release had deferred the redaction until the record's next write, which nobody can make.

**Fix.** Every start queues the deferred redactions for the pass that repeats those of version 0.1. It judges them by today's rule.

**Cost.** A start loads the state of each realm that has a deferred redaction, in the background.

**Tests.** `upgrade/upgraded_member_keeps_erased_protected_value`. `upgrade/released_member_meets_erased_protected_value` shows that a release which never had the value keeps working.
