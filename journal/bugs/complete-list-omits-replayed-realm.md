# A complete list omitted a realm that the node was replaying

**Found by** a model that tested the fixes for denied and withdrawn former stations. Each case of `transfer/` is also the test. In each, `realm list` omitted the person's realm without `is_incomplete` for most of the replay.

| Case | Cause | Fix |
|---|---|---|
| `list_omits_realm_during_denied_replay` | The replay past a denied station records no claim, and a refused copy did not count as partial | Such a replay makes lists incomplete |
| `list_omits_left_realm_after_rejoin` | A station's statement that the organization has left a realm never expired, so a new invitation was ignored | It ends when the copy grows, and the station is asked again |
| `list_omits_rejoined_realm_on_slow_link` | The copy names a former station, so the present one's claim counted only until a pull failed. Its time limit is such a failure | The claim counts while the copy continues after the organization's removal |

The first two came with those fixes. The third is older, and was found because the second case's control failed.

**Cost.** A list is incomplete for up to 5 s after the last page of a left realm. An organization that has supplied commits after this one's removal can keep lists incomplete by a claim.

**What remains,** from reading. A replay past a denied station that fails is refused again until its next attempt, and lists are complete meanwhile.
