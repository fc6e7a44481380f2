// Measures provisioning, sign-in, deactivation and MCP calls on one machine. After ./install:
// REALMLOG_BINARY=... node measure.js [PERSON_COUNT] [AGENT_COUNT]

import assert from "node:assert/strict";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import {
  callScim,
  callTool,
  connectAgent,
  createMember,
  generatePublicKey,
  provisionUser,
  registerClient,
  runAs,
  scimUrl,
  setActive,
  startProcess,
  UserAgent,
} from "./support.js";

const [personCount = 40_000, agentCount = 1000] = process.argv.slice(2).map(Number);
const SIGN_IN_RATE = 50;
const SIGN_IN_COUNT = Math.min(1000, personCount);

/** Runs `operation` for each index below `count`, and prints the rate and the durations. */
async function measureOperation(name, count, concurrency, operation, waitForStart = () => {}) {
  const [start, durations] = [performance.now(), []];
  let nextIndex = 0;
  const runWorker = async () => {
    for (let index = nextIndex++; index < count; index = nextIndex++) {
      await waitForStart(index);
      const operationStart = performance.now();
      await operation(index);
      durations.push(performance.now() - operationStart);
    }
  };
  await Promise.all(Array.from({ length: concurrency }, runWorker));
  const seconds = (performance.now() - start) / 1000;
  durations.sort((left, right) => left - right);
  const [p50, p99] = [0.5, 0.99].map((quantile) =>
    durations[Math.floor(count * quantile)].toFixed(1),
  );
  console.log(
    `${name}: ${count} in ${seconds.toFixed(1)} s, ${(count / seconds).toFixed(0)}/s, p50 ${p50} ms, p99 ${p99} ms`,
  );
}

const users = [];
await measureOperation(
  "provision",
  personCount,
  64,
  async (index) => (users[index] = await provisionUser(`user-${index}`)),
);
await measureOperation("list a page", 3, 1, (index) =>
  callScim("GET", `/Users?startIndex=${index * 1000 + 1}`),
);
const signIn = async (index) => {
  const browser = new UserAgent(`user-${index}`);
  await browser.openPage(`${scimUrl}/sign-in`);
  const { status, text } = await browser.postJson(`${scimUrl}/access/keys`, {
    public_key: generatePublicKey(),
  });
  assert.equal(status, 200, text);
};
await measureOperation("first sign-in", SIGN_IN_COUNT, SIGN_IN_COUNT, signIn, (index) =>
  sleep((index * 1000) / SIGN_IN_RATE),
);
await measureOperation("deactivate", Math.min(100, personCount), 1, async (index) =>
  assert.equal((await setActive(users[index], false)).status, 200),
);

await provisionUser("owner");
const [member, clientId, tokens] = [
  await createMember(scimUrl, "owner"),
  await registerClient(scimUrl),
  [],
];
await measureOperation(
  "connect an agent",
  agentCount,
  16,
  async (index) => (tokens[index] = (await connectAgent(scimUrl, member, clientId)).access_token),
);
await runAs(member.credential, "grant", "issue", "local", "--output", "local.json");
const child = startProcess(["mcp", "-c", "alice@alpha", "--credential", "local.json"]);
const lines = createInterface(child.stdout)[Symbol.asyncIterator]();
const callLocally = async (method, params) => {
  child.stdin.write(`${JSON.stringify({ jsonrpc: "2.0", id: 1, method, params })}\n`);
  assert.ok(!JSON.parse((await lines.next()).value).result.isError);
};
await callLocally("initialize", {
  protocolVersion: "2025-11-25",
  capabilities: {},
  clientInfo: { name: "measure", version: "1" },
});
const callRemotely = async (index, name, parameters) => {
  const result = await callTool(scimUrl, tokens[index % agentCount], name, parameters);
  assert.ok(result.status === 200 && !result.error, JSON.stringify(result));
  return result;
};
const { cursor } = await callRemotely(0, "put", {
  circle: member.circle,
  key: "key",
  value: "value",
});
const read = { circle: member.circle, key: "key" };
await measureOperation("get, all agents at once", agentCount * 10, agentCount, (index) =>
  callRemotely(index, "get", read),
);
const waits = tokens.map((_, index) =>
  callRemotely(index, "wait", { circle: member.circle, after: cursor, timeout_seconds: 200 }),
);
await sleep(3000);
for (let round = 0; round < 3; round++) {
  await measureOperation("get over standard streams", 500, 1, () =>
    callLocally("tools/call", { name: "get", arguments: read }),
  );
  await measureOperation("get over HTTP, while all agents wait", 500, 1, (index) =>
    callRemotely(index, "get", read),
  );
}
await measureOperation("deliver a post to all waiting agents", 1, 1, async () => {
  await callRemotely(0, "post", { circle: member.circle, text: "text" });
  for (const { events } of await Promise.all(waits)) assert.equal(events[0].content.text, "text");
});
process.exit(0);
