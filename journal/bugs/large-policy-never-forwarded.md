# A member's transaction with large policies never committed

**Found by** a model, in a review of the code.

**Symptom.** An admin at a member organization reserved 16 keys for 16 persons each. Every attempt ended as `unknown_outcome`, without a reason. The station's own clients committed the same transaction.

**Cause.** Every bound counted an event as its body plus 1 KiB, but such a policy makes the action 1,081 bytes. The station dropped a forwarded message of over 1.5 times its estimate, and sent no answer.

**Fix.** The estimate includes what the encoded action has beyond 128 bytes, and each event's slot keeps it for the later stages. The largest transaction grows accordingly. An action of over 64 KiB is `malformed` on arrival, because it might fit in no request.
A message that still exceeds its estimate is answered `unknown`, with both sizes. It is not refused, since an earlier copy may have committed.

**Limit.** The check is the station's, so the station must be upgraded.

**Test.** `records/partner_policy_with_many_writers`.
