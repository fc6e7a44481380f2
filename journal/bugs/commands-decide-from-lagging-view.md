# Commands decided from a lagging or partial view and reported success

**Found by** models acting as testers: `reads/lagging_mirror_commands`, `offboarding/offboard_on_lagging_mirror` and `offboarding/offboard_skips_unreadable_realm`. A model acting as developer found the `circle create` and `--predecessor` variants by reading.

**Symptom.** While a member organization caught up, `invite` opened a circle that held messages, `record erase` erased nothing, and `person offboard` reported `has_left_all_realms` for a person who stayed a member, and deleted the file that a repetition needs. The last also happened on a node with a replaced disk. `circle create` made a second circle of one name, and a successor realm named an old head.

**Cause.** Each command read the local mirror without `min_commit`, and a new process has no position. The realm list omitted realms that did not pass the gate for reads, and did not say so.

**Fix.** Two routes use the existing call with which a node asks a station for its heads, so the peer protocol is unchanged. `station-head` waits for one realm. `realm-list` says whether it may be incomplete, and with `ask_stations` waits for all stations. The commands, and `invite_member` of all three SDKs, use them first. An offboarding is finished only if every station has answered.

**What failed.** The first version cancelled the call with the read, after 3 s. On a link with 1 s of delay the handshake of the bulk connection then never completed. The call now outlives the read.

**Cost.** One call to the station per command, whose answer lists all shared realms. An offboarding calls every organization, takes 6 s longer and stays unfinished while one is silent. `realm create --predecessor` waits for the retry timeout if the old station is gone. `invite` and `record erase` need an upgraded node for another station's realm.

**No fix.** Content that commits between the check and the `member.add` is still opened: the signed format has no such precondition. That post is concurrent with the invitation. `GET /v1/realms` and `list_realms` still omit a realm that does not pass the gate, because failing would let one station hide all others' realms.

**Tests.** `user::lagging_views`, and "an invitation sees content that the node has not applied" in `sdk/behaviour/cases/positions.toml`.
