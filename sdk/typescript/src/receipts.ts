/**
 * Finds the generation of a submission's receipts.
 *
 * A receipt can arrive after a recovery has lost its commit. The generation that the session knows
 * then would give it the token of another event. A generation therefore counts only if the session
 * knew it both before the request and after the receipt.
 */

import { RealmlogError } from "./errors.js";
import { isSameGeneration } from "./generation.js";
import type { RealmSession } from "./session.js";
import { type Outcome, type Submission, submitEvents } from "./submission.js";
import type { Generation } from "./types.js";

/**
 * During a longer submission, a realm can have been transferred, recovered and returned. Its receipt
 * then has a known certificate and an unknown generation.
 */
const SLOW_SUBMISSION_MS = 1000;

/** Returns the outcomes, and the generation of the unverified receipts among them. */
export async function submitSigned(
  session: RealmSession,
  station: string,
  submissions: Submission[],
  queueTime: number,
): Promise<{ outcomes: Outcome[]; generation?: Generation }> {
  const { connection, generation: previous } = session;
  const startTime = performance.now();
  const outcomes = await submitEvents(connection, station, submissions, queueTime);
  const isSlow = performance.now() - startTime >= SLOW_SUBMISSION_MS;
  if (isSlow && outcomes.some(({ type }) => type === "committed"))
    await session.refreshGeneration();
  const generation = await observeCertificates(session, station, outcomes);
  if (isSameGeneration(generation, previous)) return { outcomes, generation };
  const firstCommit = generation?.first_commit ?? 0;
  const indexes = outcomes.flatMap((outcome, index) =>
    outcome.type === "committed" && outcome.header.number >= firstCommit ? index : [],
  );
  // The station returns the same position if it has kept the commit.
  const repeated = indexes.map((index) => submissions[index]);
  const newOutcomes = await submitEvents(connection, station, repeated, performance.now());
  const current = await observeCertificates(session, station, newOutcomes);
  for (const [repeatedIndex, index] of indexes.entries()) {
    const outcome = newOutcomes[repeatedIndex];
    if (outcome.type !== "committed") {
      outcomes[index] = { type: "unknown", error: outcome.error };
    } else if (isSameGeneration(current, generation)) {
      outcomes[index] = outcome;
    } else {
      const message = `the generation of realm ${session.realmId} has changed in two submissions`;
      outcomes[index] = {
        type: "unknown",
        error: new RealmlogError("replica_behind", message, true),
      };
    }
  }
  return { outcomes, generation };
}

/** Returns the generation that `session` knows after the certificates of `outcomes`. */
export async function observeCertificates(
  session: RealmSession,
  knownStation: string,
  outcomes: Outcome[],
): Promise<Generation | undefined> {
  let observedId: string | undefined;
  for (const [index, outcome] of outcomes.entries()) {
    if (outcome.type !== "committed") continue;
    const certificateId = outcome.certificate.station_certificate;
    if (certificateId === observedId) continue;
    try {
      const signer = await session.connection.getStation(certificateId);
      // This reads the head after a transfer, which can follow a recovery.
      if (signer.organization !== knownStation) {
        await session.verifyCommit(outcome.header, outcome.certificate, knownStation);
      }
      await session.observeCertificate(certificateId);
      observedId = certificateId;
    } catch (error) {
      if (!(error instanceof RealmlogError)) throw error;
      outcomes[index] = { type: "unknown", error };
    }
  }
  return session.generation;
}
