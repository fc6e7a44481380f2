# `doctor` ignored an expired intermediate

**Found by** a model acting as tester.

**Symptom.** Clients refused the chain while `doctor` passed.

**Cause.** Only the first certificate was read.

**Fix.** The check and its metric use the earliest expiry of the certificate and its intermediates. Names and start dates are still not checked.

**Cost.** An expired intermediate that no client needs also fails the check, until it is removed from the file.

**Test.** `operations/doctor_ignores_expired_intermediate`.
