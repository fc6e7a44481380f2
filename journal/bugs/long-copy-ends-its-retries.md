# A client gave up a transfer whose copy was still running

`transfer/long_copy_outlasts_retry_timeout` failed once on a loaded machine, in the CLI and the Python SDK, with "has copied 43 of the realm's 51 commits".

The first guess was a slower transport, which had just been rewritten. The case took 46 s with the builds before and after that change.

Each "still copying" answer restarted the retry timeout, but also counted as an outage. The wait before the next attempt is up to 0.4 s plus a tenth of the outage, so it exceeded the case's
timeout of 1 s once the copy had taken 6 to 10 s. In all three SDKs the timeout now restarts after that wait.

With 16 MiB instead of the case's 8, the CLI failed without the fix, and all three clients passed with it.
