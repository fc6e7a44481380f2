# An administrator's console token could write

**Found by** a model acting as tester.

**Symptom.** `POST /v1/enrolments` with the token of a console link stored an offer. Approvals were accepted too.

**Cause.** The link held an ordinary token, and the two enrolment routes need no other signature.

**Fix.** A link holds a token that is signed over another hash. It reads as before, and those routes refuse it. Ordinary tokens keep their rights, so released clients still enrol people.

**Cost.** A second signature check per console request. A node of 0.2.0 refuses the new token, so the command gives it an ordinary one. Behind a load balancer, a link of an upgraded node fails on its siblings until they are upgraded.

**Test.** `persons/console_token_stores_enrolment`, `upgrade/console_link_opens_on_released_node`.
