# A complete list omitted a realm that the node was replaying

**Found by** a model that tested the fixes for denied and withdrawn former stations. Each case of `transfer/` is also the test. In each, `realm list` omitted the person's realm without `is_incomplete` for most of the replay.

| Case | Cause | Fix |
|---|---|---|
| `list_omits_realm_during_denied_replay` | The replay past a denied station records no claim, and a refused copy did not count as partial | Such a replay makes lists incomplete |
| `list_omits_left_realm_after_rejoin` | A station's statement that the organization has left a realm never expired, so a new invitation was ignored | It ends when the copy grows, and the station is asked again |
| `list_omits_rejoined_realm_on_slow_link` | The copy names a former station, so the present one's claim counted only until a pull failed. Its time limit is such a failure | The claim counts while the copy continues after the organization's removal |

The first two came with those fixes. The third is older, and was found because the second case's control failed.

**Cost.** A list is incomplete for up to 5 s after the last page of a left realm. An organization that has supplied commits after this one's removal can keep lists incomplete by a claim.

**A failed replay** was refused again until its next attempt, and lists were complete meanwhile (`list_omits_realm_after_failed_replay`). The realm now counts as catching up from the start of the first pull until the refusal ends, if the mirror has a commit of it.
Two versions that also ended this after a successful pull failed 1 in 9 starved runs, each with the mirror at the end of the first page. By reading, that refused page counts as a claim, whose pull succeeds within the denied tenure.
A source whose statement is false keeps lists incomplete until a restart, as one whose replay never ends could before.

**What remains,** from reading. That fact is in memory, so after a restart a list is complete until a source offers the realm again (`transfer/list_omits_realm_after_restart_in_replay`). The mirror alone cannot tell an interrupted replay from a realm whose station was denied during its first replay, for which lists would stay incomplete for ever.
