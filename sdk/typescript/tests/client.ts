/** The public API against a running federation. */

import assert from "node:assert/strict";
import { statSync } from "node:fs";
import { test } from "node:test";
import { type Circle, Client, Connection, connect, type Permission, RealmlogError } from "realmlog";
import { createProject, killLeader, readLog, runCli, takeItems } from "./support.js";

async function createAgent(
  issuer: Client,
  circle: Circle,
  actions: Permission[],
  { name = "agent", lifetimeMs = 600_000 } = {},
) {
  const credential = await issuer.delegateAgent(name, { circles: [circle], actions, lifetimeMs });
  const agent = new Client(issuer.connection, credential);
  const agentCircle = agent.getCircle(circle.realmId, circle.id);
  await agentCircle.getHead((await circle.getHead()).commit_number);
  return [agent, agentCircle] as const;
}

test("records are compared, set and proven", async (context) => {
  const { circle } = await createProject(context);
  const key = "a/é &+%2F?#";
  const value = Buffer.from([255, 0]);
  assert.equal(await circle.getRecord(key), null);
  const holdUntil = 2n ** 64n - 1n;
  await circle.setMaxHold(Infinity);
  const { version } = await circle.putRecord(key, value, { expected: "absent", holdUntil });
  const record = await circle.getRecord(key);
  assert.deepEqual([record?.value, record?.version], [value, version]);
  const outdatedPut = circle.putRecord(key, "other", { expected: version + 1 });
  await assert.rejects(outdatedPut, { code: "version_conflict" });
  await circle.deleteRecord(key, { expected: version });
  assert.deepEqual(await circle.listRecords(), []);
});

test("an endless hold leaves every result serializable", async (context) => {
  const { alice, circle } = await createProject(context);
  const endless = 2n ** 64n - 1n;
  await circle.setMaxHold(Infinity);
  const after = (await circle.postMessage("before")).cursor;
  const { event_id } = await circle.putRecord("task", "todo", { holdUntil: endless });
  const cursors = { [circle.realmId]: after };
  const events = [
    await circle.getEvent(event_id),
    ...(await circle.listEvents({ after })).events,
    ...(await takeItems(circle.subscribe({ after }), 1)),
  ];
  for await (const event of alice.subscribeToAllRealms({ cursors })) {
    if (event.event_id === event_id && events.push(event)) break;
  }
  const holds = events.map((event) => JSON.parse(JSON.stringify(event)).action.hold_until);
  assert.deepEqual(holds, Array(4).fill(2 ** 64));
  await circle.putRecord("task", "doing", { expected: "any", holdUntil: holds[0] });
  assert.equal(JSON.parse(JSON.stringify(await circle.getRecord("task"))).hold_until, 2 ** 64);
});

test("claimRecords skips a protected record", async (context) => {
  const { circle } = await createProject(context);
  const protection = { isImmutable: true };
  await circle.runTransaction((transaction) =>
    transaction.putRecord("protected", "todo", { protection }),
  );
  const claimRecord = circle.claimRecord.bind(circle);
  circle.claimRecord = (record, options) =>
    claimRecord(record, options).finally(async () => {
      if (record.key === "protected")
        await circle.putRecord("open", "todo", { expected: "absent" });
    });
  const [claimed] = await takeItems(
    circle.claimRecords(() => true, { holdMs: 600_000 }),
    1,
  );
  assert.equal(claimed.key, "open");
});

test("a stream of all realms forgets the oldest left realms", async (context) => {
  const { alice, circle } = await createProject(context);
  const leftRealms = Array.from({ length: 4098 }, (_, index) => `${index}`.padStart(64, "a"));
  let listedRealms: string[] = [];
  let attemptCount = 0;
  alice.connection.streamResponse = async function* (request) {
    listedRealms = Object.keys((request.body as { realms: object }).realms);
    if (++attemptCount > 1) throw new RealmlogError("forbidden", "the second attempt");
    for (const realm of leftRealms) {
      const progress = { realm, cursor: "1.0", min_commit: 1, stale_reason: "access_ended" };
      yield Buffer.from(`event: progress\ndata: ${JSON.stringify(progress)}\n\n`);
    }
  };
  const options = { cursors: { [circle.realmId]: "0.0" }, onStale: () => {} };
  await assert.rejects(alice.subscribeToAllRealms(options).next(), { code: "forbidden" });
  assert.deepEqual(listedRealms, [circle.realmId, ...leftRealms.slice(2)]);
});

