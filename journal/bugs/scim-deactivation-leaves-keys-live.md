# A SCIM deactivation left keys live, or was undone

**Found by** models that tested the access server, the operator's commands and providers' reported requests. The design is in [scim-decides-from-grants.md](../scim-decides-from-grants.md).

| Case | Cause | Fix |
|---|---|---|
| `recovery_archive/recovered_person_escapes_scim_deactivation` | The server assumed that each person whom it had enrolled has an account | Ids derive from `externalId`. A deactivation also revokes the person of a missing account, and the server's persons of that name without one |
| `offboarding/recovered_user_cannot_be_reactivated` | Only the account said that the user was deactivated | A marker in the revocation log says so |
| `offboarding/scim_paused_instance_undoes_deactivation` | A handler applied its old body to the newer account | An abandoned or overtaken request fails |
| `offboarding/scim_failed_reactivation_undoes_deactivation` | An unchanged account was not written, so a delayed write still matched | Every request writes |
| `disk/full_station_refuses_scim_deactivation` | The revocation waited for two records | It waits at most 3 s |
| `recovery/recovery_refuses_scim_deactivation` | The station's refusal of the server's own read became a 400 | It is a 503 |
| `offboarding/scim_shared_address_not_revoked` | A person with any account was skipped | Not if that account has them only by its email address |
| `offboarding/scim_deactivated_user_gets_approval` | Only live grants were searched | The roster's codes and approvals are revoked too |
| `offboarding/scim_new_primary_address_not_revoked` | Two addresses stayed primary, and the first counted | The earlier one loses that status, and all stored primaries count |
| `persons/scim_repetition_omits_name` | Only the request that changed the name granted it | Any request does, if no live grant has it |
| `persons/scim_inactive_user_blocks_new_name` | The inactive user kept the `externalId` | The creation renames and reactivates that user |
| `persons/scim_new_external_id_cannot_sign_in` | The change was accepted, and the old subject stayed | It is refused. Rebinding would let the SCIM token take over an account |
| `persons/issuer_change_locks_out_accounts` | Nothing could unbind a subject | `link` unbinds that of another issuer |

**Test.** `offboarding/scim_faults_keep_deactivation` kills, pauses and delays two instances at seeded calls, with one recovery. It fails without the fixes.

**Cost.** A deactivation or reactivation has one more control commit and revocation entry, and a reactivation also repeats the revocation. An unchanged `PUT` is a write, and a listing reads the status of each active user. Each instance keeps the roster's codes in memory.
