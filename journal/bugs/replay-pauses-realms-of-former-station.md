# A replay that waits for the new station's backup pauses the former station's other realms

**Found by** a model acting as tester. Caused by 9b210089: the case passes on 04353110, which drops the commits instead.

**How it showed.** A realm moves from a station with a current archive to one whose backup precedes the transfer. A joiner without room for the former tenure pauses, as documented. It also stops following every other realm of the former station (B-8), until a third organization takes a backup. Its log names the former station, whose operator cannot end the pause.

**Cause.** `record_realm_growth` and `is_share_exhausted` use the station of the mirror's head, which is the former one during the replay.

**Fix.** `find_present_station` selects the account for the growth, the pause and the backlog. It is the later station once that has itself announced the realm or answered the probe, so that no station can use another's share.

**A wrong first version** kept the former station's account until that confirmation, and the case still failed: both stations were paused. The replay had passed 80% within 0.2 s of the transfer, and announcements after an invitation take up to 1 s. From the announced departure until the confirmation, the replay now uses the account of the stations outside the directory.

**Cost.** A replay can use two shares, which end at 87.5% of the budget instead of 85%, and can pause the realms of stations outside the directory.

**Test.** `recovery_archive/replay_pauses_realms_of_former_station`.
