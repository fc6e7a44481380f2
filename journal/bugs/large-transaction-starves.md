# A large transaction never got its turn beside bulk writers

**Found by** a model, as a tester.

**Symptom.** Beside 64 connections that each submitted batches of 500 posts, a transaction of 4 MiB was answered `overloaded` in every attempt for 10 s.

**Cause.** The fair queue ordered requests by their virtual end time. A request ten times the size of the others' waited for ten rounds of all of them, and timed out after 1 s. Each new attempt began at the end again.

**Fix.** A request gets its turn like one of at most 64 KiB. Its sender's next request waits for the rest, also if it arrives later, so shares stay equal.
The queue now schedules only each sender's first request, so a request that times out uses up no turn either. Before, a sender that offered twice as much as another got 4% of its service.

**Tests.** `overload/bulk_writers_starve_large_transaction`, and `a_large_item_waits_no_longer_than_others_and_its_sender_repays_it` and `a_discarded_item_costs_its_sender_no_turn` in `fair_queue.rs`.
