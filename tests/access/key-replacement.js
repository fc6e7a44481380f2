import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import {
  callScim,
  callTool,
  connectAgent,
  createMember,
  devDirectory,
  logIn,
  provisionUser,
  rootKey,
  runAs,
  runCommand,
  SCIM_SETTINGS,
  scimUrl,
  setActive,
  sparePort,
  startInstance,
  writeFile,
} from "./support.js";

test("one root command ends all that a stolen key has issued, and people keep their ids", async () => {
  const [user, leaver] = [await provisionUser("uma"), await provisionUser("vera")];
  const member = await createMember(scimUrl, "uma");
  const { access_token: token } = await connectAgent(scimUrl, member);
  assert.equal((await callTool(scimUrl, token, "list")).status, 200);
  await setActive(leaver, false);
  await runAs("admin@alpha", "grant", "issue", "walt@example.org", "--output", "walt.json");
  await provisionUser("walt");
  await runCommand(
    "access-server",
    "link",
    "walt@example.org",
    "--config",
    devDirectory,
    "--root-key",
    rootKey,
  );
  const linked = await logIn(scimUrl, "walt");

  const stolenSince = new Date().toISOString();
  const { secret_key, bundle } = JSON.parse(readFileSync(join(devDirectory, "keys.json")));
  const stolen = writeFile("stolen.json", JSON.stringify({ version: 1, secret_key, bundle }));
  await runAs(stolen, "grant", "issue", "intruder", "--output", "intruder.json");
  await setActive(leaver, true);
  await provisionUser("accomplice");

  await runCommand(
    "access-server",
    "replace-key",
    "--config",
    devDirectory,
    "--root-key",
    rootKey,
    "--stolen-since",
    stolenSince,
  );
  for (const credential of [stolen, "intruder.json", member.credential, linked.credential]) {
    await assert.rejects(runAs(credential, "whoami"), /grant_revoked/, credential);
  }
  await runAs("walt.json", "whoami");
  assert.equal((await callTool(scimUrl, token, "list")).status, 401);

  const { url } = await startInstance(SCIM_SETTINGS, { port: sparePort });
  assert.equal((await member.browser.sendRequest(`${url}/access/session`)).status, 401);
  assert.equal((await callTool(url, token, "list")).status, 401);
  const login = await logIn(url, "uma");
  assert.deepEqual(
    [login.person, (await logIn(url, "walt")).person],
    [member.person, linked.person],
  );
  await runAs(login.credential, "post", "uma/tasks", "with the same membership");
  const agent = await connectAgent(url, { ...member, ...login });
  assert.ok(
    (await callTool(url, agent.access_token, "post", { circle: "uma/tasks", text: "text" }))
      .event_id,
  );
  await assert.rejects(logIn(url, "vera"), /deactivated/);
  await assert.rejects(logIn(url, "accomplice"), /not provisioned/);
  assert.equal((await callScim("DELETE", `/Users/${user.id}`, undefined, url)).status, 204);
  await assert.rejects(runAs(login.credential, "whoami"), /grant_revoked/);
});
