/**
 * Measures one process's tasks/s in the current context.
 * Usage: queue-benchmark.ts [PENDING_COUNT [WORKER_COUNT [SECONDS]]]
 */

import { connect, type Operation } from "realmlog";

const TASKS_PER_TRANSACTION = 500;
const VALUE = Buffer.alloc(100);

const [pendingCount = 200_000, workerCount = 100, seconds = 10] = process.argv.slice(2).map(Number);
const circle = await connect().createRealm("benchmark");
const buildPut = (key: string): Operation => ({
  action: "record.put",
  key,
  value: VALUE,
  expected: "absent",
});

for (let start = 0; start < pendingCount; start += TASKS_PER_TRANSACTION) {
  const length = Math.min(TASKS_PER_TRANSACTION, pendingCount - start);
  await circle.commitTransaction(
    Array.from({ length }, (_, index) => buildPut(`task/${start + index}`)),
  );
}
let startTime = performance.now();
await circle.claimNext("task/", { holdMs: 600_000 });
console.log(`first claim: ${(performance.now() - startTime).toFixed(1)} ms`);

async function completeTasks(): Promise<number> {
  let count = 0;
  while (performance.now() < startTime + seconds * 1000) {
    const task = await circle.claimNext("task/", { holdMs: 60_000 });
    if (!task) break;
    if (await circle.completeTask(task, [buildPut(`result/${task.key}`)])) count++;
  }
  return count;
}

for (const length of [1, workerCount]) {
  startTime = performance.now();
  const counts = await Promise.all(Array.from({ length }, completeTasks));
  const rate =
    (counts.reduce((sum, count) => sum + count) * 1000) / (performance.now() - startTime);
  console.log(`${length} workers: ${Math.round(rate)} tasks/s`);
}
