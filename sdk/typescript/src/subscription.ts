/** A stream of a realm's events that resumes on any node with no gap or repeat. */

import { createParser, type EventSourceMessage } from "eventsource-parser";
import type { Backoff } from "./backoff.js";
import type { Connection, Request } from "./connection.js";
import { ApiError, InvalidResponseError } from "./errors.js";
import type { RealmSession } from "./session.js";
import type { Signer } from "./signer.js";
import { getEventCursor } from "./stored-markers.js";
import { parseEvent, parseJson, type RealmEvent, type StaleReason } from "./types.js";

const IDLE_TIMEOUT_MS = 9000;
const MAX_MESSAGE_BYTES = 16 * 1024 * 1024;
/** A node renders the `has_more` of an event's `transaction` last. */
const CONTINUED_TRANSACTION_SUFFIX = '"has_more":true}}';

export interface StreamOptions {
  signal?: AbortSignal;
  /**
   * Gets the reason when committed events may be delayed, and null when that has ended. The default
   * emits a process warning.
   */
  onStale?: (reason: StaleReason | null) => void;
}

/** Returns a function that takes each stale reason of a stream and reports the changes. */
export function trackStaleness(subject: string, onStale: StreamOptions["onStale"]) {
  let current: StaleReason | null = null;
  return (reason: StaleReason | null) => {
    if (reason === current) return;
    current = reason;
    if (onStale) onStale(reason);
    else if (reason) process.emitWarning(`the subscription to ${subject} may be stale: ${reason}`);
  };
}

/** Yields each server-sent event. It ends only with an error. */
async function* readMessages(connection: Connection, request: Request) {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  const decoder = new TextDecoder();
  const nodeIndex = connection.preferredIndex;
  let bufferedByteCount = 0;
  // The events of a transaction wait here for its last one.
  const operations: EventSourceMessage[] = [];
  for await (const chunk of connection.streamResponse(request, IDLE_TIMEOUT_MS)) {
    parser.feed(decoder.decode(chunk, { stream: true }));
    bufferedByteCount = messages.length > 0 ? 0 : bufferedByteCount + chunk.length;
    if (bufferedByteCount > MAX_MESSAGE_BYTES) {
      throw new InvalidResponseError(`a subscription message exceeds ${MAX_MESSAGE_BYTES} bytes`);
    }
    for (const message of messages.splice(0)) {
      if (message.event === "close") {
        const error = new ApiError(message.data);
        if (error.retryable) connection.preferNextNode(nodeIndex);
        throw error;
      }
      if (message.data.endsWith(CONTINUED_TRANSACTION_SUFFIX)) {
        operations.push(message);
        continue;
      }
      if (operations.length > 0) yield* operations.splice(0);
      yield message;
    }
  }
}

/**
 * A node sends its first message before it finds that it lacks the capacity or the history for a
 * stream. Such a stream counts as served only if it has lasted.
 */
function wasServed(durationMs: number, error: unknown): boolean {
  const isRefusal =
    error instanceof ApiError && ["overloaded", "storage_unavailable"].includes(error.code);
  return durationMs >= IDLE_TIMEOUT_MS || !isRefusal;
}

/** Yields messages until access ends or `retryTimeoutMs` passes, and null before each retry. */
export async function* followMessages(
  connection: Connection,
  signer: Signer,
  createRequest: () => Request,
  observeFailure?: (error: unknown) => Promise<void>,
  { eventsResetBackoff = false } = {},
): AsyncGenerator<EventSourceMessage | null> {
  let backoff: Backoff | undefined;
  for (;;) {
    const { scopeText } = signer.getCredential();
    const request = createRequest();
    let firstMessageTime: number | undefined;
    try {
      for await (const message of readMessages(connection, request)) {
        firstMessageTime ??= performance.now();
        if (eventsResetBackoff && message.event === "event") backoff = undefined;
        yield message;
        // An open stream keeps the scope of its token for as long as that grant is live.
        const isContinued = message.data.endsWith(CONTINUED_TRANSACTION_SUFFIX);
        if (!isContinued && signer.getCredential().scopeText !== scopeText) break;
      }
    } catch (error) {
      if (firstMessageTime && wasServed(performance.now() - firstMessageTime, error)) {
        backoff = undefined;
      }
      await observeFailure?.(error);
      // A token or grant that has been renewed since the stream opened gets a new attempt.
      if (!(await signer.waitForAuthorization(request.authorization, error))) {
        backoff ??= connection.startBackoff();
        await backoff.waitOrThrow(error);
        yield null;
      }
    }
  }
}

/** Yields the events after the cursor `after`. */
export async function* followEvents(
  session: RealmSession,
  circle?: string,
  after?: string,
  { signal, onStale }: StreamOptions = {},
): AsyncGenerator<RealmEvent> {
  const setStaleReason = trackStaleness(`realm ${session.realmId}`, onStale);
  let position: { after?: string; min_commit?: number } = { after: getEventCursor(after) };
  const messages = followMessages(
    session.connection,
    session.signer,
    () => ({ ...session.createRequest("/subscription", { circle, ...position }), signal }),
    (error) => session.observeFailure(error),
    { eventsResetBackoff: true },
  );
  for await (const message of messages) {
    if (message === null) {
      setStaleReason("reconnecting");
    } else if (message.event === "event") {
      const event = parseEvent(parseJson(message.data));
      position.after = event.cursor;
      session.observeCursor(event.cursor);
      yield event;
    } else if (message.event === "progress") {
      const { cursor, min_commit, stale_reason } = JSON.parse(message.data);
      position = { after: cursor, min_commit };
      session.raiseMinCommit(min_commit);
      setStaleReason(stale_reason ?? null);
    }
  }
}
