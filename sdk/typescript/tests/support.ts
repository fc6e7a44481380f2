/** Controls the test federation, and injects faults between a client and its node. */

import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { buffer } from "node:stream/consumers";
import type { TestContext } from "node:test";
import { type Circle, Client, Connection, connect } from "realmlog";

export function runCli(...commandArguments: string[]) {
  const binary = String(process.env.REALMLOG_BINARY);
  return JSON.parse(execFileSync(binary, [...commandArguments, "--json"]).toString());
}

/** Kills the leader of organization alpha, and restarts it after the test. */
export function killLeader(context: TestContext) {
  context.after(() => runCli("dev", "up"));
  for (;;) {
    for (const node of runCli("dev", "status").organizations[0].nodes) {
      if (node.role === "leader") return process.kill(node.process_id, "SIGKILL");
    }
  }
}

export async function createProject(context: TestContext) {
  const alice = connect("alice@alpha");
  context.after(() => alice.connection.close());
  const realm = await alice.createRealm(context.name);
  return { alice, circle: await realm.createCircle("tasks") };
}

export async function takeItems<T>(iterator: AsyncIterator<T>, count: number): Promise<T[]> {
  const items = [];
  while (items.length < count) items.push((await iterator.next()).value);
  return items;
}

/** Returns the circle's events of `actionType` that precede a newly committed marker. */
export async function readLog(circle: Circle, actionType: string) {
  const marker = await circle.postMessage("marker");
  const events = [];
  for await (const event of circle.subscribe()) {
    if (event.event_id === marker.event_id) break;
    if (event.action.type === actionType) events.push(event);
  }
  return events;
}

/** Produces a response body. If it throws, the proxy closes the socket without a response. */
export type Handler = (forwardRequest: () => Promise<Buffer>) => Promise<Buffer | string>;

/** Forwards the requests of `proxied`. Each queued handler of a route intercepts one request. */
export async function startProxy(context: TestContext) {
  const { alice, circle } = await createProject(context);
  const handlers: Record<string, Handler[]> = {};
  const batches: string[] = [];
  const server = createServer(async (request, response) => {
    const url = new URL(String(request.url), alice.connection.endpoints[0]);
    const route = String(url.pathname.split("/").at(-1));
    const body = request.method === "POST" ? await buffer(request) : undefined;
    if (body && route === "batch") batches.push(body.toString("hex"));
    const forwardRequest = async () => {
      const headers = { authorization: request.headers.authorization ?? "" };
      const upstream = await fetch(url, { method: request.method, headers, body });
      response.statusCode = upstream.status;
      return Buffer.from(await upstream.arrayBuffer());
    };
    const result = handlers[route]?.shift()?.(forwardRequest) ?? forwardRequest();
    result.then((content) => response.end(content)).catch(() => response.destroy());
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const connection = new Connection([`http://127.0.0.1:${(server.address() as AddressInfo).port}`]);
  context.after(() => connection.close().then(() => server.close()));
  const client = new Client(connection, alice.credential);
  const proxied = client.getCircle(circle.realmId, circle.id);
  await proxied.getHead((await circle.getHead()).commit_number);
  return { alice, circle, client, proxied, handlers, batches };
}
