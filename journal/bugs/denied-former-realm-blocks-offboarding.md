# A denied realm without local members blocked every offboarding

**Found by** a model acting as tester.

**Symptom.** `has_left_all_realms` stayed false after the realm's owner had removed the organization's last member.

**Cause.** Since c0e5de4 the node required the removal commit, which it never applies. The station's heads do not distinguish former members.

**Fix.** A node that lacks commits of a stopped realm asks the station, on channel 48, in which realms the organization has no member any more.

**Cost.** One more call. A station of release 0.2.0 lacks it, so the offboarding stays unfinished until that station is upgraded.

**Test.** `offboarding/denied_former_realm_blocks_offboarding`.
