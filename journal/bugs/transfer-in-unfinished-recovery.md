# A transfer during an unfinished recovery left two stations, or lost bodies

**Found by** a model acting as tester: `forks/transferred_branches_both_commit`, `transfer/transfer_omits_body_of_private_member` and `recovery_bodies/transfer_before_late_report_loses_body`.

**How it showed.** A station reopened a realm without a silent organization, and transferred it. If that organization had received the realm in lost commits, both confirmed posts for good. If it held the only copy of a body, the body stayed `gone`.

**Cause.** The late report reached only the former station.

**Fix.** [No transfer](../one-station-per-realm.md) until the recovery has ended.

**Cost.** A station that has skipped an organization transfers no realm until that one reports or is withdrawn.

**Tests.** The three cases, and the model's planted bug `TransfersDuringRecovery`.
