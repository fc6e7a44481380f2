import assert from "node:assert/strict";
import { once } from "node:events";
import { request as sendRequest } from "node:http";
import { connect, createServer } from "node:net";
import { resolve } from "node:path";
import { pipeline } from "node:stream";
import { buffer } from "node:stream/consumers";
import { test } from "node:test";
import {
  callScim,
  callTool,
  connectAgent,
  createMember,
  devUrl,
  endpoints,
  logIn,
  provider,
  provisionUser,
  runAs,
  runProgram,
  SCIM_SETTINGS,
  SCIM_TOKEN,
  scimUrl,
  setActive,
  startHttpServer,
  startInstance,
  waitUntil,
} from "./support.js";

const findUsers = async (filter) =>
  (await callScim("GET", `/Users?${new URLSearchParams({ filter })}`)).Resources;

function waitForDeparture(realmName) {
  return waitUntil(
    async () => (await runAs("bob@beta", "member", "list", realmName)).members.length === 1,
  );
}

test("SCIM passes the checks of scim2-tester", async () => {
  const options = [
    "--url",
    `${scimUrl}/scim/v2`,
    "--header",
    `Authorization: Bearer ${SCIM_TOKEN}`,
  ];
  const output = await runProgram(resolve(".venv/bin/scim2"), [
    ...options,
    "test",
    "-v",
    "--check-status-code",
    "--check-content-type",
  ]);
  assert.doesNotMatch(output, /^(ERROR|CRITICAL)/m);
  assert.ok(output.match(/^SUCCESS/gm).length >= 30, output);
});

test("SCIM needs its token", async () => {
  for (const [url, token] of [
    [scimUrl, "other"],
    [scimUrl, ""],
    [devUrl, SCIM_TOKEN],
    [devUrl, ""],
  ]) {
    assert.equal(
      (await fetch(`${url}/scim/v2/Users`, { headers: { authorization: `Bearer ${token}` } }))
        .status,
      401,
    );
  }
});

test("with SCIM, only a provisioned subject or verified address signs in", async () => {
  await assert.rejects(logIn(scimUrl, "nina"), /has not provisioned/);
  await callScim("POST", "/Users", { userName: "Nina@example.org" });
  provider.claimsBySubject.set("not-nina", { email: "nina@example.org" });
  await assert.rejects(logIn(scimUrl, "not-nina"), /has not provisioned/);
  await logIn(scimUrl, "nina");
  await callScim("POST", "/Users", { userName: "omar", externalId: "omar", active: false });
  await assert.rejects(logIn(scimUrl, "omar"), /deactivated/);
});

for (const [form, deactivate] of Object.entries({
  okta: (user) => setActive(user, false),
  entra: ({ id }) =>
    callScim("PATCH", `/Users/${id}`, {
      Operations: [{ op: "Replace", path: "active", value: "False" }],
    }),
  put: (user) => callScim("PUT", `/Users/${user.id}`, { ...user, active: false }),
  delete: ({ id }) => callScim("DELETE", `/Users/${id}`),
})) {
  test(`a SCIM deactivation in the form "${form}" has revoked all keys when it is answered`, async () => {
    const user = await provisionUser(form);
    const member = await createMember(scimUrl, form);
    const { access_token: token } = await connectAgent(scimUrl, member);
    assert.equal((await callTool(devUrl, token, "list")).status, 200);
    assert.equal((await deactivate(user)).status, form === "delete" ? 204 : 200);
    assert.equal((await callTool(devUrl, token, "list")).status, 401);
    await assert.rejects(runAs(member.credential, "whoami"), /grant_revoked/);
    await assert.rejects(logIn(scimUrl, form), /deactivated|not provisioned/);
    await waitForDeparture(form);
  });
}

test("another instance completes a SCIM offboarding, and a reactivation keeps only the id", async () => {
  const [user, instance] = await Promise.all([provisionUser("piet"), startInstance(SCIM_SETTINGS)]);
  const member = await createMember(scimUrl, "piet");
  await setActive(user, false, instance.url);
  await instance.stop();
  await waitForDeparture("piet");
  assert.equal((await setActive(user, true)).active, true);
  assert.equal((await logIn(scimUrl, "piet")).person, member.person);
  await assert.rejects(runAs(member.credential, "whoami"), /grant_revoked/);
  assert.equal((await member.browser.sendRequest(`${scimUrl}/access/session`)).status, 401);
});

