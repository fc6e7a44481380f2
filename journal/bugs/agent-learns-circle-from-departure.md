# An agent learned a hidden circle from `last_owner`

**Found by** a tester, on 6391ee76.

**Symptom.** An agent with the offboarding scope, outside the scope of its chain, got a refusal that names a circle.

**Cause.** That check precedes the rules on scopes, and looked only at the last grant.

**Fix.** From version 7 of the state machine it applies only to the grant of a person, which an offboarding key is.

**Test.** `privacy/agent_learns_circle_from_departure`.
