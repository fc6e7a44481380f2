# Audits and clients accept a retired station key

**Found by** a model, in the documents' caveats. The rest is a limit, whose remedy is in [audit-head.md](../audit-head.md).

**How it showed.** The holder of a retired key could extend a realm's current log, and `audit verify` accepted the export.

**Cause.** The verifier checked a certificate from the organization's genesis, and compared it with no other key.

**Fix.** It judges each certifying key by the station's last admission in the log. An export under a retired or conflicting key is refused if it has any event that the station admitted under a later key.

**Test.** `exports::export_certified_by_a_key_that_its_log_retires_is_refused` in `realmlog-audit`. It costs one map update per event.

**What remains.** `operations/audit_accepts_retired_key` forks the log before the rotation. That file is identical to a genuine export of a station that has not rotated, so no verifier of the file alone can refuse it. The same holds for a proof.

| Option | Verdict |
|---|---|
| Give the verifier the directory, and refuse retired keys | It refuses every genuine export and proof made before a rotation, and a member's export of a realm that has been idle since |
| Compare the commit's time with the rotation's | The thief chooses the time |
| Let a client refuse keys below the latest that it has seen | A member's node proves the records of an idle realm with the genuine certificate of an earlier key |
| Let a client ask its node for the standing | The node already refuses such keys from other organizations. A dishonest node lies about the standing too |
