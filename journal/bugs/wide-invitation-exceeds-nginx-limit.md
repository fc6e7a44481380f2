# A wide invitation exceeded a proxy's body limit

**Found by** a model acting as tester.

**Symptom.** An invitation to 4,000 circles failed with `request_too_large` behind nginx with default settings.

**Cause.** Since 2130c21 the additions of one member share a request, whatever its size.

**Fix.** All three SDKs compress an invitation above 1 MB. Its events differ only in circle, nonce and signature, so 4,096 of them take about half of the limit. A node of 0.2.0 answers `malformed`, and then gets the plain request.
Splitting it instead would make the member's streams [skip events](wide-invitation-skips-events.md).

On a busy machine `invite` also timed out before it sent anything, because it requested the list of all circles once per path. The paths now share a list.

**Tests.** `wide_invitation_is_sent_plain_only_after_malformed`, `writes/wide_invitation_exceeds_nginx_limit`, `writes/wide_sdk_invitation_needs_compression` and `decompression_is_limited_by_ratio_and_size`.

**Cost.** A query parameter of `/v1/batch`, and the dependency `miniz_oxide`. Behind such a proxy the node must be upgraded too.