test("an invalid write does not fail its batch", async (context) => {
  const { circle } = await createProject(context);
  const contents = ["", ...Array(9).fill("é".repeat(512 * 1024))];
  const [, , ...valid] = await Promise.all([
    assert.rejects(circle.postMessage(`${contents[1]}x`), { code: "body_too_large" }),
    assert.rejects(circle.addMember({ organization: "x", person: "y" }), {
      code: "invalid_request",
    }),
    ...contents.map((content) => circle.postMessage(content)),
  ]);
  const events = await readLog(circle, "message.post");
  const texts = new Map(events.map((event) => [event.event_id, event.text]));
  assert(valid.every((committed, index) => texts.get(committed.event_id) === contents[index]));
});

test("invalid configuration and ambiguous names are errors", async (context) => {
  const { alice } = await createProject(context);
  const expected = { code: "invalid_request" };
  assert.throws(() => new Connection(["http://node.invalid"]), expected);
  assert.throws(() => connect("nobody"), expected);
  const emptyValueError = { ...expected, message: /is empty/ };
  assert.throws(() => connect(""), emptyValueError);
  assert.throws(() => connect(undefined, ""), emptyValueError);
  for (const name of ["CONTEXT", "CREDENTIAL", "ENDPOINTS", "CA_CERTIFICATE"]) {
    process.env[`REALMLOG_${name}`] = "";
    try {
      assert.throws(() => connect(), emptyValueError);
    } finally {
      delete process.env[`REALMLOG_${name}`];
    }
  }
  assert.throws(() => connect(undefined, `${process.env.REALMLOG_HOME}/missing.json`), expected);
  await assert.rejects(alice.openCircle("duplicate"), { code: "not_found" });
  const first = await alice.createRealm("duplicate");
  await alice.createRealm("duplicate");
  await assert.rejects(alice.openCircle("duplicate"), expected);
  await assert.rejects(alice.createRealm(first.id), expected);
  assert.equal((await alice.openCircle(first.id)).id, first.id);
});

test("a hold excludes other agents until it ends", async (context) => {
  const { alice, circle } = await createProject(context);
  const [, other] = await createAgent(alice, circle, ["read", "record.put"]);
  await circle.putRecord("task", "todo");
  const [task] = await circle.listRecords();
  const claimed = await circle.claimRecord(task, { holdMs: 600_000 });
  assert(claimed);
  const { author, event_id } = (await circle.listEvents({ newestFirst: true })).events[0];
  assert.deepEqual(await circle.getRecord("task"), { ...claimed, author, event_id });
  assert.equal(await other.claimRecord(claimed, { holdMs: 600_000 }), null);
  assert.equal((await other.explainAction("record.put", "task")).error?.code, "record_held");
  const shortened = await circle.extendHold(claimed, { holdMs: 500 });
  assert(shortened);
  const claims = other.claimRecords(() => true, { holdMs: 600_000 });
  const [reclaimed] = await takeItems(claims, 1);
  await claims.return(null);
  assert.equal(await circle.updateRecord(shortened, "late"), null);
  assert.equal((await other.updateRecord(reclaimed, "done"))?.text, "done");
});

test("a sub-agent is limited by its parent and revoked with it", async (context) => {
  const { alice, circle } = await createProject(context);
  const [parent] = await createAgent(alice, circle, ["read", "message.post"], { name: "parent" });
  const [, child] = await createAgent(parent, circle, ["read", "message.post", "record.put"]);
  const committed = await child.postMessage("hello");
  assert.equal((await child.getEvent(committed.event_id)).author.agent_name, "agent");
  await assert.rejects(child.putRecord("key", "value"), { code: "out_of_scope" });
  const { rule, failing_link } = await child.explainAction("record.put");
  assert.deepEqual([rule, failing_link?.name], ["V8", "parent"]);
  assert((await child.explainAction("read")).allowed);
  const subscription = child.subscribe();
  await takeItems(subscription, 2);
  await alice.revokeGrant(parent.credential.grantId);
  await assert.rejects(child.postMessage("late"), { code: "grant_revoked" });
  await assert.rejects(subscription.next(), { code: "grant_revoked" });
});

