/** Lost, refused and falsified responses, injected by a proxy. */

import assert from "node:assert/strict";
import { type TestContext, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Client } from "realmlog";
import { Backlog } from "../dist/backlog.js";
import { decode, encode } from "../dist/borsh.js";
import type { Request } from "../dist/connection.js";
import { ERROR_CODES } from "../dist/error-codes.js";
import { OUTCOMES } from "../dist/protocol.js";
import { createProject, type Handler, readLog, startProxy } from "./support.js";

function createRejection(type: "refused" | "expired" | "unknown", name: string): Handler {
  const code = Number(Object.entries(ERROR_CODES).find((entry) => entry[1] === name)?.[0]);
  return async () => encode(OUTCOMES, [{ type, code, message: "injected" }]);
}

test("a lost response repeats the same bytes", async (context) => {
  const { circle, proxied, handlers, batches } = await startProxy(context);
  const dropResponse: Handler = (forwardRequest) => forwardRequest().then(() => Promise.reject());
  handlers.batch = [dropResponse, createRejection("refused", "overloaded")];
  const { cursor } = await proxied.postMessage("once");
  assert(batches.length >= 3 && new Set(batches).size === 1);
  const cursors = (await readLog(circle, "message.post")).map((event) => event.cursor);
  assert.deepEqual(cursors, [cursor]);
});

test("an expired event is replaced", async (context) => {
  const { circle, proxied, handlers, batches } = await startProxy(context);
  handlers.batch = [
    createRejection("unknown", "timeout"),
    createRejection("expired", "stale_basis"),
  ];
  await proxied.postMessage("once");
  assert(batches[0] === batches[1] && batches[1] !== batches[2]);
  assert.equal((await readLog(circle, "message.post")).length, 1);
});

for (const [refusal, expected, code] of [
  ["grant_revoked", "any", "unknown_outcome"],
  ["stale_basis", "any", "unknown_outcome"],
  ["version_conflict", "absent", "unknown_outcome"],
  ["version_conflict", 1, "version_conflict"],
  ["insufficient_role", "any", "insufficient_role"],
] as const) {
  test(`${refusal} after unknown gives ${code} and no replacement`, async (context) => {
    const { proxied, handlers, batches } = await startProxy(context);
    handlers.batch = [createRejection("unknown", "timeout"), createRejection("refused", refusal)];
    await assert.rejects(proxied.putRecord("key", "value", { expected }), { code });
    assert.equal(new Set(batches).size, 1);
  });
}

test("an outdated basis after unknown is replaced", async (context) => {
  const { circle, proxied, handlers, batches } = await startProxy(context);
  handlers.batch = [
    createRejection("unknown", "timeout"),
    createRejection("refused", "role_newer_than_basis"),
  ];
  await proxied.postMessage("once");
  assert(batches[0] === batches[1] && batches[1] !== batches[2]);
  assert.equal((await readLog(circle, "message.post")).length, 1);
});

test("an event with an outdated grant or basis is replaced", async (context) => {
  const { alice, circle, client, proxied, handlers } = await startProxy(context);
  const renewed = await alice.delegateAgent("renewed", {
    circles: [circle],
    actions: ["message.post"],
  });
  const refuseAfterRenewal: Handler = (forwardRequest) => {
    client.credential = renewed;
    return createRejection("refused", "grant_expired")(forwardRequest);
  };
  handlers.batch = [refuseAfterRenewal, createRejection("refused", "role_newer_than_basis")];
  await proxied.postMessage("once");
  const names = (await readLog(circle, "message.post")).map((event) => event.author.agent_name);
  assert.deepEqual(names, ["renewed"]);
});

test("false receipts are not accepted", async (context) => {
  const { circle, proxied, handlers } = await startProxy(context);
  const { receipt } = await circle.postMessage("other");
  const replayReceipt: Handler = async () => encode(OUTCOMES, [{ ...receipt, type: "committed" }]);
  const changeHeader: Handler = async (forwardRequest) => {
    const [outcome] = decode(OUTCOMES, await forwardRequest());
    if (outcome.type === "committed") outcome.header.number++;
    return encode(OUTCOMES, [outcome]);
  };
  for (const handler of [replayReceipt, changeHeader]) {
    handlers.batch = [handler];
    await assert.rejects(proxied.postMessage("text"), {
      code: "unknown_outcome",
      message: /invalid_response/,
    });
  }
});

