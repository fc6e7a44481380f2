# The access server refused valid requests, or with the wrong error

**Found by** models that compared it with its specifications and with hosts' reported requests. The rules of the RFCs are from memory; their texts were not at hand.

| Case | Cause | Fix |
|---|---|---|
| `persons/access_server_departs_from_specifications` | The framework's extractors answered malformed requests in plain text, and kept empty parameters. A token exchange had the error code of other grants, `redirect_uri` was required, and two SCIM comparisons were case-sensitive | The handlers parse the parameters and answer in the protocol's form. A `userName` filter with other than ASCII letters falls back to the listing, so that stored index keys stay valid |
| `mcp/host_request_forms_rejected` | The library needs both media types in `Accept`, and `client_name` could not be null | A header that allows JSON is rewritten, and the name is optional |
| `operations/secret_files_with_byte_order_mark` | The mark became part of the secret | It is removed |

**Cost.** A filter for an absent name with such letters lists all accounts.
