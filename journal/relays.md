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
- Any member can suspend its relay for 60 s, and can repeat that every 10 s. This raises the station's egress but delays nobody.
