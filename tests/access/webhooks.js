import assert from "node:assert/strict";
import { randomBytes } from "node:crypto";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Webhook } from "standardwebhooks";
import { runAs, startHttpServer, startProcess, waitUntil, writeFile } from "./support.js";

test("a webhook gets every event in order across failures, redirects and kills", async () => {
  const secret = `whsec_${randomBytes(24).toString("base64")}`;
  const lines = Array.from({ length: 300 }, (_, index) => `line ${index}`);
  const { realm } = await runAs("alice@alpha", "realm", "create", "hooks");
  await runAs(
    "alice@alpha",
    "post",
    "hooks",
    "--lines",
    "--file",
    writeFile("hook-lines", lines.join("\n")),
  );
  const options = [
    "-c",
    "alice@alpha",
    "--cursor-file",
    "cursors",
    "--secret-file",
    writeFile("secret", secret),
    "--from-start",
    "--batch-size",
    "20",
  ];
  const [accepted, requests] = [[], []];
  let child;
  const startForwarder = () =>
    (child = startProcess(["forward", "--url", `${url}/hook`, ...options]));
  const { url } = await startHttpServer(async (request, response) => {
    const { events } = new Webhook(secret).verify(await text(request), request.headers);
    const index = requests.push({
      path: request.url,
      id: request.headers["webhook-id"],
      count: events.length,
    });
    if (index === 2) return response.writeHead(500).end();
    if (index === 4) return response.writeHead(307, { location: "/other" }).end();
    if (index === 6) return request.socket.destroy();
    if (index === 8 || index === 11) {
      child.kill(index === 8 ? "SIGKILL" : "SIGTERM");
      return child.exit.then(startForwarder);
    }
    accepted.push(
      ...events
        .filter((event) => event.realm === realm && event.action.type === "message.post")
        .map(({ content }) => content.text),
    );
    response.end();
  });
  startForwarder();
  await waitUntil(() => accepted.length >= lines.length);
  await runAs("alice@alpha", "post", "hooks", "live");
  await waitUntil(() => accepted.includes("live"));
  child.kill();
  assert.deepEqual(accepted, [...lines, "live"]);
  assert.equal(requests[1].id, requests[2].id);
  assert.ok(requests.every(({ path, count }) => path === "/hook" && count <= 20));
});
