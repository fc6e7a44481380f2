# A restart just after a pause renewed a station's disk share

**Found by** CI, in which `disk/restart_renews_share_of_paused_station` failed once.

**How it showed.** By its log, the member paused the station 1.5 s before its first restart. It then took 5 MB more from that station, and had no room left for another station's realm.

**Cause.** Only the round of maintenance stored a pause, every 2 s.

**Fix.** A shutdown stores it too. A kill in those 2 s, or a restart before the pause, still forgets the station's growth, which gives it half of the remaining room once more.

**Test.** `disk/restart_at_pause_renews_share` restarts the member as soon as it logs the pause.
