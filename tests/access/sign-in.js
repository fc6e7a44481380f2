import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { request as sendRequest } from "node:http";
import { get as getOverTls } from "node:https";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { decodeJwt, generateKeyPair, UnsecuredJWT } from "jose";
import { CLIENT_SECRET } from "./provider.js";
import {
  administratorCredential,
  buildAuthorization,
  devDirectory,
  devUrl,
  directory,
  findProgram,
  generatePublicKey,
  logIn,
  OIDC_SETTINGS,
  provider,
  provisionUser,
  rootKey,
  runAs,
  runCommand,
  runProgram,
  scimUrl,
  setActive,
  startHttpServer,
  startInstance,
  UserAgent,
  waitUntil,
  writeFile,
} from "./support.js";

const getSessionStatus = async (browser) =>
  (await browser.sendRequest(`${devUrl}/access/session`)).status;

test("a person keeps one id across devices and addresses", async () => {
  const logins = await Promise.all([1, 2, 3].map(() => logIn(devUrl, "dana")));
  provider.claimsBySubject.set("dana", { email: "renamed@example.org", email_verified: true });
  logins.push(await logIn(devUrl, "dana"));
  assert.equal(new Set(logins.map(({ person }) => person)).size, 1);
  const { chain } = await runAs(logins[0].context, "whoami");
  assert.deepEqual([chain.at(-1).name, chain.at(-1).grant.kind], ["dana@example.org", "person"]);
  assert.ok(logins[0].expires_at <= Date.now() + 12 * 3_600_000);
});

test("an address gives no access to another subject's person", async () => {
  const { person } = await logIn(devUrl, "eve");
  provider.claimsBySubject.set("unverified", { email: "eve@example.org", email_verified: false });
  const other = await logIn(devUrl, "unverified");
  assert.notEqual(other.person, person);
  assert.match(other.context, /^subject:unverified@/);
  provider.claimsBySubject.set("successor", { email: "eve@example.org", email_verified: true });
  await assert.rejects(logIn(devUrl, "successor"), /belongs to another subject/);
});

test("an invalid ID token gives no session", async (context) => {
  context.after(() => (provider.replaceIdToken = null));
  const { privateKey: otherKey } = await generateKeyPair("RS256");
  const change = (changes) => (claims) => provider.signToken({ ...claims, ...changes });
  for (const [name, createToken] of Object.entries({
    unchanged: change({}),
    audience: change({ aud: "other" }),
    secondAudience: change({ aud: ["realmlog", "other"] }),
    party: change({ azp: "other" }),
    issuer: change({ iss: "http://127.0.0.1:1" }),
    nonce: change({ nonce: "other" }),
    missingNonce: change({ nonce: undefined }),
    expiry: change({ exp: 1_000_000 }),
    key: (claims) => provider.signToken(claims, {}, otherKey),
    symmetricAlgorithm: (claims) =>
      provider.signToken(claims, { alg: "HS256" }, Buffer.from(CLIENT_SECRET)),
    noAlgorithm: (claims) => new UnsecuredJWT(claims).encode(),
  })) {
    provider.replaceIdToken = (token) => createToken(decodeJwt(token));
    const browser = new UserAgent("frank");
    const statuses = [
      (await browser.openPage(`${devUrl}/sign-in`)).status,
      await getSessionStatus(browser),
    ];
    assert.deepEqual(statuses, name === "unchanged" ? [200, 200] : [403, 401], name);
  }
});

test("the provider's code works once, in the browser that asked for it", async () => {
  const [browser, other] = [new UserAgent("gina"), new UserAgent()];
  const { location } = await browser.openPage(`${devUrl}/sign-in`, "/callback?");
  assert.equal((await other.sendRequest(location)).status, 403);
  other.cookies = new Map(browser.cookies);
  assert.equal((await browser.sendRequest(location)).location, `${devUrl}/console/`);
  assert.match((await other.sendRequest(location)).text, /refused the code/);
  assert.equal(await getSessionStatus(other), 401);
});

