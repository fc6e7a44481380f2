# Open: after a lost account and rename, SCIM confuses the two holders of an address

**Found by** a model acting as tester. Both cases also fail on 04353110.

A recovery loses the account of an enrolled person, and its rename. The former address then goes to a newcomer.

| Case in `recovery/` | The newcomer | Result of the lost id's deactivation | Cause |
|---|---|---|---|
| `reassigned_address_hides_lost_account` | Is created by SCIM | It revokes nobody | `adopt_enrolled_person` gives the newcomer's account the lost account's person, whom the new id contains, although the stored lost id derives from another `externalId`. `find_lost_grant` then omits that person, who has an account |
| `lost_account_revokes_holder_of_former_address` | Is enrolled by an administrator | It revokes both persons | `deactivate_lost_user` takes the address from the grant, which has the former name, and revokes all who have it |

**Promise.** docs/access.md, "A recovery has lost the account".

**Possible fix.** Adopt no person by address whom a stored lost id of another `externalId` identifies. If a lost id identifies its person, revoke others only by the addresses in the request.
