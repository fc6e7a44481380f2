/** A stream of a realm's events that resumes on any node with no gap or repeat. */

import { createParser, type EventSourceMessage } from "eventsource-parser";
import type { Backoff } from "./backoff.js";
import type { Connection, Request } from "./connection.js";
import { ApiError, InvalidResponseError } from "./errors.js";
import type { RealmSession } from "./session.js";
import { parseEvent, parseJson, type RealmEvent, type StaleReason } from "./types.js";

const IDLE_TIMEOUT_MS = 9000;
const MAX_MESSAGE_BYTES = 16 * 1024 * 1024;

export interface StreamOptions {
  signal?: AbortSignal;
  /**
   * Gets the reason when committed events may be delayed, and null when that has ended. The default
   * emits a process warning.
   */
  onStale?: (reason: StaleReason | null) => void;
}

/** Returns a function that takes each stale reason of a stream and reports the changes. */
function trackStaleness(realmId: string, onStale: StreamOptions["onStale"]) {
  let current: StaleReason | null = null;
  return (reason: StaleReason | null) => {
    if (reason === current) return;
    current = reason;
    if (onStale) onStale(reason);
    else if (reason)
      process.emitWarning(`the subscription to realm ${realmId} may be stale: ${reason}`);
  };
}

/** Yields each server-sent event. It ends only with an error. */
async function* readMessages(connection: Connection, request: Request) {
  const messages: EventSourceMessage[] = [];
  const parser = createParser({ onEvent: (message) => messages.push(message) });
  const decoder = new TextDecoder();
  const nodeIndex = connection.preferredIndex;
  let bufferedByteCount = 0;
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
      yield message;
    }
  }
}

/** Yields the events after the cursor `after`, until access ends or `retryTimeoutMs` passes. */
export async function* followEvents(
  session: RealmSession,
  circle?: string,
  after?: string,
  { signal, onStale }: StreamOptions = {},
): AsyncGenerator<RealmEvent> {
  const setStaleReason = trackStaleness(session.realmId, onStale);
  let position: { after?: string; min_commit?: number } = { after };
  let backoff: Backoff | undefined;
  for (;;) {
    const request = { ...session.createRequest("/subscription", { circle, ...position }), signal };
    try {
      for await (const message of readMessages(session.connection, request)) {
        backoff = undefined;
        if (message.event === "event") {
          const event = parseEvent(parseJson(message.data));
          position.after = event.cursor;
          yield event;
        } else if (message.event === "progress") {
          const { cursor, min_commit, stale_reason } = JSON.parse(message.data);
          position = { after: cursor, min_commit };
          setStaleReason(stale_reason ?? null);
        }
      }
    } catch (error) {
      await session.observeFailure(error);
      // A token or grant that has been renewed since the stream opened gets a new attempt.
      if (!(await session.signer.waitForAuthorization(request.authorization, error))) {
        backoff ??= session.connection.startBackoff();
        await backoff.waitOrThrow(error);
        setStaleReason("reconnecting");
      }
    }
  }
}
