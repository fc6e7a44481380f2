# A wrong clock or a recurring downtime stopped retention

**Found by** a model acting as tester. Both are regressions of 61dc88af.

**How it showed.** After one start with a clock that was a year ahead, nothing expired for a year. A station that was down for over 24 h once per period never expired anything. `doctor` said ok.

**Cause.** A time beyond the record's validity became the new start, and nothing lowered it. Writing that record also advanced station time, so later commits were dated a year ahead.

**Fix.** The start stays. The record lists the gap, and the cutoff skips it. When the clocks go back by more than the validity, the start, the renewal and the gaps move back to the present. Updates of a complete record are proposed without a time.

A gap begins at the last renewal, so a station with short uptimes would gain no age. One validity of a gap therefore counts once another gap follows it.

**Cost.** 16 bytes per gap of the last period in the record. Two uncorrected forward steps expire messages early by at most one validity, as one step within the validity always has.

**Tests.** `retention/corrected_clock_stops_retention`, `retention/recurring_downtime_stops_retention`, and the unit tests in `retention/record.rs`.
