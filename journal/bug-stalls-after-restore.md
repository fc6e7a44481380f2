# Two stalls after a restore (open)

**Found by** models that tested the fixes of recoveries. No fix has been tried. Each follows from a fix of a wrong answer, which was kept because that bug was worse.

| Case | How it shows | Cause |
|---|---|---|
| `operator/takeover_waits_for_stopped_member` | A transfer that was accepted before a recovery and commits after it stays closed while any member is down. `--skip-unreachable --reopen` exits with 0 and opens nothing | The station cannot tell whether it had already extended the realm, so `repeated_takeover.rs` needs every member's answer. No skip applies after the recovery |
| `operator/left_realm_stalls_after_restore` | An organization leaves a realm, the realm is transferred, and the organization is restored. Its realm lists stay incomplete, and no offboarding finishes | Only the new station announces the head, and only the former one can certify the removal. A node without a mirror never asks the former one |
