# An audit needs one trusted hash

**Problem.** An export that forks before a key rotation verifies under the retired key. It is byte for byte a genuine export of a station that has not rotated, so no verifier of the file alone can refuse it.
[The bug note](bugs/audit-accepts-retired-key.md) has four attempts with directories and times, each of which refuses genuine files or trusts the thief.

**Remedy.** The auditor brings one commit hash from another member. The hash chain ties every earlier commit to it. Without it, each report says that the head is unconfirmed.

| If the hash is of an earlier commit | Verdict |
|---|---|
| Succeed, since the file contains it | The forged part can follow it. `operations/audit_accepts_retired_key` checks this with the last common commit |
| Fail and print nothing | An export of a busy realm would never end at a hash that a member can state |
| Fail, name the confirmed commit, and let `audit events` print through it | Chosen |

`audit events --head` verifies the file twice. One pass would print another history's events before it learns that the hash is missing.