test("a SCIM deactivation whose revocation is lost gets no success, and another instance completes it", async (context) => {
  const user = await provisionUser("paul");
  const { credential } = await logIn(scimUrl, "paul");
  // A second person, whom only the search by address finds.
  await runAs("admin@alpha", "grant", "issue", "p.l@example.org", "--output", "pl.json");
  const emails = [{ value: "p.l@example.org" }];
  assert.equal((await callScim("PUT", `/Users/${user.id}`, { ...user, emails })).status, 200);
  let hasDroppedRevocation = false;
  const proxy = createServer((client) => {
    const node = connect(new URL(endpoints[0]).port, "127.0.0.1");
    for (const socket of [client, node])
      socket.on("error", () => {}).on("close", () => [client, node].map((it) => it.destroy()));
    node.pipe(client).on("data", (data) => {
      if (!data.includes('[{"event":')) return node.write(data);
      hasDroppedRevocation = true;
      client.destroy();
    });
  }).listen(0, "127.0.0.1");
  context.after(() => proxy.close());
  await once(proxy, "listening");
  const instance = await startInstance(SCIM_SETTINGS, {
    nodeUrls: [`http://127.0.0.1:${proxy.address().port}`],
  });
  const response = setActive(user, false, instance.url).catch(() => null);
  await waitUntil(() => hasDroppedRevocation);
  await instance.stop();
  assert.equal(await response, null);
  for (const path of [credential, "pl.json"])
    await waitUntil(() => assert.rejects(runAs(path, "whoami"), /grant_revoked/).then(() => true));
});

test("a hosted agent with a full backlog does not block the SCIM deactivation of its person", async (context) => {
  const user = await provisionUser("petra");
  const member = await createMember(scimUrl, "petra");
  const { realm } = await runAs(member.credential, "realm", "create", "petra-own");
  const { circle } = await runAs(member.credential, "circle", "create", `${realm}/tasks`);
  const path = `${realm}/${circle}`;
  const { access_token: token } = await connectAgent(scimUrl, { ...member, circle: path });
  // It never answers the agent's posts, which are the only large requests.
  const proxy = await startHttpServer(async (request, response) => {
    const body = await buffer(request).catch(() => null);
    if (!body || body.length >= 1_000_000) return;
    const options = { method: request.method, headers: request.headers };
    sendRequest(endpoints[0] + request.url, options, (answer) =>
      pipeline(answer, response.writeHead(answer.statusCode, answer.headers), () => {}),
    )
      .on("error", () => response.destroy())
      .end(body);
  });
  const instance = await startInstance(SCIM_SETTINGS, { nodeUrls: [proxy.url] });
  context.after(instance.stop);
  // Until the client knows the realm's station, its writes count in another backlog.
  assert.ok((await callTool(instance.url, token, "post", { circle: path, text: "text" })).event_id);
  // 269 of these posts exceed the backlog's 256 MiB.
  const parameters = { circle: path, text: "x".repeat(1_000_000) };
  let [isFull, pendingCount] = [false, 0];
  await waitUntil(() => {
    for (const limit = Math.min(pendingCount + 8, 280); pendingCount < limit; pendingCount++) {
      callTool(instance.url, token, "post", parameters)
        .then(({ error }) => (isFull ||= /already wait/.test(error?.message)))
        .catch(() => {})
        .finally(() => pendingCount--);
    }
    return isFull;
  });
  const response = await setActive(user, false, instance.url);
  assert.equal(response.status, 200, response.detail);
  await assert.rejects(runAs(member.credential, "whoami"), /grant_revoked/);
});

