/** The example. REALMLOG_AGENT_COUNT and REALMLOG_TASK_COUNT set the size of the fault test. */

import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { promisify } from "node:util";
import { addTasks, runQueue, waitForResults } from "../../../examples/task-queue/coordinator.js";
import { killLeader, readLog } from "./support.js";

const EXAMPLE_URL = new URL("../../../examples/task-queue/", import.meta.url);
const AGENT_COUNT = Number(process.env.REALMLOG_AGENT_COUNT ?? 6);
const TASK_COUNT = Number(process.env.REALMLOG_TASK_COUNT ?? 400);

function listExpectedResults(length: number) {
  return Array.from({ length }, (_, index) => [`task-${index}`, `done ITEM ${index}`] as const);
}

test("the example runs and matches the manual", async () => {
  const nodeArguments = ["--import", "tsx", "coordinator.ts"];
  const { stdout } = await promisify(execFile)(process.execPath, nodeArguments, {
    cwd: EXAMPLE_URL,
  });
  const expectedLines = listExpectedResults(12).map((result) => result.join(": "));
  assert.deepEqual(new Set(stdout.trim().split("\n")), new Set(expectedLines));
  const source = readFileSync(new URL("worker.ts", EXAMPLE_URL), "utf8");
  assert(source.trim().split("\n").length <= 15);
  assert(readFileSync(new URL("../../docs/sdks.md", EXAMPLE_URL), "utf8").includes(source));
});

test("each task completes once despite leader failure and revocation", (context) =>
  runQueue(AGENT_COUNT, async (tasks, workers) => {
    const revoked = workers.filter((_, index) => index % 5 === 0);
    await addTasks(tasks, 0, TASK_COUNT >> 1);
    await waitForResults(tasks, TASK_COUNT / 10);
    await Promise.all(
      revoked.map(({ issuer, credential }) => issuer.revokeGrant(credential.grantId)),
    );
    killLeader(context);
    await addTasks(tasks, TASK_COUNT >> 1, TASK_COUNT);
    const results = await waitForResults(tasks, TASK_COUNT);
    assert.deepEqual(results, new Map(listExpectedResults(TASK_COUNT)));

    const puts = await readLog(tasks, "record.put");
    const completions = puts.filter((event) => event.text?.startsWith("done "));
    assert.deepEqual(completions.map((event) => event.key).sort(), [...results.keys()].sort());
    const agentCount = new Set(completions.map((event) => event.author.agent)).size;
    context.diagnostic(
      `${agentCount} agents completed tasks; ${puts.length - 3 * TASK_COUNT} holds expired`,
    );
    for (const worker of workers) {
      const { credential, child, completedKeys, closed } = worker;
      const logged = completions
        .filter((event) => event.author.agent === credential.grant.agent)
        .map((event) => event.key);
      if (revoked.includes(worker)) {
        await closed;
        // The outcome of its last write can be unknown to a revoked agent.
        if (completedKeys.length < logged.length) logged.pop();
      }
      while (completedKeys.length < logged.length && child.exitCode === null) await sleep(50);
      assert.deepEqual(completedKeys, logged);
      assert.equal(child.exitCode, revoked.includes(worker) ? 1 : null);
    }
  }));
