/** Offers posts through the TypeScript SDK with its defaults. run.py describes the arguments. */

import { once } from "node:events";
import { setImmediate, setTimeout as sleep } from "node:timers/promises";

const { connect } = await import(process.env.SDK_INDEX);
const [body, rates] = [Buffer.alloc(256), JSON.parse(process.argv[2])];
const client = connect();
const circle = await client.createRealm("load");
const [samples, failures, start] = [[], {}, performance.now()];
const getTime = () => (performance.now() - start) / 1000;
let pendingCount = 0;

async function postMessage(due) {
  pendingCount++;
  try {
    await circle.postMessage(body);
    samples.push([due, getTime()]);
  } catch (error) {
    const key = `${Math.floor(due)} ${error.code}`;
    failures[key] = (failures[key] ?? 0) + 1;
  }
  pendingCount--;
}

async function postInLoop() {
  while (getTime() < rates.length) await postMessage(getTime());
}

if (rates[0] === 0) await Promise.all(Array.from({ length: 4000 }, postInLoop));
for (let tick = 0; tick < 100 * rates.length; tick++) {
  const delayMs = tick * 10 - getTime() * 1000;
  // Yielding at every late tick would slow the arrivals to the SDK's pace.
  if (delayMs > 0) await sleep(delayMs);
  else if (tick % 20 === 0) await setImmediate();
  for (let count = Math.floor(rates[Math.floor(tick / 100)] / 100); count > 0; count--) {
    postMessage(tick / 100);
  }
}
while (pendingCount > 0) await sleep(10);
console.log("done");
await once(process.stdin, "data");
console.log(JSON.stringify({ samples, failures }));
await client.connection.close();
