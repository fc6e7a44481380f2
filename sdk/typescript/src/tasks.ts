/** Queues: the records of a prefix, which workers claim oldest first. */

import { Backoff } from "./backoff.js";
import type { TaskAction } from "./bodiless-operations.js";
import type { Query } from "./connection.js";
import { checkFields, hasCode, nameOperation, RealmlogError } from "./errors.js";
import { buildUpgradeError } from "./idempotency.js";
import { MAX_PAGE_ITEMS } from "./pages.js";
import { parseRecord, type RecordPageView } from "./records.js";
import type { Committer, Operation } from "./transactions.js";
import type { CommittedTransaction, RealmRecord, Task } from "./types.js";

const DEFAULT_MAX_ATTEMPTS = 10;
/**
 * After this many lost proposals or unfinished searches in a row, the retry timeout applies. A loser
 * then pauses, and waits for the station's head.
 */
const MAX_IMMEDIATE_RETRIES = 3;

export interface ClaimOptions {
  /** How long no other worker can claim the task. */
  holdMs: number;
  /** A task is dead once this claim of it has ended without its completion. The default is 10. */
  maxAttempts?: number;
  /** How long to wait for a task if none is free. The default is 0. */
  timeoutMs?: number;
  /** Ends that wait. */
  signal?: AbortSignal;
}

/** Returns whether another write or claim has come first. */
function isLost(error: unknown): boolean {
  return hasCode(error, "version_conflict") || hasCode(error, "record_held");
}

function checkDuration(durationMs: number): void {
  if (Number.isFinite(durationMs) && durationMs >= 0) return;
  const message = `the hold or delay is ${durationMs}, expected a finite number of at least 0`;
  throw new RealmlogError("invalid_request", message);
}

function buildOperation(action: TaskAction, task: Task, durationMs?: number): Operation {
  const { key, version, attempt_count, is_last_attempt, claim_commit } = task;
  return { action, key, version, attempt_count, is_last_attempt, claim_commit, durationMs };
}

async function fetchTaskPage({ writer, circle }: Committer, route: string, query: Query) {
  const { records, next } = await writer.session
    .fetchJson<RecordPageView>(`/circles/${circle.id}/${route}`, query)
    .catch((error) => {
      throw hasCode(error, "not_found") ? buildUpgradeError() : error;
    });
  return { records: records.map((view) => parseRecord(view.key ?? "", view)), next };
}

/** Returns false if the claim is lost. */
export async function changeTask(
  committer: Committer,
  action: TaskAction,
  task: Task,
  durationMs?: number,
): Promise<boolean> {
  checkDuration(durationMs ?? 0);
  if (await committer.writer.session.isCommitLost(task.claim_commit ?? 0)) return false;
  const time = action === "task.release" ? null : await committer.writer.session.getRealmTime();
  try {
    const committed = await committer.commitOperations(buildOperation(action, task, durationMs));
    if (action === "task.claim") task.claim_commit = committed.commit_number;
  } catch (error) {
    if (isLost(error)) return false;
    throw error;
  }
  task.hold_until = time === null ? null : time + Math.round(durationMs ?? 0);
  return true;
}

export async function claimFreeTasks(
  committer: Committer,
  prefix: string,
  limit: number,
  options: ClaimOptions,
): Promise<Task[]> {
  checkFields("`options`", options, ["holdMs", "maxAttempts", "timeoutMs", "signal", "limit"]);
  checkDuration(options.holdMs);
  if (!((options.maxAttempts ?? DEFAULT_MAX_ATTEMPTS) >= 1)) {
    throw new RealmlogError(
      "invalid_request",
      `maxAttempts is ${options.maxAttempts}, expected at least 1`,
    );
  }
  const deadline = performance.now() + (options.timeoutMs ?? 0);
  const query: Query = { prefix, limit };
  const { session } = committer.writer;
  const backoff = session.connection.startBackoff();
  let [retryCount, pauses] = [0, new Backoff(Infinity)];
  for (let [hasStationHead, wasEmpty] = [false, false]; ;) {
    options.signal?.throwIfAborted();
    const { records, next } = await fetchTaskPage(committer, "free-tasks", query);
    const tasks = await claimCandidates(committer, records, options);
    if (tasks.length > 0) return tasks;
    if (records.length > 0 || next !== null) retryCount++;
    else {
      if (!hasStationHead) await session.getStationHead();
      [wasEmpty, hasStationHead] = [hasStationHead, true];
      [retryCount, pauses] = [0, new Backoff(Infinity)];
    }
    const hasTimedOut = performance.now() >= deadline;
    query.lost_count = records.length;
    query.wait = hasStationHead && !hasTimedOut ? "true" : undefined;
    if (hasTimedOut && wasEmpty) return [];
    if (retryCount < MAX_IMMEDIATE_RETRIES) continue;
    if (hasTimedOut && backoff.hasTimedOut()) {
      const cause =
        records.length > 0
          ? "the last claim was lost to another write"
          : "the node is still searching the circle, and another call continues";
      throw new RealmlogError("timeout", `no task after ${retryCount} requests: ${cause}`);
    }
    if (records.length > 0) {
      await pauses.wait();
      await session.getStationHead();
    }
  }
}

/** Returns the claims that have committed. Fails only if none has, and not all were lost. */
async function claimCandidates(
  committer: Committer,
  records: RealmRecord[],
  { holdMs, maxAttempts = DEFAULT_MAX_ATTEMPTS }: ClaimOptions,
): Promise<Task[]> {
  const claimRecord = async (record: RealmRecord) => {
    const attempt_count = (record.attempt_count ?? 0) + 1;
    const task = { ...record, attempt_count, is_last_attempt: attempt_count >= maxAttempts };
    if (!(await changeTask(committer, "task.claim", task, holdMs))) return [];
    committer.writer.session.seenVersions.observeTaskClaim(committer.circle.id + task.key);
    return [task];
  };
  const results = await Promise.allSettled(records.map(claimRecord));
  const tasks = results.flatMap((result) => (result.status === "fulfilled" ? result.value : []));
  for (const result of results) {
    if (result.status === "rejected" && tasks.length === 0) throw result.reason;
  }
  return tasks;
}

export async function completeClaimedTask(
  committer: Committer,
  task: Task,
  operations: Operation[],
): Promise<CommittedTransaction | null> {
  if (await committer.writer.session.isCommitLost(task.claim_commit ?? 0)) return null;
  const completion: Operation[] = [
    buildOperation("task.release", task),
    { action: "record.delete", key: task.key, expected: task.version },
  ];
  try {
    const committed = await committer.commitTransaction([...completion, ...operations], {});
    committer.writer.session.seenVersions.observeTaskCompletion(committer.circle.id + task.key);
    return { ...committed, operations: committed.operations.slice(completion.length) };
  } catch (error) {
    if (!(error instanceof RealmlogError) || error.operationIndex === undefined) throw error;
    const index = error.operationIndex - completion.length;
    if (index < 0 && isLost(error)) return null;
    throw nameOperation(error, index < 0 ? undefined : index);
  }
}

export async function fetchDeadTasks(
  committer: Committer,
  prefix: string,
  limit: number,
): Promise<RealmRecord[]> {
  const records: RealmRecord[] = [];
  const query: Query = { prefix };
  while (records.length < limit && query.after !== null) {
    query.limit = Math.min(limit - records.length, MAX_PAGE_ITEMS);
    const page = await fetchTaskPage(committer, "dead-tasks", query);
    records.push(...page.records);
    query.after = page.next;
  }
  for (const { key } of records)
    committer.writer.session.seenVersions.observeRead(committer.circle.id + key);
  return records;
}
