# One verifying node per organization, and when the others apply

## Problem

Each of an organization's three nodes holds every mirrored realm, so a delivery is applied three times. In the first profile of `consortium.toml` small,
live intake was 32% of all server CPU, and the work of siblings was 29%.

## One verifying node against all

The gateway verifies signatures and bodies, and siblings run every other rule. Verifying on all nodes was not built as a mode. The ledger's
`live_mirror` benchmark gives its cost: 11 µs per event with signatures and 6.5 µs without, so 33 µs against 24 µs per delivery, before the threefold connections.

The guess that signatures dominate was wrong. They were about 5% of the profile. The same steps cost 35 µs in a node, because each run held about one
event, and each event met a realm whose state had left the cache.

## Changes

| Change | Share of the profile before | Evidence of its own gain |
|---|---|---|
| Followers keep copies undecoded for up to 1 s and apply them sorted by realm | 29% | Not measured alone |
| Chunks of 160 entries, with prefetching | Part of 32% | In `live_mirror`, chunks of 1,024 cost twice as much as 128, and prefetching saves 20% |
| Commits published every 50 ms and verified every 25 ms under load, instead of every 15 ms | 1.56 socket writes per delivery at 300 organizations | Not measured alone |
| Evidence for members verified per tick instead of per frame | 3.6% | 0.6% remains on the connection task; part of the rest moved to the intake thread |
| A fingerprint table instead of two hash lookups per evidence id | 1.4% | Not measured alone |
| Intake, and publishing of large batches, off the runtime thread | | A leader's runtime thread was 82% busy at about 15,000 queued events/s before publishing moved |
| One exact allocation per received frame; the mirror synced at most every 5 s instead of 1 s | 0.9% and 1.3% | Not measured |

Server CPU per event fell from between 550 and 780 µs to 369 µs over the first five changes, but the runtime, allocator and ledger changed in the same period.
An alternating comparison with the previous binary failed: it committed only about 240 events/s under the newer generator.

## Publish interval against delivery latency

In the calm half seconds of a run at 50,000 events/s, commit latency was 94 to 98 ms at the median and 187 to 194 ms at p99. Delivery was 155 to 164 ms and 232 to 252 ms.
Delivery thus trails the client's receipt by 45 to 65 ms, and the limits allow 100 ms. Other values of `max_publish_interval_ms` were not measured.

## Not done

- Sending copies every 200 ms: they leave 40 times per second, an estimated 1 µs per event, and a longer delay would need followers to tell the gateway about their readers.
- Aligning ticks to the wall clock: a realm has one station, so alignment makes no run longer.

## Cost

A busy follower's first read waits for up to 1 s of copies to be applied. A follower with a subscriber gains nothing.
