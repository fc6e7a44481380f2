/** Makes the calls of the behaviour cases with the TypeScript SDK. */

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import {
  type Circle,
  Client,
  type Committed,
  Connection,
  Credential,
  RealmlogError,
  type RealmRecord,
  type Transaction,
} from "../../typescript/dist/index.js";

// biome-ignore lint/suspicious/noExplicitAny: each case supplies the fields that its call needs
type Fields = Record<string, any>;
type Operation = (input: Fields & { client: Client; circle: Circle }) => Promise<unknown>;

function describeCircle(circle: Circle): Fields {
  return { realm: circle.realmId, circle: circle.id };
}

function describeCommit({ event_id, commit_number, cursor, version }: Committed): Fields {
  return { event_id, commit_number, cursor, version };
}

function describeRecord(record: RealmRecord | null): Fields | null {
  if (!record) return null;
  const { key, text, version, hold_until, author, event_id } = record;
  const { protection = null, attempt_count = 0 } = record;
  return { key, value: text, version, hold_until, author, event_id, protection, attempt_count };
}

function parsePolicy(policy?: Fields) {
  return (
    policy && {
      writers: policy.writers,
      excludesAgents: policy.excludes_agents,
      isImmutable: policy.is_immutable,
    }
  );
}

function parseOperation({ expect, text, policy, ...fields }: Fields) {
  return { ...fields, expected: expect, content: text, policy: parsePolicy(policy) };
}

function saveCredential(credential: Credential, path: string): Fields {
  credential.save(path);
  const { grantId, expiresAt, lifetimeMs } = credential;
  return { grant_id: grantId, expires_at: expiresAt, lifetime: Number(lifetimeMs) / 1000 };
}

const renewals = new Map<Client, Promise<void>>();