test("a session gets one key, only for its own origin, and ends for every copy of its cookie", async () => {
  const [browser, copy] = [new UserAgent("hana"), new UserAgent()];
  await browser.openPage(`${devUrl}/sign-in`);
  const requestKey = async (headers) =>
    (await browser.postJson(`${devUrl}/access/keys`, { public_key: generatePublicKey() }, headers))
      .status;
  assert.deepEqual(
    [await requestKey({ origin: provider.issuer }), await requestKey(), await requestKey()],
    [403, 200, 401],
  );
  copy.cookies = new Map(browser.cookies);
  assert.equal(await getSessionStatus(copy), 200);
  await browser.postJson(`${devUrl}/access/sign-out`, {});
  assert.equal(await getSessionStatus(copy), 401);
  await logIn(devUrl, "hana");
});

test("a sign-in does not undo an administrator's offboarding", async () => {
  const { person, browser } = await logIn(devUrl, "ivan");
  await browser.openPage(`${devUrl}/sign-in`);
  assert.equal(await getSessionStatus(browser), 200);
  await runAs("admin@alpha", "grant", "revoke", "ivan@example.org");
  assert.equal(await getSessionStatus(browser), 401);
  await assert.rejects(logIn(devUrl, "ivan"), /offboarded/, person);
});

test("an enrolled person signs in under their id once their enroller links them", async () => {
  await runAs("admin@alpha", "grant", "issue", "jude@example.org", "--output", "jude.json");
  await assert.rejects(logIn(devUrl, "jude"), /access-server link/);
  const { person } = await runCommand(
    "access-server",
    "link",
    "jude@example.org",
    "--config",
    devDirectory,
    "--enroller",
    administratorCredential,
  );
  assert.equal((await logIn(devUrl, "jude")).person, person);
  assert.equal((await runAs("jude.json", "whoami")).chain.at(-1).grant.person, person);
});

const linkWithRoot = (name) =>
  runCommand("access-server", "link", name, "--config", devDirectory, "--root-key", rootKey);

test("a link keeps the limits of a revoked person and of their enroller", async () => {
  const name = "kira@example.org";
  const enrollerOptions = ["--root-key", rootKey, "--action", "read", "--output", "reader.json"];
  await runAs("admin@alpha", "grant", "issue", "reader", ...enrollerOptions);
  const limits = ["--lifetime", "1d", "--depth", "1"];
  await runAs("reader.json", "grant", "issue", name, ...limits, "--output", "kira.json");
  const { grant } = (await runAs("kira.json", "whoami")).chain.at(-1);
  const user = await provisionUser("kira");
  await setActive(user, false);
  await runAs("admin@alpha", "person", "offboard", grant.person, "--root-key", rootKey);
  await setActive(user, true);
  await linkWithRoot(name);
  const { credential } = await logIn(scimUrl, "kira");
  const linked = (await runAs(credential, "whoami")).chain.at(-2).grant;
  assert.deepEqual(
    [linked.person, linked.expires_at, linked.delegation_depth, linked.scope.actions],
    [grant.person, grant.expires_at, 1, ["read"]],
  );
});

test("a link does not renew an expired person", async () => {
  const name = "lotte@example.org";
  await runAs("admin@alpha", "grant", "issue", name, "--output", "lotte.json");
  await provisionUser("lotte");
  const options = ["--public-key", generatePublicKey(), "--output", "lotte.bundle"];
  await runAs("admin@alpha", "person", "rotate-key", name, "--lifetime", "8s", ...options);
  await sleep(8_000);
  await assert.rejects(linkWithRoot(name), /grant_expired/);
});

test("unauthenticated requests are limited", async () => {
  const { url, stop } = await startInstance("unauthenticated_requests_per_second = 2\n");
  const getStatuses = (path, length) =>
    Promise.all(Array.from({ length }, async () => (await fetch(url + path)).status));
  const path = "/.well-known/oauth-authorization-server";
  await waitUntil(async () => (await getStatuses(path, 10)).includes(429));
  await waitUntil(async () => (await getStatuses(path, 1)).includes(200));
  await waitUntil(async () => (await getStatuses("/ready", 50)).every((status) => status === 200));
  await stop();
});

