// Starts a federation, the identity provider and access servers, and drives them as a user would.

import assert from "node:assert/strict";
import { execFile, execFileSync, spawn } from "node:child_process";
import { createHash, generateKeyPairSync, randomBytes, randomInt } from "node:crypto";
import { once } from "node:events";
import { copyFileSync, existsSync, mkdtempSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout as sleep } from "node:timers/promises";
import { attachProvider, CLIENT_ID, CLIENT_SECRET } from "./provider.js";

export const TIMEOUT_MS = 60_000;
export const SCIM_TOKEN = randomBytes(24).toString("hex");
export const directory = mkdtempSync(join(tmpdir(), "realmlog-access-"));
const binary = process.env.REALMLOG_BINARY;
const environment = { PATH: process.env.PATH, REALMLOG_HOME: join(directory, "home") };
const [children, servers] = [new Set(), []];

export function stopAll() {
  for (const child of children) child.kill("SIGKILL");
  for (const server of servers) server.close().closeAllConnections();
  if (existsSync(join(directory, "home/dev/dev.json")))
    execFileSync(binary, ["dev", "down"], { env: environment });
  rmSync(directory, { recursive: true, force: true });
}
process.on("exit", stopAll);
for (const signal of ["SIGINT", "SIGTERM"]) process.on(signal, () => process.exit(1));

/** Returns the path of `program`. Says what is skipped without it. */
export function findProgram(program, subject) {
  const path = process.env.PATH.split(":")
    .map((entry) => join(entry, program))
    .find(existsSync);
  if (!path) console.log(`skipped ${subject}: ${program} is not installed`);
  return path;
}

export function writeFile(name, content) {
  writeFileSync(join(directory, name), content, { mode: 0o600 });
  return join(directory, name);
}

/** Rejects with an error that has the exit `code` and both outputs. */
export function runProgram(program, parameters, env = environment) {
  return new Promise((resolve, reject) => {
    execFile(program, parameters, { env, cwd: directory, maxBuffer: 1 << 28 }, (error, stdout) => {
      if (error) error.message += stdout;
      error ? reject(error) : resolve(stdout);
    });
  });
}

/** Runs a command as `actor`, a context or a credential file of alpha, and returns its last line. */
export async function runAs(actor, ...parameters) {
  const selection = actor.endsWith(".json")
    ? ["-c", "alice@alpha", "--credential", actor]
    : ["-c", actor];
  return runCommand(...parameters, ...selection);
}

export async function runCommand(...parameters) {
  return JSON.parse(
    (await runProgram(binary, ["--json", ...parameters])).trim().split("\n").at(-1),
  );
}

/** The child's `output` collects both of its streams. */
export function startProcess(parameters, program = binary) {
  const child = spawn(program, parameters, { env: environment, cwd: directory });
  Object.assign(child, { output: "", exit: once(child, "close") });
  for (const stream of [child.stdout, child.stderr])
    stream.on("data", (data) => (child.output += data));
  children.add(child);
  return child;
}

