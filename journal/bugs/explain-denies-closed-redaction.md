# `explain` denied a redaction in a closed realm

**Found by** a model acting as tester.

**Symptom.** It advised a successor realm, although `message redact` worked.

**Cause.** The route lacked the station's exception for redactions.

**Fix.** It allows a redaction whose only refusal is `realm_closed`.

**Cost.** None.

**Test.** `deletion/explain_denies_closed_redaction`.
