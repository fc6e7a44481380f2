# The load generator

**Problem.** One engine must serve a one-station benchmark, a 60-process run on one machine and a 900-process run on many, check every answer,
and offer about 150,000 events/s from 8 cores without being the thing that is measured.

## Choices

- **Split by the signer's organization.** Keys, memberships and churn of one organization live in one process, so a distributed run shares nothing while traffic flows.
  Each host computes the whole arrival process from the seed and keeps its share.
- **One realm owner per station signs all membership changes.** An administrator from each organization would have to be in every circle, and every organization would then receive every body.
- **Deliveries come from the nodes' operator feeds**, 76 bytes per commit and one write per 10 ms. Subscriptions would have added a JSON rendering of every event to the servers' CPU time.
- **Receipts are exchanged between generators over TCP, and only histograms go to files.** The full consortium has about 64 million deliveries per run; its result files are a few megabytes.
- **A gamma renewal process per realm on a virtual clock.** A burst speeds up the clock, so the gaps keep their variation. Copying each arrival would have put more events in each commit and made bursts cheaper than they are.
- **Retries probe per path.** After 60 s with a third of the organizations cut off, more than a million events wait. With the SDK's 400 ms backoff limit they would be millions of requests per second.

## What went wrong

| Observation | Cause | Change |
|---|---|---|
| 6% of the generator's CPU time in the arrival process | Each of 8 threads computed all of it | One process with a queue per thread: 0.8% |
| A catch-up time of 28 s in a 33 s run with eight faults | A delivery that two faults had delayed was charged to the first | It is charged to the last |
| Live traffic could wait behind a backlog inside the generator (seen in the code, not measured by itself) | Both shared connections and retry queues | A backlog has its own |
| 577 valid events refused with `unknown_realm` after a power loss of a whole organization | A server bug: the unsynced mirror was gone, and the refusal was final | The station now answers `unknown`, and clients repeat the event |

## Cost

On one 8-core virtual machine with HTTP/2 over TLS, whose network tunnel took much of the remaining CPU time, the generator sent and checked 121,000 single-event requests per second on 6.2 cores: 51 µs per event.
Signing was about a fifth of the profile, and no other function exceeded 6%. `max_generator_delay_ms` in a report shows when the generator falls behind.
