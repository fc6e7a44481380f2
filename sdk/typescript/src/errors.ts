/** The errors of the SDK. */

import { redactSecrets } from "./redaction.js";

/**
 * A failure with a stable `code`, such as `version_conflict`. A write that throws it did not commit
 * and never will, unless it is an {@link UnknownOutcomeError}.
 */
export class RealmlogError extends Error {
  /** The operation of a transaction that has failed. */
  declare operationIndex?: number;

  constructor(
    readonly code: string,
    message: string,
    readonly retryable = false,
  ) {
    super(`${code}: ${redactSecrets(String(message))}`);
  }
}

/** Returns a copy of `error` that names the operation at `index` of a transaction, or none. */
export function nameOperation(error: RealmlogError, index: number | undefined): RealmlogError {
  const detail = error.message.slice(error.code.length + 2).replace(/^operation \d+: /, "");
  if (index === undefined) return new RealmlogError(error.code, detail, error.retryable);
  const named = new RealmlogError(error.code, `operation ${index}: ${detail}`, error.retryable);
  named.operationIndex = index;
  return named;
}

/** Returns whether `error` is a {@link RealmlogError} with `code`. */
export function hasCode(error: unknown, code: string): error is RealmlogError {
  return error instanceof RealmlogError && error.code === code;
}

/** A node did not answer. */
export class TransportError extends RealmlogError {
  /** False if the node cannot have received the request. */
  readonly wasSent: boolean;

  constructor(
    url: string,
    override readonly cause: unknown,
  ) {
    super("unreachable", `${url}: ${cause}`, true);
    this.wasSent =
      !(cause instanceof ProxyError) && (cause as NodeJS.ErrnoException).code !== "ECONNREFUSED";
  }
}

/** The cause of a `TransportError` if a proxy has opened no tunnel. */
export class ProxyError extends Error {}

/** A node answered with a problem document. */
export class ApiError extends RealmlogError {
  readonly status: number;

  /** Throws if `document` is something else, such as a proxy's error page. */
  constructor(document: string) {
    const { code, detail, retryable, status } = JSON.parse(document);
    if (typeof code !== "string" || typeof retryable !== "boolean") {
      throw new TypeError(`expected a problem document, got ${document.slice(0, 80)}`);
    }
    super(code, detail, retryable);
    this.status = status;
  }
}

/** A response is malformed, or its receipt or proof does not verify. */
export class InvalidResponseError extends RealmlogError {
  constructor(message: string) {
    super("invalid_response", message);
  }
}

/**
 * The event `eventId` may have committed or may still commit. Do not repeat it blindly. `eventId` is
 * empty for a change that is no event, such as a label or an acceptance.
 */
export class UnknownOutcomeError extends RealmlogError {
  constructor(
    readonly eventId: string,
    override readonly cause: unknown,
  ) {
    const subject = eventId ? `event ${eventId}` : "the change";
    super("unknown_outcome", `${subject} may or may not commit (${cause})`);
  }
}

/** Returns whether a node may have acted on the request that failed with `error`. */
export function mayHaveBeenProcessed(error: unknown): boolean {
  if (error instanceof ApiError) return error.status >= 500;
  return !(error instanceof TransportError) || error.wasSent;
}

export function isRetryable(error: unknown): boolean {
  return error instanceof RealmlogError && error.retryable;
}

/** Refuses a bare value, such as a cursor, whose destructuring would select every default. */
export function checkObject(subject: string, value: unknown): void {
  if (typeof value === "object") return;
  throw new RealmlogError("invalid_request", `${subject} must be an object, not a ${typeof value}`);
}

/** Refuses a field of `value` that is not in `names`, since it may be a misspelt precondition. */
export function checkFields(subject: string, value: object, names: readonly string[]): void {
  checkObject(subject, value);
  for (const [name, field] of Object.entries(value)) {
    if (field === undefined || names.includes(name)) continue;
    const message = `${subject} has the unknown field "${name}", expected one of: ${names.join(", ")}`;
    throw new RealmlogError("invalid_request", message);
  }
}

/** Reports a failure to parse `subject` as an {@link InvalidResponseError}. */
export function convertParseErrors<T>(subject: string, parse: () => T): T {
  try {
    return parse();
  } catch (error) {
    if (error instanceof RealmlogError) throw error;
    throw new InvalidResponseError(`${subject} is malformed: ${error}`);
  }
}
