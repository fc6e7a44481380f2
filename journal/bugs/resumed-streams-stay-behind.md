# After a mass reconnection, most streams stayed behind

**Found by** a model that tested the limits: 30 s after a disconnection of 2 s, 3,000 of 4,000 streams were late. The test is `overload/resumed_streams_never_catch_up`.

**Cause.** Two late streams at a time rendered their own backlog, each behind a whole round of the live streams. One that had caught up was late again if a release had arrived during its turn.

**Fix.**

- Late streams of a realm share up to four rendered ranges. A stream uses only a range that began after it opened, so it shows no older display name than before. Turns are first in, first out, so a range serves the whole queue.
- 64 streams at a time copy from such a range, and still only two render.
- A stream that has completed its release is live.
- The pause after a release grows by 100 µs per late stream, up to 25 µs per woken one.

The four changes were not timed apart. Heartbeats outside the turn were not built, because a timeout would cost a stream its position in the queue.

**Measured** with the case's load, on two CPUs of a machine with a load average of about 90: all 4,000 streams were within 1 s of the head 5 s and 9 s after the reconnection, in two runs. In the slower run, up to 1,364 were over 1 s behind again in three later samples. With 16,000 streams, half of the client processes had a connection reset or closed, and the script does not resume.

**Those resets** match the documented limit on connections, three quarters of the open file limit, which is 20,000 on the test machine. Without any reconnection, a node closed none of 14,000 streams and exactly 1,000 of 16,000.
With 14,000 streams and 10 posts per second it also closed none after their reconnection. 5,000 of them were over 5 s behind at some time between 15 and 25 s after it, in one run on two CPUs of a machine with a load average of about 65.

**Cost.** While thousands catch up, the live streams get their events later: by up to 100 ms for 4,000 of them.
