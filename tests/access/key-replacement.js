import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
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

/** Returns a credential of the service person, as a thief of `keys.json` derives it. */
function deriveServiceCredential({ secret_key, service_bundle }) {
  const hmac = createHmac("sha256", Buffer.from(secret_key, "hex"));
  for (const text of ["realmlog access server", "service key", ""])
    hmac.update(Buffer.of(text.length, 0, 0, 0)).update(text);
  const credential = { version: 1, secret_key: hmac.digest("hex"), bundle: service_bundle };
  return writeFile("service.json", JSON.stringify(credential));
}

const keys = JSON.parse(readFileSync(join(devDirectory, "keys.json")));
const runRecordCommand = (command, user, ...rest) =>
  runAs(
    deriveServiceCredential(keys),
    "record",
    command,
    keys.state_realm,
    `account/${user.id}`,
    ...rest,
  );

async function alterAccount(user, changes) {
  const { value } = await runRecordCommand("get", user);
  await runRecordCommand(
    "put",
    user,
    JSON.stringify({ ...JSON.parse(value.text), ...changes }),
    "--expect",
    "any",
  );
}

test("a link refuses an account that has been altered to name another person", async () => {
  await runAs("admin@alpha", "grant", "issue", "victim@example.org", "--output", "victim.json");
  const { enrolling_key, identity_nonce } = (await runAs("victim.json", "whoami")).chain.at(
    -1,
  ).grant;
  const user = await provisionUser("thief");
  await alterAccount(user, { enrolling_key, identity_nonce });
  await assert.rejects(
    runCommand(
      "access-server",
      "link",
      user.userName,
      "--config",
      devDirectory,
      "--root-key",
      rootKey,
    ),
    /has been altered/,
  );
});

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

  await alterAccount(await provisionUser("nameless"), { name: "" });
  const erasedUser = await provisionUser("xena");
  await alterAccount(erasedUser, { state: "inactive" });

  const stolenSince = new Date().toISOString();
  await alterAccount(erasedUser, { state: "active" });
  await runRecordCommand("erase", erasedUser);
  const { secret_key, bundle } = keys;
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
  for (const subject of ["accomplice", "thief", "xena"])
    await assert.rejects(logIn(url, subject), /not provisioned/, subject);
  assert.equal((await callScim("DELETE", `/Users/${user.id}`, undefined, url)).status, 204);
  await assert.rejects(runAs(login.credential, "whoami"), /grant_revoked/);
});
