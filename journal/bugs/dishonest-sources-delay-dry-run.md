# Dishonest sources delayed the replay of a retired tenure exponentially

**Found by** a model that read the code.

**How it showed.** In a simulation, k members that never finished a dry run delayed an honest one by 2^k seconds, at most 17 minutes each.

**Cause.** All sources shared one timeout, which each of them doubled. A timeout per source alone would make 100 honest members each fail at every step.

**Fix.** Failed dry runs spend half of their time under the shared timeout, and half under one per source. The shared one thus grows only as fast as the other sources get their turns.

**Test.** `dishonest_sources_delay_a_short_retired_tenure_by_seconds`.

**Cost.** A long tenure whose former station is down spends up to twice as long in dry runs that time out.
