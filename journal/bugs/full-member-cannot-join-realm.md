# A member above 80% of its budget stores no commit of a large new realm

**Status.** Open.

**Found by** a model acting as tester of the members' disk shares.

**How it showed.** A member had paused a station whose backup was behind, at 85% of its budget. It was invited to another station's realm of 12 MiB, and had no head of it after 90 s. It logged "the disk budget is used up" every 10 s. The same happened with a budget of 160 MiB and 32 MiB of history. A realm of 1 MiB arrived after about 10 s.

**Cause,** probably. The first page does not fit below 90% of the budget, and `request_backlog_share`, which admits history in a station's share, needs a head in the mirror. The smaller realm's arrival is not explained by that alone.

**Test.** `disk/full_member_cannot_join_realm`.
