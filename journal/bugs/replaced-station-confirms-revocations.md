# A replaced station confirms revocations

**Found by** a model that tested [the check for a replacement](replaced-station-serves-clients.md).

**Symptom.** `doctor` reports the retired key, and `POST /v1/control/events` still answers `committed`. `grant revoke` exits with 0, and the agent posts at the successor.

**Cause.** `commit_control_events` needs no read barrier for a live grant, and a revocation's receipt is not signed. It therefore passes neither `check_key_not_replaced` nor the check after a pause. Clients are stopped only by their earlier read of `/v1/control/head`, which a retry does not repeat.

**Fix.** `wait_for_replacement_check` makes both checks. The node that has the request calls it first, and the leader calls it before each proposal and before the receipts.
`Station::write_annotations`, which stores enrolments, names and other records of the API, missed the checks too. It calls it before and after the write, and has no case of its own.
The operator's requests to the leader and the station's own logs, such as the archive's ownership, are unchanged, since a halt and a recovery need them.

**Cost.** After a start or a pause, these writes wait up to 3 s, as reads do.

**Test.** `recovery/replaced_station_confirms_revocation`.
