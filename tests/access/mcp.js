import assert from "node:assert/strict";
import { request as sendRequest } from "node:http";
import { resolve } from "node:path";
import { before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { UnauthorizedError } from "@modelcontextprotocol/sdk/client/auth.js";
import { Client } from "@modelcontextprotocol/sdk/client/index.js";
import { StreamableHTTPClientTransport } from "@modelcontextprotocol/sdk/client/streamableHttp.js";
import {
  buildAuthorization,
  callTool,
  connectAgent,
  createMember,
  devUrl,
  documentServer,
  postForm,
  REDIRECT_URI,
  registerClient,
  runAs,
  runProgram,
  scimUrl,
  startHttpServer,
  startProcess,
  UserAgent,
  waitUntil,
} from "./support.js";

const hasNode22 = Number.parseInt(process.versions.node, 10) >= 22;
if (!hasNode22) console.log("skipped the MCP conformance suite: Node.js 22 is not installed");

describe("remote MCP", () => {
  const circle = "tess/tasks";
  let member;
  before(async () => (member = await createMember(devUrl, "tess")));

  test("the TypeScript client authorizes, stays in its scope, refreshes and gets progress", async () => {
    const state = {};
    const authProvider = {
      redirectUrl: REDIRECT_URI,
      clientMetadata: { client_name: "TypeScript", redirect_uris: [REDIRECT_URI] },
      clientInformation: () => state.client,
      saveClientInformation: (client) => (state.client = client),
      tokens: () => state.tokens,
      saveTokens: (tokens) => (state.tokens = tokens),
      codeVerifier: () => state.verifier,
      saveCodeVerifier: (verifier) => (state.verifier = verifier),
      redirectToAuthorization: (url) => (state.url = url.href),
    };
    const createTransport = () =>
      new StreamableHTTPClientTransport(new URL(`${devUrl}/mcp`), { authProvider });
    const [client, transport] = [new Client({ name: "test", version: "1" }), createTransport()];
    await assert.rejects(client.connect(transport), UnauthorizedError);
    const callback = await member.browser.giveConsent(state.url, { circle: member.circle });
    await transport.finishAuth(callback.searchParams.get("code"));
    state.tokens.access_token = "expired";
    await client.close();
    await client.connect(createTransport());
    const call = async (name, parameters, options) =>
      (await client.callTool({ name, arguments: parameters }, undefined, options))
        .structuredContent;
    assert.ok((await call("read", { circle })).events.length);
    assert.equal((await call("post", { circle, text: "text" })).error.code, "out_of_scope");
    assert.ok((await call("read", { circle: "tess/other" })).error);
    let postAfterProgress;
    const onprogress = () => (postAfterProgress ??= runAs("bob@beta", "post", circle, "awaited"));
    const { events } = await call("wait", { circle, timeout_seconds: 50 }, { onprogress });
    assert.equal(events[0].content.text, "awaited");
    await Promise.all([postAfterProgress, client.close()]);
  });

  test("the Python client authorizes and posts", async () => {
    const child = startProcess(
      [resolve("mcp_client.py"), `${devUrl}/mcp`, circle],
      resolve(".venv/bin/python"),
    );
    await waitUntil(() => child.output.includes("\n"));
    const url = child.output.split("\n")[0];
    assert.match(url, /^http/, child.output);
    child.stdin.end(
      `${await member.browser.giveConsent(url, { circle: member.circle, can_write: "on" })}\n`,
    );
    assert.deepEqual(await child.exit, [0, null], child.output);
    const { version, event_id } = JSON.parse(child.output.trim().split("\n").at(-1));
    assert.equal(version, "2026-07-28");
    assert.equal(
      (await runAs("bob@beta", "events", circle, "--id", event_id)).event.content.text,
      "from Python",
    );
  });

  test("the conformance suite's scenarios that need no special tool pass", {
    skip: !hasNode22,
  }, async () => {
    const authorization = `Bearer ${(await connectAgent(devUrl, member)).access_token}`;
    // The suite cannot send a token.
    const { url } = await startHttpServer((request, response) => {
      const options = { method: request.method, headers: { ...request.headers, authorization } };
      request.pipe(
        sendRequest(`${devUrl}/mcp`, options, (answer) =>
          answer.pipe(response.writeHead(answer.statusCode, answer.headers)),
        ),
      );
    });
    for (const scenario of ["server-initialize", "ping", "tools-list"]) {
      const parameters = ["server", "--url", `${url}/mcp`, "--scenario", scenario];
      assert.match(
        await runProgram(resolve("node_modules/.bin/conformance"), parameters),
        / 0 failed/,
      );
    }
  });

  test("a write through another instance does not overwrite what the agent has not read there", async () => {
    const { access_token: token } = await connectAgent(devUrl, member);
    const put = (url, parameters) =>
      callTool(url, token, "put", { circle, key: "shared", value: "agent", ...parameters });
    assert.ok((await put(devUrl)).version);
    const { version } = await runAs("bob@beta", "record", "put", circle, "shared", "bob");
    for (const url of [devUrl, scimUrl])
      assert.equal((await put(url)).error.code, "version_conflict");
    assert.ok((await put(scimUrl, { expected_version: version })).version);
  });

  test("an invalid authorization request is not redirected", async () => {
    const clientId = await registerClient(devUrl);
    for (const overrides of [
      { redirect_uri: "http://127.0.0.1/other" },
      { code_challenge_method: "plain" },
      { response_type: "token" },
      { resource: `${scimUrl}/mcp` },
      { client_id: `${clientId}A` },
      { client_id: "realmlog-login", redirect_uri: "https://host.example/callback" },
    ]) {
      const { status, location } = await member.browser.sendRequest(
        buildAuthorization(devUrl, clientId, overrides).page,
      );
      assert.deepEqual([status, location], [400, null], JSON.stringify(overrides));
    }
    const form = {
      method: "POST",
      body: new URLSearchParams({ decision: "allow" }),
      headers: { origin: documentServer.url },
    };
    assert.equal(
      (await member.browser.sendRequest(buildAuthorization(devUrl, "realmlog-login").page, form))
        .status,
      403,
    );
    assert.equal(
      (
        await new UserAgent().postJson(`${devUrl}/register`, {
          redirect_uris: ["javascript:alert(1)"],
        })
      ).status,
      400,
    );
  });

  test("a code needs its verifier, client, redirect and resource, and its replay revokes the agent", async () => {
    const { page, fields } = buildAuthorization(devUrl, await registerClient(devUrl));
    const code = (
      await member.browser.giveConsent(page, { circle: member.circle })
    ).searchParams.get("code");
    const redeem = (url, overrides) =>
      postForm(`${url}/token`, { ...fields, code, resource: `${url}/mcp`, ...overrides });
    for (const name of ["code_verifier", "client_id", "redirect_uri", "resource", "code"]) {
      assert.equal((await redeem(devUrl, { [name]: "other" })).status, 400, name);
    }
    const { access_token: token, refresh_token } = await redeem(scimUrl);
    assert.equal((await callTool(devUrl, token, "list")).status, 200);
    assert.equal(
      (await callTool(devUrl, token, "list", {}, { origin: documentServer.url })).status,
      403,
    );
    for (const other of [refresh_token, code, member.browser.cookies.get("realmlog-session")]) {
      assert.equal((await callTool(devUrl, other, "list")).status, 401);
    }
    assert.equal((await redeem(devUrl)).error, "invalid_grant");
    assert.equal((await callTool(devUrl, token, "list")).status, 401);
  });

  test("concurrent redemptions of a code leave no agent", async () => {
    const { page, fields } = buildAuthorization(devUrl, await registerClient(devUrl));
    const callback = await member.browser.giveConsent(page, { circle: member.circle });
    const request = { ...fields, code: callback.searchParams.get("code") };
    const results = await Promise.all([1, 2].map(() => postForm(`${devUrl}/token`, request)));
    assert.ok(results.some(({ error }) => error === "invalid_grant"));
    for (const { access_token: token } of results)
      assert.equal((await callTool(devUrl, token, "list")).status, 401);
  });

  test("a client cannot hide its destination, or pass for a device", async () => {
    const redirect_uri = "browser:https://host.example/callback";
    const registration = { client_name: "console", redirect_uris: [redirect_uri, REDIRECT_URI] };
    const { text } = await member.browser.postJson(`${devUrl}/register`, registration);
    const clientId = JSON.parse(text).client_id;
    const { page } = buildAuthorization(devUrl, clientId, { redirect_uri });
    assert.match((await member.browser.openPage(page)).text, /opens browser:https:.*host\.example/);
    await connectAgent(devUrl, member, clientId);
    assert.match(JSON.stringify(await runAs("admin@alpha", "grant", "list")), /"mcp:console"/);
  });

  test("a replaced refresh token, or a revocation, ends the agent", async () => {
    const first = await connectAgent(devUrl, member);
    const refresh = ({ refresh_token }) =>
      postForm(`${devUrl}/token`, {
        grant_type: "refresh_token",
        client_id: first.clientId,
        refresh_token,
      });
    // The last 16 tokens work again for 60 s.
    const replayToken = async (replaced, refreshCount, delayMs) => {
      let latest = replaced;
      for (let count = 0; count < refreshCount; count++) latest = await refresh(latest);
      await sleep(delayMs);
      assert.equal((await callTool(devUrl, latest.access_token, "list")).status, 200);
      assert.deepEqual(
        [(await refresh(replaced)).error, (await refresh(latest)).error],
        ["invalid_grant", "invalid_grant"],
      );
      return latest.access_token;
    };
    const second = await connectAgent(devUrl, member, first.clientId);
    const endedTokens = [await replayToken(first, 17, 0), await replayToken(second, 2, 62_000)];
    const { access_token: token } = await connectAgent(devUrl, member);
    await postForm(`${scimUrl}/revoke`, { token });
    for (const ended of [token, ...endedTokens])
      assert.equal((await callTool(devUrl, ended, "list")).status, 401);
  });

  test("a client metadata document on a private address is fetched only from a configured origin", async () => {
    const clientId = `${documentServer.url}/client.json`;
    let connectionCount = 0;
    documentServer.server.on("connection", () => connectionCount++);
    documentServer.server.on("request", (request, response) => {
      if (request.url === "/redirect") return response.writeHead(302, { location: clientId }).end();
      response.end(JSON.stringify({ client_id: clientId, redirect_uris: [REDIRECT_URI] }));
    });
    const getStatus = async (url, id) =>
      (await member.browser.sendRequest(buildAuthorization(url, id).page)).status;
    const secureId = clientId.replace("http:", "https:");
    for (const id of [
      clientId,
      secureId,
      secureId.replace("127.0.0.1", "localhost"),
      secureId.replace("127.0.0.1", "[::ffff:127.0.0.1]"),
    ]) {
      assert.equal(await getStatus(devUrl, id), 400, id);
    }
    assert.equal(connectionCount, 0);
    for (const path of ["redirect", "other.json"])
      assert.equal(await getStatus(scimUrl, `${documentServer.url}/${path}`), 400);
    assert.equal(
      (
        await callTool(
          scimUrl,
          (
            await connectAgent(scimUrl, member, clientId)
          ).access_token,
          "list",
        )
      ).status,
      200,
    );
  });
});
