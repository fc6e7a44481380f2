# A station's recovery erased the generation from a former station

**Found by** a model acting as tester: `generations/next_station_recovery_revives_lost_tokens`, which is also the test.

**How it showed.** A realm got a generation, and was transferred. Its new station recovered from a backup that preceded the generation. The lost cursor was then accepted in every organization, and `record put --expect` with the lost version overwrote a confirmed value.

**Cause.** A recovery used the `first_commit` that members remember only if the station itself had had another key since its backup. A former station's recovery takes no key of this one.

**Fix.** The members' answers also count for every realm that another station has governed.

**Cost.** The answers are unsigned, so in such a recovery a dishonest member can void a transferred realm's earlier tokens. Ignoring them could accept a lost token, which is worse.
