/** Measures one process's committed events/s in the current context. Usage: benchmark.ts [COUNT] */

import assert from "node:assert/strict";
import { connect } from "realmlog";

const CONCURRENT_WRITES = 2000;
const BODY = Buffer.alloc(256);

const eventCount = Number(process.argv[2] ?? 100_000);
const circle = await connect().createRealm("benchmark");
let remainingCount = eventCount;

async function postMessages() {
  while (remainingCount-- > 0) await circle.postMessage(BODY);
}

const startTime = performance.now();
const startUsage = process.cpuUsage();
await Promise.all(Array.from({ length: CONCURRENT_WRITES }, postMessages));
const rate = Math.round((eventCount * 1000) / (performance.now() - startTime));
const { user, system } = process.cpuUsage(startUsage);
const cpuMicroseconds = Math.round((user + system) / eventCount);
assert.equal((await circle.getHead()).event_count - 1, eventCount);
console.log(`${rate} events/s, ${cpuMicroseconds} us of client CPU per event`);