/** Returns the first result of `attempt` that is truthy. */
export async function waitUntil(attempt) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(50)) {
    try {
      const result = await attempt();
      assert.ok(result, `${attempt} is still ${result}`);
      return result;
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

export async function startHttpServer(listener) {
  const server = createServer(listener).listen(0, "127.0.0.1");
  servers.push(server);
  await once(server, "listening");
  return { server, url: `http://127.0.0.1:${server.address().port}` };
}

const triedPorts = new Set();

/** The port is above the ephemeral range and those of test nodes, so that no other program takes it. */
export async function findFreePort() {
  for (;;) {
    const port = randomInt(61_000, 65_000);
    if (triedPorts.has(port)) continue;
    triedPorts.add(port);
    const server = createServer().listen(port, "127.0.0.1");
    if (await once(server, "listening").catch(() => null))
      return once(server.close(), "close").then(() => port);
  }
}

/** Keeps cookies like a browser, and signs in as `subject` when the provider asks. */
export class UserAgent {
  cookies = new Map();

  constructor(subject) {
    this.subject = subject;
  }

  async sendRequest(url, { headers, ...options } = {}) {
    const cookie = [...this.cookies].map((entry) => entry.join("=")).join("; ");
    const origin = options.method === "POST" ? { origin: new URL(url).origin } : {};
    const response = await fetch(url, {
      ...options,
      redirect: "manual",
      headers: { cookie, ...origin, ...headers },
    });
    for (const line of response.headers.getSetCookie()) {
      const [, name, value] = line.match(/^([^=]*)=([^;]*)/);
      value ? this.cookies.set(name, value) : this.cookies.delete(name);
    }
    return {
      url,
      status: response.status,
      location: response.headers.get("location"),
      text: await response.text(),
    };
  }

  /** Follows redirects, except to a URL that contains `stopText`. */
  async openPage(url, stopText) {
    let page = await this.sendRequest(url);
    while (page.location && !(stopText && page.location.includes(stopText))) {
      const next = new URL(page.location, page.url).href;
      const form = { method: "POST", body: new URLSearchParams({ subject: this.subject }) };
      page = await this.sendRequest(next, next.includes("/interaction/") ? form : {});
    }
    return page;
  }

  postJson(url, value, headers) {
    return this.sendRequest(url, {
      method: "POST",
      body: JSON.stringify(value),
      headers: { "content-type": "application/json", ...headers },
    });
  }

  /** Allows the request at `url`, and returns the URL to which the browser is sent. */
  async giveConsent(url, fields = {}) {
    const page = await this.openPage(url);
    assert.equal(page.status, 200, page.text);
    const body = new URLSearchParams({ decision: "allow", lifetime_days: "1", ...fields });
    const { location, text } = await this.sendRequest(page.url, { method: "POST", body });
    assert.ok(location, text);
    return new URL(location);
  }
}

export function generatePublicKey() {
  return generateKeyPairSync("ed25519")
    .publicKey.export({ format: "der", type: "spki" })
    .subarray(-32)
    .toString("hex");
}

export async function postForm(url, fields) {
  const response = await fetch(url, { method: "POST", body: new URLSearchParams(fields) });
  return { status: response.status, ...JSON.parse((await response.text()) || "{}") };
}

/** Runs `realmlog login`, and returns its result and the browser that has signed in. */
export async function logIn(url, subject) {
  const output = join(directory, `${randomBytes(8).toString("hex")}.json`);
  const child = startProcess(["--json", "login", url, "--no-browser", "--output", output]);
  const [firstLine] = await waitUntil(() => child.output.match(/^.*\n/));
  const browser = new UserAgent(subject);
  try {
    await fetch(await browser.giveConsent(JSON.parse(firstLine).url)).catch(() => {});
    assert.deepEqual(await child.exit, [0, null], child.output);
  } finally {
    child.kill();
  }
  return { ...JSON.parse(child.output.slice(firstLine.length)), browser };
}

export async function callScim(method, path, value, url = scimUrl) {
  const headers = {
    authorization: `Bearer ${SCIM_TOKEN}`,
    "content-type": "application/scim+json",
  };
  const response = await fetch(`${url}/scim/v2${path}`, {
    method,
    headers,
    body: value && JSON.stringify(value),
  });
  return { ...JSON.parse((await response.text()) || "{}"), status: response.status };
}

export async function provisionUser(subject) {
  const user = await callScim("POST", "/Users", {
    userName: `${subject}@example.org`,
    externalId: subject,
    active: true,
  });
  assert.equal(user.status, 201, user.detail);
  return user;
}

export function setActive(user, active, url) {
  return callScim(
    "PATCH",
    `/Users/${user.id}`,
    { Operations: [{ op: "replace", value: { active } }] },
    url,
  );
}

/** Creates a realm of beta with the circles `tasks` and `other`, and invites `person` of alpha to both. */
export async function inviteToRealm(name, person) {
  const { realm } = await runAs("bob@beta", "realm", "create", name);
  const { circle } = await runAs("bob@beta", "circle", "create", `${name}/tasks`);
  await runAs("bob@beta", "circle", "create", `${name}/other`);
  await runAs("bob@beta", "invite", `${person}@alpha`, name, `${name}/tasks`, `${name}/other`);
  return { realm, circle: `${realm}/${circle}` };
}

/** Signs `subject` in and makes them a member of a new realm of that name. */
export async function createMember(url, subject) {
  const login = await logIn(url, subject);
  await login.browser.openPage(`${url}/sign-in`);
  const ids = await inviteToRealm(subject, login.person);
  await waitUntil(
    async () =>
      (await login.browser.postJson(`${url}/access/acceptances`, { realm: ids.realm })).status ===
      200,
  );
  await waitUntil(() => runAs(login.credential, "events", `${subject}/other`));
  return { ...login, ...ids };
}

export const REDIRECT_URI = "http://127.0.0.1/callback";

export async function registerClient(url) {
  const registration = { client_name: "Test <host>", redirect_uris: [REDIRECT_URI] };
  return JSON.parse((await new UserAgent().postJson(`${url}/register`, registration)).text)
    .client_id;
}

/** Returns the URL of an authorization request, and the fields that redeem its code. */
export function buildAuthorization(url, clientId, overrides = {}) {
  const verifier = randomBytes(32).toString("base64url");
  const common = { client_id: clientId, redirect_uri: REDIRECT_URI, resource: `${url}/mcp` };
  const challenge = {
    code_challenge: createHash("sha256").update(verifier).digest("base64url"),
    code_challenge_method: "S256",
  };
  const query = new URLSearchParams({
    ...common,
    ...challenge,
    response_type: "code",
    ...overrides,
  });
  return {
    page: `${url}/authorize?${query}`,
    fields: { ...common, grant_type: "authorization_code", code_verifier: verifier },
  };
}

/** Connects a hosted agent of `member` to their circle `tasks`, and returns its tokens. */
export async function connectAgent(url, member, clientId) {
  clientId ??= await registerClient(url);
  const { page, fields } = buildAuthorization(url, clientId);
  const callback = await member.browser.giveConsent(page, {
    circle: member.circle,
    can_write: "on",
  });
  const tokens = await postForm(`${url}/token`, {
    ...fields,
    code: callback.searchParams.get("code"),
  });
  assert.equal(tokens.status, 200, tokens.error_description);
  return { ...tokens, clientId };
}

export async function callTool(url, token, name, parameters = {}, headers = {}) {
  const response = await fetch(`${url}/mcp`, {
    method: "POST",
    headers: {
      authorization: `Bearer ${token}`,
      "content-type": "application/json",
      accept: "application/json, text/event-stream",
      ...headers,
    },
    body: JSON.stringify({
      jsonrpc: "2.0",
      id: 1,
      method: "tools/call",
      params: { name, arguments: parameters },
    }),
  });
  return { status: response.status, ...(await response.json()).result?.structuredContent };
}

/** Starts another instance with the keys of the first. `settings` continues its configuration. */
export async function startInstance(
  settings,
  { port, scheme = "http", nodeUrls = endpoints } = {},
) {
  port ??= await findFreePort();
  const [url, configDirectory] = [
    `${scheme}://127.0.0.1:${port}`,
    mkdtempSync(join(directory, "instance-")),
  ];
  const head = `public_url = "${url}"\nlisten = "127.0.0.1:${port}"\nendpoints = ${JSON.stringify(nodeUrls)}\n`;
  writeFileSync(join(configDirectory, "access-server.toml"), head + settings);
  copyFileSync(join(devDirectory, "keys.json"), join(configDirectory, "keys.json"));
  const child = startProcess(["access-server", "--config", configDirectory]);
  await waitUntil(() => child.exitCode !== null || child.output.includes("serving"));
  assert.equal(child.exitCode, null, child.output);
  const stop = () => child.kill("SIGKILL") && child.exit;
  return { url, child, configDirectory, stop };
}

const [devPort, scimPort] = [await findFreePort(), await findFreePort()];
export const sparePort = await findFreePort();
const redirectUris = [devPort, scimPort, sparePort].map(
  (port) => `http://127.0.0.1:${port}/callback`,
);
export const provider = await attachProvider(await startHttpServer(), redirectUris);
/** Serves client metadata documents. Only the instance with SCIM may fetch them. */
export const documentServer = await startHttpServer();
export const RATE_SETTING = "unauthenticated_requests_per_second = 100000\n";
export const OIDC_SETTINGS = `${RATE_SETTING}[oidc]\nissuer = "${provider.issuer}"\nclient_id = "${CLIENT_ID}"
client_secret_file = "${writeFile("client-secret", CLIENT_SECRET)}"\n[mcp]\n`;
export const SCIM_SETTINGS = `${OIDC_SETTINGS}private_client_origins = ["${documentServer.url}"]
[scim]\ntoken_file = "${writeFile("scim-token", SCIM_TOKEN)}"\n`;

const accessOptions = [
  "--access-server",
  writeFile("settings.toml", OIDC_SETTINGS),
  "--access-port",
  `${devPort}`,
];
const [alpha] = (await runCommand("dev", "up", "--organizations", "2", ...accessOptions))
  .organizations;
export const endpoints = alpha.nodes.map((node) => node.client_url);
export const rootKey = join(alpha.key_directory, "root.key");
export const administratorCredential = join(alpha.key_directory, "admin.json");
export const devDirectory = join(alpha.key_directory, "access-server");
/** Of the instance of `dev up`, which creates an account at a first sign-in. */
export const devUrl = `http://127.0.0.1:${devPort}`;
/** Of an instance that admits only provisioned people. */
export const scimUrl = (await startInstance(SCIM_SETTINGS, { port: scimPort })).url;
