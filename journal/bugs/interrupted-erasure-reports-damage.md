# A power loss after an erasure was reported as damage

**Found by** a tester, on 6391ee76.

**Symptom.** A mirror reported a damaged body after its restart.

**Cause.** The power loss kept the zeros of the erasure and lost its marker.

**Fix.** The start completes the erasure of an unreadable body that a redaction covers, and reports only the others.

**Test.** `damage/power_loss_after_erasure_reports_damage`.