test("concurrent SCIM requests at two instances leave a person revoked exactly if they are inactive", async () => {
  const instance = await startInstance(SCIM_SETTINGS);
  const urls = [scimUrl, instance.url, scimUrl, instance.url];
  const creations = await Promise.all(
    urls.map((url) =>
      callScim("POST", "/Users", { userName: "quin@example.org", externalId: "quin" }, url),
    ),
  );
  assert.equal(
    creations.filter(({ status }) => status === 201).length,
    1,
    JSON.stringify(creations),
  );
  const [user] = await findUsers('userName eq "QUIN@example.org"');
  for (let round = 0; round < 8; round++) {
    await Promise.all(urls.map((url, index) => setActive(user, (index + round) % 2 === 0, url)));
    const { active } = await callScim("GET", `/Users/${user.id}`);
    if (active) await logIn(scimUrl, "quin");
    const { persons } = await runAs("admin@alpha", "person", "list");
    if (!active)
      await waitUntil(
        async () =>
          !(await runAs("admin@alpha", "person", "list")).persons.some(
            ({ name }) => name === user.userName,
          ),
      );
    assert.ok(!active || persons.some(({ name }) => name === user.userName));
  }
  await instance.stop();
});

test("a SCIM name that is used again is another person", async () => {
  const user = await provisionUser("rita");
  const { person } = await logIn(scimUrl, "rita");
  await callScim("PUT", `/Users/${user.id}`, {
    userName: "rita.new@example.org",
    externalId: "rita",
  });
  assert.deepEqual(await findUsers('userName eq "rita@example.org"'), []);
  assert.equal(
    (await callScim("POST", "/Users", { userName: "rita@example.org", externalId: "rita-2" }))
      .status,
    201,
  );
  assert.notEqual((await logIn(scimUrl, "rita-2")).person, person);
  assert.equal((await logIn(scimUrl, "rita")).person, person);
});

test("a SCIM user who is deleted and created again is a new, active person", async () => {
  const user = await provisionUser("rolf");
  const { person } = await logIn(scimUrl, "rolf");
  await callScim("DELETE", `/Users/${user.id}`);
  assert.equal((await callScim("DELETE", `/Users/${user.id}`)).status, 404);
  await provisionUser("rolf");
  assert.notEqual((await logIn(scimUrl, "rolf")).person, person);
});

test("SCIM revokes a person whom an administrator has enrolled", async () => {
  await runAs("admin@alpha", "grant", "issue", "sam@example.org", "--output", "sam.json");
  await setActive(await provisionUser("sam"), false);
  await assert.rejects(runAs("sam.json", "whoami"), /grant_revoked/);
});

test("SCIM revokes an enrolled person whose address is only the user's email", async () => {
  await runAs("admin@alpha", "grant", "issue", "s.b@example.org", "--output", "sb.json");
  const emails = [{ value: "team@example.org" }, { value: "S.B@example.org", primary: true }];
  await runAs("admin@alpha", "grant", "issue", "team@example.org", "--output", "team.json");
  const user = await callScim("POST", "/Users", { userName: "sb@example.org", emails });
  assert.equal((await callScim("DELETE", `/Users/${user.id}`)).status, 204);
  await assert.rejects(runAs("sb.json", "whoami"), /grant_revoked/);
  await runAs("team.json", "whoami");
});

test("SCIM revokes an enrolled person whose address the user got after their creation", async () => {
  await runAs("admin@alpha", "grant", "issue", "s.c@example.org", "--output", "sc.json");
  const user = await provisionUser("sc");
  await callScim("PUT", `/Users/${user.id}`, { userName: "s.c@example.org", externalId: "sc" });
  const { credential } = await logIn(scimUrl, "sc");
  assert.equal((await setActive(user, false)).status, 200);
  for (const path of ["sc.json", credential])
    await assert.rejects(runAs(path, "whoami"), /grant_revoked/);
});

test("a subject signs in only to an account that its SCIM deactivation reaches", async () => {
  await provisionUser("tara");
  provider.claimsBySubject.set("tara-2", { email: "tara@example.org", email_verified: true });
  await assert.rejects(logIn(scimUrl, "tara-2"), /belongs to another subject/);
  await logIn(scimUrl, "tara");

  await callScim("POST", "/Users", { userName: "theo@example.org" });
  await logIn(scimUrl, "theo");
  assert.deepEqual(await findUsers('externalId eq "theo"'), []);
  const duplicate = { userName: "theo.2@example.org", externalId: "theo" };
  assert.equal((await callScim("POST", "/Users", duplicate)).status, 409);
});
