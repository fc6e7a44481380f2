# SCIM decides from the station's grants

**Problem.** Accounts are content: a full station refuses them, and a recovery loses their last 15 to 25 minutes. Grants and revocations commit on a full station, and return from the archive and from partners. Nine cases showed handlers that trusted the accounts.

| Question | Options | Choice |
|---|---|---|
| How is the person of a lost account found? | By name; by a tag in the grant; by a derived id | The account id, and so the person, derives from `externalId` and the number of its earlier users. Adoption by name would give a new holder of an address the former holder's person. A search by name remains for revocations, where it covers random ids |
| Was a revocation the server's or an administrator's? | Archive the state realm with the grants; a new field of the revocation; a marker | A marker: the revocation of an id that derives from the person and the count, as enrolment codes use. It needs no new format, and returns from partners too. Without it, either a routine `PUT` undoes `person offboard`, or a recovered user stays locked out |
| Revoke first, or write first? | Both | The records come first, since another instance completes a deactivation from them. If they fail or take 3 s, the request revokes without them. A revocation in every case would precede the compare-and-set that stops a stale request |
| What stops a delayed write? | | Every request writes the account. A reactivation raises the revocation count, and lifts only that revocation |
| What stops a delayed handler? | `If-Match`, which providers do not send; a deadline | It fails if its client has left, if a request that arrived later has written the account, or if it would reactivate after a conflict. A deadline would fail slow requests that nothing has overtaken |

The first version let every concurrent reactivation repeat the revocation, and did not consult the station for a listing. Under eight concurrent clients, three users in one run were listed as active and could not sign in: the loser had revoked the winner's result. Now a reactivation first claims the account with a write (`offboarding/scim_concurrent_reactivations_keep_user`).

A request that the network delays past a later one, with its connection open, arrives as the later request. Nothing in it gives its order.

An approval that has read a code before the deactivation, and reserves the address after it, still issues its grant. The next deactivation revokes that person.