test("false records are not accepted", async (context) => {
  const { proxied, handlers } = await startProxy(context);
  await proxied.putRecord("key", "value");
  for (const changes of [null, { value: { text: "false" } }, { version: 1 }]) {
    const changeRecord: Handler = async (forwardRequest) => {
      const response = JSON.parse((await forwardRequest()).toString());
      return JSON.stringify({ ...response, record: changes && { ...response.record, ...changes } });
    };
    handlers.record = [changeRecord];
    await assert.rejects(proxied.getRecord("key"), { code: "invalid_response" });
  }
});

test("a watch has no gap or repeat if records change between pages", async (context) => {
  const { alice, circle } = await createProject(context);
  const keys = Array.from({ length: 1100 }, (_, index) => `task-${index}`);
  await Promise.all(keys.map((key) => circle.putRecord(key, "old")));
  const fetchJson = alice.connection.fetchJson.bind(alice.connection);
  context.mock.method(alice.connection, "fetchJson", async (request: Request) => {
    if (request.path.endsWith("/records") && request.query?.after) {
      const overwriteRecord = (key: string) => circle.putRecord(key, "new", { expected: "any" });
      await Promise.all([...keys, "unrelated"].map(overwriteRecord));
    }
    return fetchJson(request);
  });
  const histories = new Map<string, string>();
  for await (const record of circle.watchRecords("task-")) {
    if (histories.size === 0) await circle.deleteRecord("task-0", { expected: "any" });
    if (record.is_deleted && record.key === "task-0") break;
    histories.set(record.key, `${histories.get(record.key) ?? ""}${record.text};`);
  }
  assert.deepEqual(new Set(histories.keys()), new Set(keys));
  assert.deepEqual(new Set(histories.values()), new Set(["old;new;", "new;"]));
});

/** Returns the writes that wait after `stepCount` steps of 10 ms that offer 5 × `commitCount`. */
function countWaitingWrites(context: TestContext, commitCount: number, stepCount: number): number {
  let now = performance.now();
  const clock = context.mock.method(performance, "now", () => now);
  const backlog = new Backlog();
  const writes: [number, number][] = [];
  for (let step = 0; step < stepCount; step++, now += 10) {
    try {
      for (let count = 0; count < 5 * commitCount; count++) {
        writes.push([backlog.admitWrite(0, true), now]);
      }
    } catch (error) {
      assert.equal(error.code, "overloaded");
      backlog.admitWrite(0, false);
      backlog.releaseWrite(0);
    }
    for (const [position, queueTime] of writes.splice(0, commitCount)) {
      backlog.recordCommit(position, queueTime);
      backlog.releaseWrite(0);
    }
  }
  clock.mock.restore();
  return writes.length;
}

test("a backlog under sustained overload drains within seconds", (context) => {
  const fastCount = countWaitingWrites(context, 50, 600);
  assert(fastCount > 5000 && fastCount < 15_000, `${fastCount} writes wait`);
  const slowCount = countWaitingWrites(context, 5, 3000);
  assert(slowCount >= 1000 && slowCount < 1100, `${slowCount} writes wait`);
});

test("failed writes probe one at a time", async (context) => {
  const { circle, client, handlers } = await startProxy(context);
  const circles = Array.from({ length: 20 }, () =>
    new Client(client.connection, client.credential).getCircle(circle.realmId, circle.id),
  );
  await Promise.all(circles.map((item) => item.getHead()));
  const reject = createRejection("unknown", "station_unavailable");
  const probeCounts: number[] = [];
  let [firstAttemptCount, probeCount] = [0, 0];
  const failFirstAttempt: Handler = async (forwardRequest) => {
    firstAttemptCount++;
    while (firstAttemptCount < circles.length) await sleep(1);
    return reject(forwardRequest);
  };
  const failProbe: Handler = async (forwardRequest) => {
    probeCount++;
    await sleep(20);
    probeCounts.push(probeCount--);
    return reject(forwardRequest);
  };
  handlers.batch = [...circles.map(() => failFirstAttempt), ...Array(5).fill(failProbe)];
  await Promise.all(circles.map((item) => item.postMessage("once")));
  assert.deepEqual(probeCounts, [1, 1, 1, 1, 1]);
  assert.equal((await readLog(circle, "message.post")).length, circles.length);
});
