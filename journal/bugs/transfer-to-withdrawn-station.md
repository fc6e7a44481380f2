# A transfer to a withdrawn organization stopped the realm

**Found by** a model acting as tester.

**Symptom.** `realm transfer` committed an acceptance that preceded the withdrawal, and the realm took no further commit.

**Cause.** The leader checked the withdrawal of an event's signer, but not that of a transfer's new station.

**Fix.** It refuses the transfer with `invalid_transfer`.

**Cost.** None.

**Test.** `transfer/transfer_to_withdrawn_station`.