test("a cursor that is not in its option is refused", async (context) => {
  const { alice, circle } = await createProject(context);
  const { cursor } = (await circle.listEvents()).events[0];
  const expected = { code: "invalid_request" };
  for (const options of [cursor, { cursor }] as never[]) {
    assert.throws(() => circle.subscribe(options), expected);
    assert.throws(() => alice.subscribeToAllRealms(options), expected);
    await assert.rejects(circle.listRecordPage("", options), expected);
  }
  await assert.rejects(circle.listEvents(cursor as never), expected);
  await assert.rejects(circle.putRecord("key", "value", 1 as never), expected);
});

test("renewal fails no write or subscription", async (context) => {
  const { alice, circle } = await createProject(context);
  const [agent, agentCircle] = await createAgent(alice, circle, ["read", "message.post"], {
    lifetimeMs: 6000,
  });
  const firstGrant = agent.credential.grant;
  const controller = new AbortController();
  const renewal = agent.runRenewal(alice, { lifetimeMs: 10_000, signal: controller.signal });
  const subscription = agentCircle.subscribe({ signal: controller.signal });
  await subscription.next();
  while (Date.now() < Number(firstGrant.expires_at) + 1000) {
    const committed = await agentCircle.postMessage("heartbeat");
    const [event] = await takeItems(subscription, 1);
    assert.deepEqual([event.event_id, event.author.agent], [committed.event_id, firstGrant.agent]);
  }
  controller.abort();
  await assert.rejects(subscription.next(), { name: "AbortError" });
  await renewal;
  await assert.rejects(agent.renewGrant(agent.credential), { code: "invalid_request" });
});

test("a client follows a credential file that the CLI renews", async (context) => {
  const { alice, circle } = await createProject(context);
  const path = `${process.env.REALMLOG_HOME}/agent.json`;
  const [{ credential }] = await createAgent(alice, circle, ["message.post"]);
  credential.save(path);
  assert.equal(statSync(path).mode & 0o777, 0o600);
  const agent = connect("alice@alpha", path);
  runCli("grant", "renew", path, "--lifetime", "2h");
  await alice.revokeSingleGrant(credential.grantId);
  await agent.getCircle(circle.realmId, circle.id).postMessage("renewed");
  assert.notEqual(agent.credential.grantId, credential.grantId);
});

test("time bounds accept dates", async (context) => {
  const { circle } = await createProject(context);
  await circle.postMessage("text");
  const past = new Date(Date.now() - 3_600_000);
  const future = new Date(Date.now() + 3_600_000);
  const page = await circle.listEvents({ action: "message.post", since: past, until: future });
  assert.equal(page.events.length, 1);
  assert.deepEqual((await circle.listEvents({ since: future })).events, []);
  assert.deepEqual((await circle.listEvents({ until: past })).events, []);
  await assert.rejects(circle.listEvents({ since: new Date("text") }), { code: "invalid_request" });
});

test("a leader failure loses and repeats nothing", async (context) => {
  const { circle } = await createProject(context);
  const confirmed = new Set();
  const subscription = circle.subscribe();
  await subscription.next();
  const writers = Array.from({ length: 20 }, async (_, writerIndex) => {
    for (let index = 0; index < 20; index++) {
      confirmed.add((await circle.postMessage(`${writerIndex}.${index}`)).event_id);
    }
  });
  const events = await takeItems(subscription, 50);
  killLeader(context);
  events.push(...(await takeItems(subscription, 350)));
  await Promise.all(writers);
  await subscription.return(null);
  assert.deepEqual(new Set(events.map((event) => event.event_id)), confirmed);
  assert.equal(new Set(events.map((event) => event.text)).size, 400);
  assert.deepEqual(events, await readLog(circle, "message.post"));
});
