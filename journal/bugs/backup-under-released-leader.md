# A backup under a leader of `6391ee76` waits 36 s and is not recorded

**Found by** a model acting as tester, in a rolling upgrade.

**How it showed.** `station backup` at an upgraded follower of a station without an archive took 36 s. It wrote a valid file, and warned that the leader "did not answer in time".

**Cause.** `append_without_time` sends `LeaderRequest::WriteAnnotationInReserve` from `SUCCESSION_VERSION` on. Commit `6391ee76` has that level, but cannot decode the request.

**Fix.** Until every node is upgraded, the backup's records are ordinary annotations, which every leader decodes.

**Cost.** They advance station time meanwhile, like any commit.

**Test.** `upgrade/backup_under_released_leader_is_not_recorded`.
