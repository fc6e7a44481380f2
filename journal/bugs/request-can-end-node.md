# A request could end the node

**Found by** models acting as testers: `records/listing_after_erasure_crashes_node` and `peers/malformed_record_crashes_nodes`.

**How it showed.** A listing after an erasure, or after a partner's malformed put, aborted the node. The client's failover then aborted the next one.

**Cause.** One `expect` on stored data: see [listing-crashes-on-repeated-record.md](listing-crashes-on-repeated-record.md). Nothing kept a route from adding another.

**Fix.** `realmlog-api` denies `expect`, `unwrap`, `panic!`, `unreachable!`, and indexing or slicing that can fail. Of its 55 uses, 47 now fail the request or cannot fail. The other 8 depend on no input, or on a length that the same function has checked, and each states its reason.

Clippy also listed those uses in the crates that decode peers' messages. A model read the ones that a peer's value can reach, and the calls that panic without such syntax: `clamp`, `BTreeMap::range`, `chunks` and `Duration::from_secs_f64`. It found none unguarded. These crates index by positions that they have computed, about 900 times and on the main path, so the lint would hide more than it shows. The fuzz targets cover their decoders.

| Rejected | Why |
|---|---|
| Unwinding, with `catch_unwind` around each read | A read loads states and fills indexes under locks that are not poisoned. After a panic the node would answer from half-changed data |
| `clippy::arithmetic_side_effects` | It reports 142 additions in this crate, nearly all of counters. A release build wraps, and the test below runs with overflow checks |

**Test.** `arbitrary_input::arbitrary_events_and_requests_end_no_node` commits arbitrary bodies, erasures, policies and claims, and calls every read route of the OpenAPI document with extreme parameters. It aborts a node of 6391ee76, once its comparison with `record-states`, which that release lacks, is left out.

**Cost.** None on the path of a write.