test("invented codes of one address reach the provider only up to a limit", async () => {
  const { url, stop } = await startInstance(OIDC_SETTINGS.replace("100000", "3"));
  const browser = new UserAgent();
  const { location } = await browser.sendRequest(`${url}/sign-in`);
  const state = new URL(location).searchParams.get("state");
  let exchangeCount = 0;
  await waitUntil(async () => {
    const { text } = await browser.sendRequest(`${url}/callback?code=x&state=${state}`);
    exchangeCount += /refused the code/.test(text);
    return /failed sign-ins/.test(text);
  });
  assert.ok(exchangeCount >= 3 && exchangeCount <= 6, `${exchangeCount} exchanges`);
  await stop();
});

test("a command line's key needs its own sign-in, which yields one", async () => {
  const [browser, copy] = [new UserAgent("iris"), new UserAgent()];
  const { page } = buildAuthorization(devUrl, "realmlog-login");
  const form = { method: "POST", body: new URLSearchParams({ decision: "allow" }) };
  await browser.openPage(`${devUrl}/sign-in`);
  const session = browser.cookies.get("realmlog-session");
  for (const name of ["realmlog-session", "realmlog-login"]) {
    copy.cookies = new Map([[name, session]]);
    assert.equal((await copy.sendRequest(page, form)).status, 401, name);
  }
  await browser.openPage(page);
  copy.cookies = new Map(browser.cookies);
  assert.match((await browser.sendRequest(page, form)).location, /\?code=/);
  assert.match((await copy.sendRequest(page, form)).location, /\?error=/);
  assert.equal(browser.cookies.get("realmlog-session"), session);
});

test("abandoned sign-ins leave few cookies, and two tabs can sign in", async () => {
  const browser = new UserAgent("ines");
  const { page } = buildAuthorization(devUrl, "realmlog-login", { state: "x".repeat(2_000) });
  for (let index = 0; index < 4; index++) await browser.sendRequest(page);
  assert.equal(browser.cookies.size, 1);
  const tabs = [await browser.sendRequest(`${devUrl}/sign-in`)];
  tabs.push(await browser.sendRequest(`${devUrl}/sign-in`));
  for (const { location } of tabs) assert.equal((await browser.openPage(location)).status, 200);
});

test("one person's unfinished uploads do not block another's", async (context) => {
  const [first, second] = [new UserAgent("ilse"), new UserAgent("igor")];
  for (const browser of [first, second]) await browser.openPage(`${devUrl}/sign-in`);
  const cookie = `realmlog-session=${first.cookies.get("realmlog-session")}`;
  const headers = { cookie, origin: devUrl, "content-length": 8 << 20 };
  const startUpload = () => {
    const upload = sendRequest(`${devUrl}/v1/events`, { method: "POST", headers });
    context.after(() => upload.destroy());
    upload.on("error", () => {}).write("[");
    return once(upload, "response");
  };
  const [refusal] = await Promise.any(Array.from({ length: 5 }, startUpload));
  assert.equal(refusal.statusCode, 429);
  assert.equal((await second.postJson(`${devUrl}/v1/events`, "x".repeat(8_000))).status, 400);
});

test("a login to a loopback address does not use the proxy", async () => {
  const proxy = await startHttpServer((_, response) => response.writeHead(502).end());
  const command = ["login", devUrl, "--token-file", writeFile("invalid-token", "text")];
  const environment = { HTTP_PROXY: proxy.url, REALMLOG_HOME: directory };
  await assert.rejects(
    runProgram(process.env.REALMLOG_BINARY, command, environment),
    /no workload rule/,
  );
});

test("the server speaks TLS", {
  skip: !findProgram("openssl", "the access server's TLS"),
}, async () => {
  const [key, certificate] = [writeFile("tls.key", ""), writeFile("tls.pem", "")];
  const options =
    "req -x509 -newkey ed25519 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE";
  await runProgram("openssl", [...options.split(" "), "-keyout", key, "-out", certificate]);
  const { url, stop } = await startInstance(
    `[tls]\nkey = "${key}"\ncertificate = "${certificate}"\n`,
    { scheme: "https" },
  );
  const command = ["login", url, "--token-file", writeFile("invalid-token", "text")];
  await assert.rejects(runCommand(...command), /certificate/);
  await assert.rejects(runCommand(...command, "--ca-certificate", certificate), /no workload rule/);
  const request = getOverTls(`${url}/ready`, { ca: readFileSync(certificate) });
  const [response] = await once(request, "response");
  assert.match(response.resume().headers["strict-transport-security"], /^max-age=/);
  await stop();
});
