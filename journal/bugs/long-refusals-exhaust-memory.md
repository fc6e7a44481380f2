# A peer's refusals stayed in memory

**Found by** a model acting as tester: `peers/long_refusals_exhaust_memory`.

**How it showed.** 80 refusals with messages of 15 MiB raised a node's memory to 1,250 MiB.

**Cause.** Only the frame bounded a message, and the list of denials keeps 1,024.

**Fix.** Messages are cut to 2 KiB where a peer's outcomes are decoded.

**Test.** The case, and `long_message_is_truncated_and_releases_its_allocation`.

**Cost.** None.
