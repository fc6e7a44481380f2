# `person offboard` omitted holds and left circles without an admin

**Found by** models acting as testers: `offboarding/offboard_omits_hold_in_left_circle` and `offboarding/offboard_leaves_circle_without_admin`.

**Symptom.** A hold in a circle that the person had left was neither released nor listed. A child circle whose only admin left kept its members, and nobody could manage it again.

**Cause.** The command searched only readable circles for holds, and checked only the root circle's owners.

**Fix.** The route `unreadable-holds` gives a person the ids of the circles that they have left and in which they hold a record, and the command lists them. Before leaving, it gives each circle that would have no admin to `--new-owner`, if that person is a member. Otherwise the person stays in the realm, and the output names the circles.

**Cost.** One scan of the other circles' records per realm, and one member list per circle that the person manages. More offboardings need `--new-owner`.

Holds in a realm that the person has left were not listed at first. They now are, as `former_realm_holds` (`offboarding/offboard_omits_hold_in_left_realm`). Only an admin of the circle can release a listed hold.

**Tests.** `offboarding_lists_a_hold_in_a_circle_that_the_person_has_left` and `offboarding_leaves_no_circle_with_members_and_without_an_admin` in `user::enrolment`.
