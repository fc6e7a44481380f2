# A post without a free file descriptor stopped the node

**Found by** a model acting as tester, in a review of e744cab.

**Symptom.** With no free descriptor for one second under posts, the node exited with "cannot write the log: Too many open files". 3790743 kept running.

**Cause.** e744cab opened the log's directory for each batch, to sync the position marker.

**Fix.** The writer keeps the directory open. It costs one descriptor. A node that needs a new segment at such a moment still stops, with all its data.

**Test.** `overload/post_without_descriptors_stops_node`: 0 of 5 posts committed before the fix.
