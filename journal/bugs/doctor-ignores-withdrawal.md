# `doctor` passed at a withdrawn organization

**Found by** a model acting as tester, as a lead. Another reproduced it.

**How it showed.** `doctor` exited with 0 at an organization that every member refused.

**Cause.** A withdrawn organization learns of that only from refusals, which counted as trouble at another organization. In its own directory, a withdrawal looked like a missing membership.

**Fix.** `doctor` fails if the own entry is withdrawn, or if no other member answers and one names the withdrawal in its refusal. A refusal is unsigned, so one partner cannot fail the check while another answers.

**Test.** `operations/doctor_ignores_withdrawal`.
