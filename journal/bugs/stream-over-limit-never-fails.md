# A stream over the subscription limit reconnected for ever

**Found by** a model acting as tester: `reads/all_realms_over_limit`.

**How it showed.** With 4,200 realms, the stream delivered 4,096 and never failed.

**Cause and fix.** The node sent messages before it closed with `overloaded`, and each message restarted the clients' retry timeout. The node now refuses such a stream before it opens. In all SDKs, a stream that ends within 9 s with `overloaded` or `storage_unavailable` does not restart the timeout, unless it is of one realm and has delivered an event.

**Test.** The case, and the behaviour case "a stream that every attempt closes as overloaded fails after the retry timeout".

**Cost.** A reader over the limit gets no events instead of some.