const OPERATIONS: Record<string, Operation> = {
  get_identity: async ({ client }) => client.credential.identity,

  create_realm: async ({ client, name }) => describeCircle(await client.createRealm(name)),

  open_circle: async ({ client, path }) => describeCircle(await client.openCircle(path)),

  delegate_agent: async ({ client, circle, path, lifetime }) => {
    const options = { circles: [circle], lifetimeMs: lifetime * 1000 };
    return saveCredential(await client.delegateAgent("agent", options), path);
  },

  renew_grant: async ({ client, path }) =>
    saveCredential(await client.renewGrant(Credential.load(path)), path),

  start_renewal: async ({ client, issuer_path }) => {
    const renewal = client.runRenewal(new Client(client.connection, issuer_path));
    // `join_renewal` reports the failure.
    renewal.catch(() => {});
    renewals.set(client, renewal);
  },

  join_renewal: async ({ client }) => renewals.get(client),

  revoke_grant: ({ client, grant_id }) => client.revokeGrant(grant_id),

  revoke_single_grant: ({ client, grant_id }) => client.revokeSingleGrant(grant_id),

  invite_member: ({ client, circles, member }) =>
    client.inviteMember(
      member,
      circles.map(({ realm, circle }: Fields) => client.getCircle(realm, circle)),
    ),

  accept_realm: async ({ client, reference }) =>
    describeCircle(await client.acceptRealm(reference)),

  create_circle: async ({ circle, name }) => describeCircle(await circle.createCircle(name)),

  add_member: async ({ circle, member, role }) =>
    describeCommit(await circle.addMember(member, role)),

  wait_for_commit: async ({ circle, commit_number }) => void (await circle.getHead(commit_number)),

  post_message: async ({ circle, text }) => describeCommit(await circle.postMessage(text)),

  post_concurrently: async ({ circle, text, count }) => {
    await Promise.all(Array.from({ length: count }, () => circle.postMessage(text)));
  },

  /** Delivers two messages to each of `count` subscriptions that are open at the same time. */
  post_to_subscribers: async ({ circle, count }) => {
    const after = (await circle.postMessage("start")).cursor;
    const subscriptions = Array.from({ length: count }, () => circle.subscribe({ after }));
    for (const text of ["first", "second"]) {
      await circle.postMessage(text);
      const items = await Promise.all(subscriptions.map((subscription) => subscription.next()));
      for (const item of items) assert.equal(item.value.text, text);
    }
    for (const subscription of subscriptions) await subscription.return(null);
  },

  read_events: async ({ circle, count, after }) => {
    const events = [];
    for await (const { cursor, action, body_status, text } of circle.subscribe({ after })) {
      events.push({
        cursor,
        type: action.type,
        body_status,
        text: body_status === "none" ? null : text,
      });
      if (events.length === count) break;
    }
    return events;
  },

  edit_message: async ({ circle, post, text }) =>
    describeCommit(await circle.editMessage(post, text)),

  redact_message: async ({ circle, post }) => {
    const committed = await circle.redactMessage(post);
    return committed && describeCommit(committed);
  },

  find_listed_realm: async ({ client, realm }) =>
    (await client.listRealms()).find(({ id }) => id === realm),

  share_name: ({ client, realm, text }) => client.shareName(realm, text),
  label_person: ({ client, person, text }) => client.labelPerson(person, text),

  get_current_cursors: ({ client }) => client.getCurrentCursors(),

  read_all_realms: async ({ client, cursors, count }) => {
    const posts = [];
    for await (const { realm, action, text } of client.subscribeToAllRealms({ cursors })) {
      if (action.type === "message.post") posts.push({ realm, text: String(text) });
      if (posts.length === count) break;
    }
    return posts.sort((left, right) => left.text.localeCompare(right.text));
  },

  resume_all_realms: async ({ client, cursors, count }) => {
    const texts = [];
    for await (const { realm, cursor, action, text } of client.subscribeToAllRealms({ cursors })) {
      cursors[realm] = cursor;
      if (action.type === "message.post") texts.push(String(text));
      if (texts.length === count) break;
    }
    return { texts, cursors };
  },

  wait_for_stale_reason: async ({ circle }) => {
    const controller = new AbortController();
    const { signal } = controller;
    try {
      for await (const _ of circle.subscribe({
        signal,
        onStale: (reason) => controller.abort(reason),
      }));
    } catch (error) {
      if (!signal.aborted) throw error;
    }
    return signal.reason;
  },

  list_events: async ({ client: _, circle, newest_first: newestFirst, ...options }) => {
    const { events, cursor, has_more } = await circle.listEvents({ newestFirst, ...options });
    return { texts: events.map((event) => event.text), cursor, has_more };
  },

  commit_transaction: async ({ circle, operations, idempotency_key: idempotencyKey }) => {
    try {
      const result = await circle.commitTransaction(operations.map(parseOperation), {
        idempotencyKey,
      });
      return { ...result, operations: result.operations.map(describeCommit) };
    } catch (error) {
      if (!(error instanceof RealmlogError) || error.operationIndex === undefined) throw error;
      return { code: error.code, operation_index: error.operationIndex };
    }
  },

  increment_counter: async ({ circle, count, idempotency_key: idempotencyKey, request }) => {
    const increment = async (transaction: Transaction) => {
      const value = Number((await transaction.getRecord("counter"))?.text ?? 0) + 1;
      transaction.putRecord("counter", String(value));
      return value;
    };
    const run = () => circle.runTransaction(increment, { idempotencyKey, request });
    const results = await Promise.all(Array.from({ length: count }, run));
    return results.map(({ value }) => value ?? 0).sort((left, right) => left - right);
  },

  run_function: async ({ circle, steps, interference = [], idempotency_key: idempotencyKey }) => {
    const runSteps = async (transaction: Transaction) => {
      const values = [];
      for (const { action, key, value, text, policy, ends_if_present } of steps) {
        if (action === "record.get") {
          const record = await transaction.getRecord(key);
          values.push(record?.text ?? null);
          if (record && ends_if_present) break;
        } else if (action === "record.put") {
          transaction.putRecord(key, value, { protection: parsePolicy(policy) });
        } else if (action === "record.delete") transaction.deleteRecord(key);
        else transaction.postMessage(text);
      }
      if (interference.length > 0) {
        await circle.commitTransaction(interference.splice(0).map(parseOperation));
      }
      return values;
    };
    return { values: (await circle.runTransaction(runSteps, { idempotencyKey })).value ?? null };
  },

  count_records: async ({ circle, keys }) => {
    const countExisting = async (transaction: Transaction) => {
      let count = 0;
      for (const key of keys) if (await transaction.getRecord(key)) count++;
      return count;
    };
    return (await circle.runTransaction(countExisting)).value;
  },

  read_transaction: async ({ circle, after }) => {
    const texts = [];
    for await (const { text, transaction } of circle.subscribe({ after })) {
      texts.push(text);
      if (!transaction?.has_more) return texts;
    }
  },

  put_record: async ({ circle, client: _, key, value, ...options }) =>
    describeCommit(await circle.putRecord(key, value, options)),

  get_newest_author: async ({ circle }) =>
    (await circle.listEvents({ newestFirst: true, limit: 1 })).events[0].author,

  delete_record: async ({ circle, key, expected }) =>
    describeCommit(await circle.deleteRecord(key, { expected })),

  list_keys: async ({ circle }) => (await circle.listRecords()).map((record) => record.key),

  list_record_page: async ({ circle, prefix, limit, after }) => {
    const { records, next } = await circle.listRecordPage(prefix, { limit, after });
    return { keys: records.map((record) => record.key), next };
  },

  claim_record: async ({ circle, record, seconds }) =>
    describeRecord(await circle.claimRecord(record, { holdMs: seconds * 1000 })),

  extend_hold: async ({ circle, record, seconds }) =>
    describeRecord(await circle.extendHold(record, { holdMs: seconds * 1000 })),

  update_record: async ({ circle, record, value }) =>
    describeRecord(await circle.updateRecord(record, value)),

  get_record: async ({ circle, key }) => describeRecord(await circle.getRecord(key)),

  put_protected_record: async ({ circle, key, value, policy }) =>
    describeCommit(
      await circle.putRecord(key, value, { expected: "any", protection: parsePolicy(policy) }),
    ),

  reserve_record: async ({ circle, key, policy }) => {
    await circle.reserveRecord(key, parsePolicy(policy) ?? null);
    return circle.getReservation(key);
  },

  set_max_hold: async ({ circle, seconds }) => void (await circle.setMaxHold(seconds * 1000)),

  claim_tasks: async ({ circle, prefix, seconds, limit = 1, max_attempts, timeout = 0 }) => {
    const options = {
      holdMs: seconds * 1000,
      limit,
      maxAttempts: max_attempts,
      timeoutMs: timeout * 1000,
    };
    const tasks = await circle.claimTasks(prefix, options);
    return tasks.map((task) => ({
      ...describeRecord(task),
      is_last_attempt: task.is_last_attempt,
      claim_commit: task.claim_commit,
    }));
  },

  retry_task: async ({ circle, key }) => {
    const record = await circle.getRecord(key);
    return record && circle.retryTask(record);
  },

  extend_task: ({ circle, task, seconds }) => circle.extendTask(task, { holdMs: seconds * 1000 }),

  release_task: ({ circle, task, seconds }) =>
    circle.releaseTask(task, { delayMs: seconds * 1000 }),

  complete_task: async ({ circle, task, operations }) => {
    try {
      const result = await circle.completeTask(task, operations.map(parseOperation));
      return result && { operations: result.operations.map(describeCommit) };
    } catch (error) {
      if (!(error instanceof RealmlogError)) throw error;
      return { code: error.code, operation_index: error.operationIndex };
    }
  },

  retry_dead_tasks: async ({ circle, prefix }) => {
    const keys = [];
    for (const record of await circle.listDeadTasks(prefix)) {
      if (await circle.retryTask(record)) keys.push(record.key);
    }
    return keys.sort();
  },
};

const clients = new Map<string, Client>();

async function answerRequest({
  client: settings,
  call,
  arguments: input,
}: Fields): Promise<Fields> {
  const { request, retry } = settings.timeouts;
  const options = {
    requestTimeoutMs: request && request * 1000,
    retryTimeoutMs: retry && retry * 1000,
  };
  try {
    const client =
      clients.get(settings.id) ??
      new Client(new Connection(settings.endpoints, options), settings.credential_path);
    clients.set(settings.id, client);
    const circle = input.circle && client.getCircle(input.circle.realm, input.circle.circle);
    return { result: (await OPERATIONS[call]({ ...input, client, circle })) ?? null };
  } catch (error) {
    const code = error instanceof RealmlogError ? error.code : (error as Error).name;
    return { error: { code, message: String(error) } };
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const request = JSON.parse(line);
  const response = request.requests
    ? { responses: await Promise.all(request.requests.map(answerRequest)) }
    : await answerRequest(request);
  console.log(JSON.stringify(response));
}
