/** Shares a task queue among agents of the three organizations that `realmlog dev up` starts. */

import { fork } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { basename, join } from "node:path";
import { createInterface } from "node:readline";
import type { Readable } from "node:stream";
import { type Circle, type Client, connect } from "realmlog";

const CONTEXTS = ["alice@alpha", "bob@beta", "carol@gamma"];

async function createQueue([owner, ...guests]: Client[]): Promise<Circle> {
  const realm = await owner.createRealm("queue");
  const tasks = await realm.createCircle("tasks");
  for (const guest of guests) {
    await owner.inviteMember(guest.credential.identity, [tasks]);
    const head = await tasks.getHead();
    await guest.getCircle(realm.id).getHead(head.commit_number);
    // By id: anyone could invite the guest to another realm named "queue".
    await guest.acceptRealm(realm.id);
  }
  return tasks;
}

/** Starts a process whose key, saved at `path`, can only read `tasks` and write its records. */
async function startWorker(issuer: Client, tasks: Circle, path: string) {
  const credential = await issuer.delegateAgent(basename(path, ".json"), {
    circles: [tasks],
    actions: ["read", "record.put"],
  });
  credential.save(path);
  const child = fork(join(import.meta.dirname, "worker.ts"), [`${tasks.realmId}/tasks`], {
    env: {
      ...process.env,
      REALMLOG_ENDPOINTS: issuer.connection.endpoints.join(),
      REALMLOG_CREDENTIAL: path,
    },
    stdio: ["ignore", "pipe", "inherit", "ipc"],
  });
  const completedKeys: string[] = [];
  createInterface(child.stdout as Readable).on("line", (key) => completedKeys.push(key));
  return { issuer, credential, child, completedKeys, closed: once(child, "close") };
}
type Worker = Awaited<ReturnType<typeof startWorker>>;

export async function runQueue(
  workerCount: number,
  useQueue: (tasks: Circle, workers: Worker[]) => Promise<void>,
) {
  const people = CONTEXTS.map((context) => connect(context));
  const tasks = await createQueue(people);
  const directory = mkdtempSync(join(tmpdir(), "task-queue-"));
  const workers: Worker[] = [];
  try {
    for (let index = 0; index < workerCount; index++) {
      const issuer = people[index % people.length];
      workers.push(await startWorker(issuer, tasks, join(directory, `worker-${index}.json`)));
    }
    await useQueue(tasks, workers);
  } finally {
    for (const worker of workers) worker.child.kill();
    rmSync(directory, { recursive: true });
  }
}

export async function addTasks(tasks: Circle, startIndex: number, endIndex: number) {
  const indexes = [...Array(endIndex).keys()].slice(startIndex);
  await Promise.all(indexes.map((index) => tasks.putRecord(`task-${index}`, `todo item ${index}`)));
}

export async function waitForResults(tasks: Circle, resultCount: number) {
  const results = new Map<string, string>();
  for await (const record of tasks.watchRecords()) {
    if (record.value && record.text.startsWith("done ")) results.set(record.key, record.text);
    if (results.size >= resultCount) break;
  }
  return results;
}

if (process.argv[1] === import.meta.filename) {
  await runQueue(3, async (tasks) => {
    await addTasks(tasks, 0, 12);
    for (const [key, result] of await waitForResults(tasks, 12)) console.log(`${key}: ${result}`);
  });
}
