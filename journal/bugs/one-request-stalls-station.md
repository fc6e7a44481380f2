# One request of an ordinary member stalled a station

**Found by** a model acting as a tester. Each row has its case in `tests/cases/authority`.

| Case | Stall | Cause | Fix |
|---|---|---|---|
| `closed_redactions_stall_station` | 15 to 48 s | Each redaction read all stored ones of its post | After the second, they are indexed by message id |
| `early_redactions_stall_station` | 6 s | A post carried out every earlier redaction of it | Only the first is indexed and read |
| `long_scopes_stall_foreign_station` | 3 s | Each scope item walked the circle's ancestors | One walk for each check |
| `circle_list_with_long_scopes_stalls_station` | Over 30 s | The same, for 16 permissions, under the realm's lock | Also one permission for each circle |
| `bad_transfer_blocks_forwarded_events` | Every write to one station | An invalid acceptance named evidence that the station could not fetch, which failed the whole message | The signer's organization refuses it with `invalid_transfer`, after a lookup |

Reading every action found three more, which were not measured. An edit of a redacted message read its commit from the start; it now uses the index. `organization.remove` scans all members however few it removes,
and one person could remove 4,096 memberships in each of many realms at once. `RealmState::estimate_removal_work` now classifies every action, and the pacer charges scans, and the person as well as the realm
(`scans_and_removals_in_many_realms_are_paced`). No verdict of a realm's rules changes.

**Cost.** A person who ends over 8,192 memberships in one burst gets `overloaded` and retries. A node of an earlier build that installs a newer snapshot finds only the first two closed redactions of one post.

**Open at the time.** A dishonest station, or one of version 0.1, can commit a removal of a million memberships, which members apply in line with other realms. Refusing it would make existing logs invalid.
A fix needs the mirror to reduce such a commit on a copy of the state, outside the ledger's locks. That was [built later](large-removal-stalls-member.md).
