# A leader could deadlock on its log pins

**Found by** a model, from reading. No run has shown it.

**Cause.** Compaction held the pins' lock while it read matched indexes under the Raft lock. A Raft step that starts a snapshot takes the two in the opposite order.

**Fix.** The pins call nothing while they hold their lock.

**Test.** `callbacks_run_without_the_lock_and_a_concurrent_pin_is_kept`.
