# A long retry hid a client's clock skew

**Found by** a model acting as tester, as a lead.

**How it showed.** A client was 6 s ahead, and its request for the time was retried for 7 s. It set and judged holds by its own clock.

**Cause.** Any answer between the first attempt and the response counted as agreement.

**Fix.** The three SDKs repeat such a measurement, at most twice.

**Cost.** Up to two more requests on a link that delays responses by over 1 s. A skew below the duration of all three still passes.

**Test.** `writes/long_retry_hides_clock_skew`.
