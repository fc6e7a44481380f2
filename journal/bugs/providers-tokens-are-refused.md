# Ordinary tokens of providers and workloads were refused

**Found by** a model that gave mock providers the shapes in public reports. No real provider was tried.

| Case in `persons/` | Cause | Fix |
|---|---|---|
| `sign_in_rejects_unused_fields` | The library parses every standard field strictly | Only the fields in use are read. The library still verifies the signature and the key's type, use and algorithm. `jwt.rs` has its other checks, with a test for each |
| `sign_in_rejects_project_audience` | Any second audience was refused | It is accepted if `azp` is the client |
| `sign_in_ignores_authentication_method` | The secret always went in a Basic header | It follows the metadata |
| `verified_address_ignored` | `"true"` was not true, and the user info was fetched only without `email_verified` | It is fetched if either claim is missing |
| `workload_claim_must_be_text` | Only text matched | Booleans, numbers and list items match, and the log names the claim |
| `workload_issuer_must_be_https` | The issuer was parsed as a URL even if nothing is fetched | With `jwks_file` it is text |
| `workload_key_set_forms_rejected` | The library needs exactly one candidate key, with `use` of `sig` | Each candidate is tried, and `jwt-svid` counts as `sig` |

**Cost.** A token with a wrong signature now causes a fetch of the keys, at most one in 2 s, as an unknown key id did.
