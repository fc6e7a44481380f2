/** The operations of protected records and of queues, and their conversion to actions. */

import { checkFields, RealmlogError } from "./errors.js";
import type { Action, Identity, PolicyFields } from "./protocol.js";
import type { Task } from "./types.js";

const MAX_POLICY_WRITERS = 16;

/** Who may put, delete or claim a record. An empty policy restricts nobody. */
export interface WritePolicy {
  /** Up to 16 persons, or ids of organizations. */
  writers?: (Identity | string)[];
  excludesAgents?: boolean;
  isImmutable?: boolean;
}

export type TaskAction = "task.claim" | "task.extend" | "task.release";
export type TaskClaim = Pick<
  Task,
  "key" | "version" | "attempt_count" | "is_last_attempt" | "claim_commit"
>;

/** A `record.protect` must directly follow a put of its key. */
export type BodilessOperation =
  | { action: "record.protect"; key: string; policy: WritePolicy }
  | { action: "record.reserve"; key: string; policy: WritePolicy | null }
  | { action: "circle.set_max_hold"; key?: undefined; maxHoldMs: number }
  | ({ action: TaskAction; durationMs?: number } & TaskClaim);

export function isBodiless(operation: { action: string }): operation is BodilessOperation {
  return /^(record\.(protect|reserve)|circle\.set_max_hold|task\.(claim|extend|release))$/.test(
    operation.action,
  );
}

function encodePolicy(policy: WritePolicy): PolicyFields {
  checkFields("the policy", policy, ["writers", "excludesAgents", "isImmutable"]);
  const { writers, excludesAgents, isImmutable } = policy;
  if (writers && writers.length > MAX_POLICY_WRITERS) {
    const message = `the policy lists ${writers.length} writers; the limit is ${MAX_POLICY_WRITERS}`;
    throw new RealmlogError("invalid_request", message);
  }
  const encodeWriter = (writer: Identity | string) =>
    typeof writer === "string"
      ? { organization: writer, person: null }
      : { organization: writer.organization, person: writer.person };
  return {
    writers: writers?.map(encodeWriter) ?? "any",
    excludes_agents: !!excludesAgents,
    is_immutable: !!isImmutable,
  };
}

/** `key` is hashed, and `end` is the commit time at which the operation's `durationMs` ends. */
export function buildAction(operation: BodilessOperation, key: string, end: number): Action {
  switch (operation.action) {
    case "record.protect":
      return { type: operation.action, key, policy: encodePolicy(operation.policy) };
    case "record.reserve":
      return {
        type: operation.action,
        key,
        policy: operation.policy && encodePolicy(operation.policy),
      };
    case "circle.set_max_hold":
      return {
        type: operation.action,
        max_hold_ms: Math.min(Math.round(operation.maxHoldMs), 2 ** 64),
      };
  }
  const { action: type, version: expected, attempt_count: attempt, is_last_attempt } = operation;
  const fields = { key, expected, attempt };
  if (type === "task.release") return { type, ...fields, available_at: end };
  return type === "task.extend"
    ? { type, ...fields, hold_until: end }
    : { type, ...fields, hold_until: end, is_last_attempt };
}
