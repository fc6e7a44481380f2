# The status and a refused export named hidden realms and circles

**Found by** models acting as testers (`operations/status_names_refused_realm`, `privacy/export_names_hidden_circle`).

**How it showed.** `/v1/status` showed any person a realm's id and transfer in `refused_histories`. An agent's refused `audit export` named a circle that `circle list` hides from it.

**Cause.** The status filtered only lists whose key starts with `realms`, which also missed a recovery's `closed_realms`. The export returned the scope error of the first uncovered circle.

**Fix.** The status filters every list item with a `realm` field, and every list of realm ids. The export has one fixed message. Neither costs anything.

**Test.** The two cases, and `status_lists_name_only_visible_realms`.

**What remains.** The text of an error in the status is not filtered, but no leak is known. The reason for a halt after a rollback names no realm, and that station answered a person `authority_unavailable`.
