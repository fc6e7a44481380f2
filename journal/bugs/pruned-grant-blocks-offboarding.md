# A dropped grant blocked an offboarding

**Found by** a model acting as tester.

**Symptom.** `person offboard FULL_ID` failed with `unknown_grant` if any control commit followed the expiry of the person's grant. The person stayed in every realm and could be renewed.

**Cause.** Each control commit drops the expired grants, and the station revokes only a person's grant that it holds.

**Fix.** After that refusal the command issues a temporary grant and revokes it, which marks the person as revoked. An administrator who cannot issue that grant gets an error.

**Cost.** Two more control commits in that case. It needs the enrolling administrator or the root key.

**Test.** `offboarding/pruned_grant_blocks_offboarding`.
