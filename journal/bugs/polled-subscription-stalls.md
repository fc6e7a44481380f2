# A polled Rust subscription never left a silent node

**Found by** a model acting as tester: `reads/polled_subscription_stalls`.

**How it showed.** Read with a timeout of 5 s, it gave no event and no error while its node was paused.

**Cause and fix.** Each call restarted the idle timeout. A cancellation also lost the attempt to open the stream and the retry timeout. All three now belong to the stream.

**Test.** The case.

**Cost.** One task per attempt to open a stream.
