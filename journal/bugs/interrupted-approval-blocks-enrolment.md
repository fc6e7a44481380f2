# An interrupted approval blocked or duplicated enrolments

**Found by** a model acting as tester: `persons/interrupted_approval_blocks_enrolment`.

**How it showed.** `enrolment approve` ended between a grant and its publication, and the person was offboarded. Every later approval failed. One by another administrator enrolled the revoked key again, and gave others a second id.

**Cause.** One refusal discarded all bundles, and nothing recorded that a redeemed entry already had a grant.

**Fix.** The roster records each grant before it is submitted. An approval skips and lists an entry whose grant is revoked, or is live under another id, and publishes the others.

**Cost.** An optional field in the roster, whose lock the command now holds. While a revoked entry remains, its administrator's approvals submit each grant twice. Another administrator's approval
cannot see a revoked grant if release 0.2.0 made the interrupted approval or runs on the node.

**Tests.** The case, and `persons/second_administrator_repeats_approval`.
