# Anonymous requests used up the disk reserve

**Found by** a tester, on 6391ee76.

**Symptom.** About 50 requests of 3 MB without any credential left a nearly full station unable to revoke.

**Cause.** Every control request without a `Grant` was proposed with the priority that ignores the disk's limits. The leader checked only signatures, and took a signer's key from an earlier event of the request even if that event was forged. All rules ran in the state machine, after the log had stored the entry. Any credential, or a replay of a refused event, could do the same with small events.

**Fix.** The reducer is split into a decision (`control/rules.rs`) and its effect, so the leader runs the same rules before it proposes (`control/screening.rs`). An event that fails is refused after a read barrier, unless an earlier accepted event of the batch can change its verdict and its scope is within the limits. The reserve goes only to a batch of revocations and replacements that are all valid now. A full station proposes one batch at a time, screens it again under that lock, and gives each event of a person or an agent a batch of its own.

A refusal needs the event to be invalid both now and at the time of the control realm's head, between which any copy in the log is applied.

**The first version failed its tester three times.** A key that revoked itself first made the other 255 events of its batch fail in the state machine, again and again. Demoting a batch with a duplicate refused valid revocations. And at the head's time alone, an offboarding key of an idle control realm seemed to last over 24 hours.

**Rejected.** A dry run on a copy of the state costs time in proportion to all grants. Ending the batch at each refusal costs a Raft round per refused row of an import.

**The same mistake elsewhere.** A replacement used the reserve but its bundle did not, so `person rotate-key` at a full station ended the old keys and returned no new one. The bundle now has the same priority.

**Tests.** `disk/unsigned_replacements_use_disk_reserve`, `disk/unsigned_replacement_blocks_revocation`, `disk/refused_revocations_enter_log`, `disk/full_station_replaces_key`, `disk/refused_batch_tail_uses_reserve`, `disk/full_station_refuses_duplicate_revocation`, `offboarding/idle_control_realm_refuses_offboarding`.

**Cost.** The leader evaluates the rules of a grant once more and of a revocation twice more, and a full station commits revocations one after the other. A refusal waits for a read barrier instead of a Raft round.
