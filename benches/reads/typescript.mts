/** Times the TypeScript SDK's reads of the realm of `realmlog bench reads`. */

import assert from "node:assert/strict";
import { randomInt } from "node:crypto";
import { type Circle, connect, type ListEventsOptions } from "../../sdk/typescript/dist/index.js";

const PAGE_ITEMS = 50;
const SAMPLE_COUNT = 1000;

const client = connect();
const root = await client.openCircle("realm");
const circles = await Promise.all([..."1234567"].map((name) => client.openCircle(`realm/${name}`)));
const edits = (await root.listEvents({ action: "message.edit", allCircles: true })).events;
const posts = edits.flatMap(({ action }) => ("post" in action ? [action.post] : []));
const firstTime = (await root.listEvents({ limit: 1 })).events[0].timestamp;
const head = await root.getHead();

async function countEvents(circle: Circle, options: ListEventsOptions): Promise<number> {
  return (await circle.listEvents({ limit: PAGE_ITEMS, ...options })).events.length;
}

async function countRecords(): Promise<number> {
  const digits = String(randomInt(Math.floor(head.event_count / 1000))).padStart(7, "0");
  return (await root.listRecordPage(`task/${digits}`, { limit: PAGE_ITEMS })).records.length;
}

const newest = { newestFirst: true, allCircles: true };
const reads: Record<string, () => Promise<number>> = {
  newest: () => countEvents(root, newest),
  circle: () => countEvents(circles[randomInt(circles.length)], { newestFirst: true }),
  author: () => countEvents(root, { author: client.credential.identity, ...newest }),
  action: () => countEvents(root, { action: "message.edit", ...newest }),
  time: () => countEvents(root, { since: randomInt(firstTime, head.timestamp), allCircles: true }),
  message: () => countEvents(root, { message: posts[randomInt(posts.length)], ...newest }),
  prefix: countRecords,
};
for (const [name, read] of Object.entries(reads)) {
  const durations: number[] = [];
  while (durations.length < SAMPLE_COUNT) {
    const startTime = performance.now();
    assert.notEqual(await read(), 0, `${name} returned no item`);
    durations.push(performance.now() - startTime);
  }
  durations.sort((left, right) => left - right);
  const [median, p99] = [0.5, 0.99].map((rank) => durations[rank * SAMPLE_COUNT].toFixed(1));
  console.log(`TypeScript ${name}: p50 ${median} ms, p99 ${p99} ms`);
}
