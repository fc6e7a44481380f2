# A disk share paused a mirror that kept up by dropping, and the realm did not resume

**Found by** a model acting as tester, in a review of af8d250: `disk/dropped_bytes_use_disk_share`.

**How it showed.** A kept realm used 81% of a member's budget. Another realm, with 256 KiB/s, stalled at about 85%, and stayed so after the member had dropped its history.

**Cause.** The ledger was first measured when a share was exceeded, so earlier drops were never deducted. The open span, which cannot be dropped, could be as large as a share. After the pause, pages above 128 KiB waited for a use below 80%.

**Fix.** The baseline is measured at the first growth. Above 80%, a mirror seals a span at an eighth of a share, and at least 64 KiB. The history of a station that has regained its share is admitted if it fits below 90%.

**Test.** The case, `replication/paused_station_never_catches_up`, and `bytes_released_before_the_share_is_exceeded_do_not_count`.

**Cost.** Above 80%, a mirror writes smaller spans and more checkpoints. A page, of up to 2 MiB, that does not fit below 90% still waits.
