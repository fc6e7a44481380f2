# Relays for wide realms

## Problem

2,000 events/s of about 750 bytes to 299 organizations is 3.6 Gbit/s from one gateway. A relay may receive only the bodies of its own circles, and may withhold.

## Options

These figures are calculated, and only the last option was built.

| Option | Station's copies per event | Drawback |
|---|---|---|
| Direct | 299 | Exceeds a 1 Gbit/s link |
| A deeper tree | Fewer than 17 | Each level adds a one-way delay and an intake tick, about 45 ms of a 250 ms limit |
| Relay a run only to members that are entitled to none of its circle bodies | Up to 299 | A run of 100 events touches most members' circles |
| Groups of √n; the station sends a circle body directly if the relay is outside that circle | 17, plus those bodies | Circle bodies still cost the station up to one copy per entitled member |

## Choice

Groups are ordered by a hash of realm and organization, so different realms use different relays. The station announces heads every 500 ms, and a target
that is still behind 1 s later pulls from the station. A shorter grace period would make overloaded receivers bypass honest relays and add load.

## Failures

- A relay first dropped an assignment that arrived before its realm did. Assignments are now stored, and checked against the station when they are used.
- A target first blamed its relay only if it was still behind after the grace period, so a pull caused by another announcement hid a withholding relay.
- Any member can replace its relay, and can repeat that every 10 s. A dishonest one can so become the relay, and delay its group until the next report, about 2 s later.

## When members are short of CPU time

A report first dissolved its group and changed all the others, so later reports hit innocent relays. A report now affects one group, and commits that keep arriving are not pulled as well.

`realmlog bench wide --organizations 150 --rate 1000` with 3 CPUs for all members, which is at their capacity:

| Policy | Delivery p99, s | Station egress over direct fan-out |
|---|---|---|
| The first | 0.37, 3.5, 3.5, 4.1, 5.1 | 0.08, 0.99, 0.70, 0.76, 0.70 |
| Replace the relay, and serve at most √n / 2 members directly (`e97244c`) | 8.5; and 22 against the first policy's 5.4 with 300 members on 6 CPUs | 0.29 |
| The same, but serve members directly up to 125,000 copies/s (kept) | 3.4, 2.1, 1.2, 2.9 | 0.60, 0.13, 0.14, 0.68 |

The runs of the first and last rows were side by side on separate CPUs, and the last has other speed work too. The wrong guess was that a small fan-out prevents the collapse: where each process gets
an equal share, **every** relay is too slow, because it needs several times a target's CPU time. The kept policy bounds the station's egress and is better in the median, but latency still rises to seconds.

## Latency

A relayed commit waited for the publish interval, a flush tick and two intake ticks. Relayed realms are now published twice per interval, and a relay handles its station's frames first and at once.
`bench wide` at full size went from a delivery p99 of 173 ms to 150 ms, one run each, with both changes together; a withholding relay was bypassed in 1.6 s. Each member receives twice as many frames of such a realm.
Preferring nearby members as relays was calculated to gain 3 ms of the consortium's p99, and was not built.

## Slow relays

One member's report no longer replaces a relay, and the station probes its relays itself. See [incident.md](incident.md).
A third level, and the choice of relays by size, came later: see [pull-storm.md](pull-storm.md).
