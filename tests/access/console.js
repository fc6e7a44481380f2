import assert from "node:assert/strict";
import { request as sendRequest } from "node:http";
import { join } from "node:path";
import { json } from "node:stream/consumers";
import { after, before, describe, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { chromium } from "playwright-core";
import {
  buildAuthorization,
  callTool,
  createMember,
  devUrl,
  directory,
  endpoints,
  findProgram,
  inviteToRealm,
  OIDC_SETTINGS,
  postForm,
  provisionUser,
  registerClient,
  runAs,
  scimUrl,
  setActive,
  sparePort,
  startHttpServer,
  startInstance,
  TIMEOUT_MS,
  waitUntil,
  writeFile,
} from "./support.js";

const executablePath = findProgram("chromium", "the console's writes");
const FLAGS = [
  ..."gpu quic background-networking component-update sync"
    .split(" ")
    .map((name) => `--disable-${name}`),
  "--no-first-run",
  "--no-proxy-server",
  "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
];

describe("console", { skip: !executablePath }, () => {
  let browser;
  const pageErrors = [];
  before(async () => (browser = await chromium.launch({ executablePath, args: FLAGS })));
  after(async () => {
    await browser.close();
    assert.deepEqual(pageErrors, []);
  });

  async function signIn(url, subject, viewport = { width: 1400, height: 900 }) {
    const page = await openPage(await browser.newContext({ viewport }), url);
    await submitSignIn(page, subject);
    return page;
  }

  async function openPage(context, url) {
    const page = await context.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    page.on("pageerror", (error) => pageErrors.push(error.stack));
    page.on("dialog", (dialog) => dialog.accept());
    await page.goto(url);
    return page;
  }

  async function submitSignIn(page, subject) {
    await page.getByText("Sign in with your organization").click();
    await page.fill("[name=subject]", subject);
    await page.getByText("Continue").click();
    await waitForText(page, "#identity", `${subject}@example.org`);
  }

  const waitForText = (page, selector, text) =>
    page.locator(selector, { hasText: text }).first().waitFor();
  const pressButton = (page, name) => page.getByRole("button", { name, exact: true }).click();

  test("a person signs in, posts, connects a hosted agent and is deactivated, without a terminal", async () => {
    const user = await provisionUser("kim");
    const { persons } = await runAs("admin@alpha", "person", "list");
    await inviteToRealm(
      "launch",
      persons.find(({ name }) => name === user.userName).identity.split("@")[0],
    );
    const page = await signIn(scimUrl, "kim");
    const isKeyExtractable = async () =>
      (await import("./session.js")).getSigner().privateKey.extractable;
    assert.equal(await page.evaluate(isKeyExtractable), false);
    await pressButton(page, "Accept");
    await waitForText(page, "#result", "Accepted launch");
    await pressButton(page, "tasks");
    await page.fill("#message", "héllo\nworld");
    await pressButton(page, "Post to launch/tasks");
    await waitForText(page, "#result", "Posted");
    const [post] = (await runAs("bob@beta", "events", "launch/tasks", "--action", "message.post"))
      .events;
    assert.deepEqual([post.content.text, post.author.agent], ["héllo\nworld", null]);

    const { url: hostUrl } = await startHttpServer((_, response) => response.end("connected"));
    const redirect = { redirect_uri: `${hostUrl}/callback` };
    const authorization = buildAuthorization(scimUrl, await registerClient(scimUrl), redirect);
    const consent = await page.context().newPage();
    await consent.goto(authorization.page);
    await waitForText(consent, "h2", "Test <host>");
    await consent.getByLabel("launch/tasks").check();
    await pressButton(consent, "Allow");
    await consent.waitForURL(`${hostUrl}/**`);
    const code = new URL(consent.url()).searchParams.get("code");
    const { access_token: token } = await postForm(`${scimUrl}/token`, {
      ...authorization.fields,
      ...redirect,
      code,
    });
    await callTool(scimUrl, token, "post", { circle: "launch/tasks", text: "from the agent" });
    await consent.close();
    await waitForText(page, "#timeline li", "from the agent");

    assert.equal((await setActive(user, false)).status, 200);
    assert.equal((await callTool(scimUrl, token, "list")).status, 401);
    await waitForText(page, "#error", "Your session has ended");
    await page.close();
  });

  test("a record edit needs the version that was read, and an agent outlives the session", async () => {
    const member = await createMember(devUrl, "lena");
    const page = await signIn(devUrl, "lena");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    await page.fill("#record-key", "order");
    await page.fill("#record-value", "first");
    await pressButton(page, "Create in lena/tasks");
    await page.locator("#timeline button", { hasText: "first" }).click();
    await waitForText(page, "#chain", "By lena@example.org@alpha");
    await pressButton(page, "Edit");
    await runAs("bob@beta", "record", "put", "lena/tasks", "order", "second");
    await page.fill("#record-value", "third");
    await pressButton(page, "Save in lena/tasks");
    await waitForText(page, "#result", "someone has changed this record");
    await waitForText(page, "#content", "second");
    await pressButton(page, "Edit");
    await page.fill("#record-value", "third");
    await pressButton(page, "Save in lena/tasks");
    await waitForText(page, "#content", "third");

    const issueAgent = async (name) => {
      await pressButton(page, "New agent");
      await page.fill("#agent-form [name=name]", name);
      const [download] = await Promise.all([
        page.waitForEvent("download"),
        pressButton(page, "Issue and download"),
      ]);
      await download.saveAs(join(directory, `${name}.json`));
      await runAs(`${name}.json`, "post", "lena/tasks", name);
    };
    await issueAgent("kept");
    await issueAgent("revoked");
    await assert.rejects(
      runAs("kept.json", "post", `${member.realm}/other`, "text"),
      /out_of_scope|not_found/,
    );
    await page
      .locator("#grants tr", { hasText: "revoked" })
      .getByText("Revoke", { exact: true })
      .click();
    await waitForText(page, "#result", "Revoked revoked");
    await assert.rejects(runAs("revoked.json", "whoami"), /grant_revoked/);
    const ownToken = await page.evaluate(async () => (await import("./session.js")).getReadToken());
    await pressButton(page, "Sign out");
    await page.getByText("Sign in with your organization").waitFor();
    const response = await member.browser.sendRequest(`${devUrl}/v1/chain`, {
      headers: { authorization: `Bearer ${ownToken}` },
    });
    assert.match(response.text, /grant_revoked/);
    await runAs("kept.json", "post", "lena/tasks", "after the sign-out");
    await page.close();
  });

  test("a sign-out leaves no tab's key live, and a tab never uses another session's cookie", async () => {
    const context = await browser.newContext();
    const [first, second] = [await openPage(context, devUrl), await openPage(context, devUrl)];
    await second.getByText("Sign in with your organization").waitFor();
    const forgetProviderSession = () => context.clearCookies({ name: /^_session/ });
    const getOwnKey = (page) =>
      page.evaluate(async () => (await import("./session.js")).getSigner().grant.subject_key);
    const isKeyLive = async (key) =>
      JSON.stringify(await runAs("admin@alpha", "grant", "list")).includes(key);
    await submitSignIn(first, "rhea");
    const keys = [await getOwnKey(first)];
    assert.equal(await isKeyLive(keys[0]), true);
    // A tab in the background does not refresh.
    const setHidden = (value) =>
      Object.defineProperty(document, "hidden", { value, configurable: true });
    await first.evaluate(setHidden, true);
    await forgetProviderSession();
    await submitSignIn(second, "rhea");
    keys.push(await getOwnKey(second));
    await pressButton(second, "Sign out");
    await second.getByText("Sign in with your organization").waitFor();
    assert.deepEqual(await Promise.all(keys.map(isKeyLive)), [false, false]);

    await forgetProviderSession();
    await submitSignIn(second, "saul");
    const signOut = async () =>
      (await import("./session.js")).endSession().catch((error) => error.code);
    assert.equal(await first.evaluate(signOut), "invalid_token");
    assert.equal(await isKeyLive(await getOwnKey(second)), true);
    await first.evaluate(setHidden, false);
    await waitForText(first, "#error", "Your session has ended");
    await context.close();
  });

  test("the write box names every action that it grants", async () => {
    const member = await createMember(devUrl, "wim");
    const page = await signIn(devUrl, "wim");
    await pressButton(page, "tasks");
    await pressButton(page, "New agent");
    const readLabel = (page) => page.locator("label:has([name=can_write])").textContent();
    const labels = [await readLabel(page)];
    await page.fill("#agent-form [name=name]", "writer");
    const [download] = await Promise.all([
      page.waitForEvent("download"),
      pressButton(page, "Issue and download"),
    ]);
    await download.saveAs(join(directory, "writer.json"));
    await page.goto(buildAuthorization(devUrl, await registerClient(devUrl)).page);
    labels.push(await readLabel(page));
    const { grant } = (await runAs("writer.json", "whoami")).chain.at(-1);
    assert.equal(grant.person, member.person);
    const actions = JSON.stringify(grant.scope.actions).match(/\w+\.\w+/g);
    assert.ok(actions.includes("message.redact"));
    for (const action of actions) {
      const [noun, verb] = action.replace("put", "write").split(".");
      for (const label of labels) assert.match(label, new RegExp(`${verb}.*${noun}`), action);
    }
    await page.close();
  });

  /** Holds the page's submissions: `forward` passes one to the node and loses its answer, and `drop` loses the request. */
  async function interruptSubmissions(page, fault) {
    await page.route("**/v1/events", async (route) => {
      if (fault === "forward") await route.fetch();
      await route.abort();
    });
    return () => page.unrouteAll({ behavior: "ignoreErrors" });
  }

  async function listPosts(circle) {
    const { events } = await runAs("bob@beta", "events", circle, "--action", "message.post");
    return events.map(({ content }) => content.text);
  }

  test("a write without an answer is settled by itself, and a later equal one is new", async () => {
    await createMember(devUrl, "pia");
    const page = await signIn(devUrl, "pia");
    await pressButton(page, "tasks");
    const endFault = await interruptSubmissions(page, "forward");
    await page.fill("#message", "Pay 1000 EUR");
    await pressButton(page, "Post to pia/tasks");
    await waitForText(page, ".pending-write", "has no answer yet");
    await page.fill("#message", "Pay 100 EUR");
    await pressButton(page, "Post to pia/tasks");
    await waitForText(page, "#result", 'Not sent: "Pay 1000 EUR" is still being sent');
    await endFault();
    await waitForText(
      page,
      "#result",
      'Posted "Pay 1000 EUR". What the form holds now is not sent',
    );
    assert.equal(await page.inputValue("#message"), "Pay 100 EUR");

    await page.fill("#message", "Pay 1000 EUR");
    await pressButton(page, "Post to pia/tasks");
    await waitForText(page, "#result", /^Posted\.$/);
    assert.deepEqual(await listPosts("pia/tasks"), ["Pay 1000 EUR", "Pay 1000 EUR"]);
    await page.close();
  });

  test("a reload neither doubles nor loses a write without an answer", async () => {
    await createMember(devUrl, "quinn");
    const page = await signIn(devUrl, "quinn");
    await pressButton(page, "tasks");
    for (const fault of ["forward", "drop"]) {
      const endFault = await interruptSubmissions(page, fault);
      await page.fill("#message", fault);
      await pressButton(page, "Post to quinn/tasks");
      await waitForText(page, ".pending-write:visible", "has no answer yet");
      await page.reload();
      await waitForText(page, ".pending-write:visible", `"${fault}" has no answer yet`);
      assert.equal(await page.inputValue("#message"), fault);
      await endFault();
      await waitForText(page, "#result", /^Posted\.$/);
      assert.equal(await page.inputValue("#message"), "");
    }
    assert.deepEqual(await listPosts("quinn/tasks"), ["forward", "drop"]);
    await page.close();
  });

  test("a submission for another circle is not reported as the pending one", async () => {
    await createMember(devUrl, "tove");
    const page = await signIn(devUrl, "tove");
    await pressButton(page, "tasks");
    const endFault = await interruptSubmissions(page, "drop");
    await page.fill("#message", "Stop all payments");
    await pressButton(page, "Post to tove/tasks");
    await waitForText(page, ".pending-write", "has no answer yet");
    await pressButton(page, "other");
    await pressButton(page, "Post to tove/other");
    await waitForText(page, "#result", /Still sending|Not sent/);
    await endFault();
    await waitForText(page, "#result", "Posted");
    const shown = [await page.textContent("#result"), await page.inputValue("#message")];
    assert.deepEqual(await listPosts("tove/tasks"), ["Stop all payments"]);
    // Either the second post is stored, or the page does not look as if it were.
    if ((await listPosts("tove/other")).length === 0) assert.notDeepEqual(shown, ["Posted.", ""]);
    await page.close();
  });

  test("a record can be saved again after text was typed during its save", async () => {
    await createMember(devUrl, "ulla");
    await runAs("bob@beta", "record", "put", "ulla/tasks", "note", "first");
    const page = await signIn(devUrl, "ulla");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    await page.locator("#timeline button", { hasText: "first" }).click();
    await pressButton(page, "Edit");
    const endFault = await interruptSubmissions(page, "drop");
    await page.fill("#record-value", "second");
    await pressButton(page, "Save in ulla/tasks");
    await waitForText(page, ".pending-write", "has no answer yet");
    await page.fill("#record-value", "third");
    await endFault();
    await waitForText(page, "#result", "What the form holds now is not sent");
    await pressButton(page, "Save in ulla/tasks");
    await waitForText(page, "#result", /^Saved\.$|Not saved/);
    assert.equal(await page.textContent("#result"), "Saved.");
    await page.close();
  });

  test("a write is not reported as refused while its first copy can commit", async () => {
    await createMember(devUrl, "wanda");
    await runAs("bob@beta", "record", "put", "wanda/tasks", "note", "other");
    const page = await signIn(devUrl, "wanda");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    const requests = [];
    await page.route("**/v1/events", (route) =>
      requests.push(route.request()) === 1 ? route.abort() : route.continue(),
    );
    await page.fill("#record-key", "note");
    await page.fill("#record-value", "mine");
    await pressButton(page, "Create in wanda/tasks");
    await waitForText(page, "#result", "Not saved: this record exists");
    await runAs("bob@beta", "record", "delete", "wanda/tasks", "note");
    for (const request of requests) {
      const headers = { ...request.headers(), origin: devUrl };
      const delayedCopy = await page.request.fetch(request, { headers });
      assert.equal((await delayedCopy.json()).status, "expired");
    }
    await pressButton(page, "Create in wanda/tasks");
    await waitForText(page, "#result", /^Saved\.$/);
    await page.close();
  });

  test("the access server hides no lost copy of a write from the page", async (context) => {
    let [lostEvent, eventCount] = [null, 0];
    async function loseFirstEvent(request, response) {
      if (request.url.startsWith("/v1/events") && ++eventCount === 1) {
        lostEvent = await json(request);
        return response.destroy();
      }
      const { connection, upgrade, ...headers } = request.headers;
      const options = { method: request.method, headers };
      const upstream = sendRequest(new URL(request.url, endpoints[0]), options, (reply) =>
        reply.pipe(response.writeHead(reply.statusCode, reply.headers)),
      );
      request.pipe(upstream.on("error", () => response.destroy()));
    }
    const proxies = [await startHttpServer(loseFirstEvent), await startHttpServer(loseFirstEvent)];
    const nodeUrls = proxies.map(({ url }) => url);
    await createMember(devUrl, "yara");
    await runAs("bob@beta", "record", "put", "yara/tasks", "note", "other");
    const instance = await startInstance(OIDC_SETTINGS, { port: sparePort, nodeUrls });
    context.after(instance.stop);
    const page = await signIn(instance.url, "yara");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    await page.fill("#record-key", "note");
    await page.fill("#record-value", "mine");
    let pageEventCount = 0;
    page.on("request", (request) => (pageEventCount += request.url().endsWith("/v1/events")));
    await pressButton(page, "Create in yara/tasks");
    await waitForText(page, "#result", "Not saved: this record exists");
    assert.ok(pageEventCount >= eventCount, `${eventCount} copies of ${pageEventCount} requests`);
    await runAs("bob@beta", "record", "delete", "yara/tasks", "note");
    const sendDelayedCopy = () =>
      page.request.post(`${endpoints[0]}/v1/events`, { data: lostEvent });
    await waitUntil(async () => (await (await sendDelayedCopy()).json()).status === "expired");
    await page.close();
  });

  test("a sign-in outlasts a key request that takes longer than a read may", async () => {
    await createMember(devUrl, "zora");
    const page = await openPage(await browser.newContext(), devUrl);
    await page.route("**/access/keys", (route) => sleep(8500).then(() => route.continue()));
    await submitSignIn(page, "zora");
    await page.close();
  });

  test("a large post gets more time than a read", async () => {
    await createMember(devUrl, "ludmila");
    const page = await signIn(devUrl, "ludmila");
    await pressButton(page, "tasks");
    await page.route("**/v1/events", (route) => sleep(8500).then(() => route.continue()));
    await page.locator("#message").evaluate((field) => (field.value = "word ".repeat(50_000)));
    await pressButton(page, "Post to ludmila/tasks");
    await waitForText(page, "#result", /^Posted\.$/);
    await page.close();
  });

  test("a conflict with the version that was read settles a write without an answer", async () => {
    await createMember(devUrl, "xenia");
    await runAs("bob@beta", "record", "put", "xenia/tasks", "note", "first");
    const page = await signIn(devUrl, "xenia");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    await page.locator("#timeline button", { hasText: "first" }).click();
    await pressButton(page, "Edit");
    const endFault = await interruptSubmissions(page, "drop");
    await page.fill("#record-value", "mine");
    await pressButton(page, "Save in xenia/tasks");
    await waitForText(page, ".pending-write", "has no answer yet");
    await runAs("bob@beta", "record", "put", "xenia/tasks", "note", "second");
    await endFault();
    await waitForText(page, "#result", "Not saved");
    await page.close();
  });

  test("a write without an answer does not block the form after a new sign-in", async () => {
    await createMember(devUrl, "vita");
    const page = await signIn(devUrl, "vita");
    for (const fault of ["forward", "drop"]) {
      await pressButton(page, "tasks");
      const endFault = await interruptSubmissions(page, fault);
      await page.fill("#message", fault);
      await pressButton(page, "Post to vita/tasks");
      await waitForText(page, ".pending-write:visible", "has no answer yet");
      await page.context().clearCookies();
      await waitForText(page, "#error", "Your session has ended");
      await endFault();
      await submitSignIn(page, "vita");
      // The refusal of an ended key does not cover a copy that was admitted earlier.
      await waitForText(page, "#result", fault === "forward" ? "Posted" : "may still be saved");
    }
    await pressButton(page, "tasks");
    await pressButton(page, "Post to vita/tasks");
    await waitForText(page, "#result", "Posted");
    assert.deepEqual(await listPosts("vita/tasks"), ["forward", "drop"]);
    await page.close();
  });

  test("typed text outlasts another realm, a deletion, a refused Edit and a new sign-in", async () => {
    const member = await createMember(devUrl, "rosa");
    await inviteToRealm("second-realm", member.person);
    await runAs("bob@beta", "record", "put", "rosa/tasks", "note", "first");
    await runAs("bob@beta", "record", "put", "rosa/tasks", "other", "second");
    const page = await signIn(devUrl, "rosa");
    const selectTasks = async (realm) => {
      await page.locator("#realms button", { hasText: realm }).first().click();
      await pressButton(page, "tasks");
    };
    await selectTasks("rosa");
    await page.check("#show-records");
    await page.locator("#timeline button", { hasText: "first" }).click();
    await pressButton(page, "Edit");
    await page.fill("#record-value", "typed");

    page.removeAllListeners("dialog");
    page.once("dialog", (dialog) => dialog.dismiss());
    await page.locator("#timeline button", { hasText: "second" }).click();
    await Promise.all([page.waitForEvent("dialog"), pressButton(page, "Edit")]);
    await selectTasks("second-realm");
    await page.context().clearCookies();
    await waitForText(page, "#error", "Your session has ended");
    await submitSignIn(page, "rosa");
    await selectTasks("rosa");
    await page.check("#show-records");
    assert.equal(await page.inputValue("#record-value"), "typed");

    await runAs("bob@beta", "record", "delete", "rosa/tasks", "note");
    await pressButton(page, "Save in rosa/tasks");
    await waitForText(page, "#result", "If it was deleted, choose Create");
    await pressButton(page, "Create in rosa/tasks");
    await waitForText(page, "#result", "Saved.");
    const { value } = await runAs("bob@beta", "record", "get", "rosa/tasks", "note");
    assert.equal(value.text, "typed");
    await page.close();
  });

  test("a page keeps its selection, position and focus, and says what it no longer shows", async () => {
    const member = await createMember(devUrl, "mona");
    const postLines = (prefix, count) => {
      const lines = Array.from({ length: count }, (_, index) => `${prefix} ${index}\n`).join("");
      return runAs(
        "bob@beta",
        "post",
        "mona/tasks",
        "--lines",
        "--file",
        writeFile("lines", lines),
      );
    };
    await postLines("old", 250);
    const page = await signIn(devUrl, "mona", { width: 390, height: 700 });
    await waitForText(page, "#circles", "other");
    await runAs("bob@beta", "member", "remove", "mona/other", `${member.person}@alpha`);
    await waitForText(page, "#lost-circles", "no longer a member of the circle mona/other");
    await page.reload();
    await waitForText(page, "#lost-circles", "no longer a member of the circle mona/other");
    await pressButton(page, "tasks");
    await page.check("#show-records");
    await page.reload();
    await waitForText(page, "#timeline", "No matching records in the circle mona/tasks");
    await page.check("#show-events");

    const row = page.locator("#timeline button", { hasText: "old 220" });
    await row.evaluate((element) => element.scrollIntoView());
    const measureOffset = async () =>
      (await row.boundingBox()).y - (await page.locator("#timeline").boundingBox()).y;
    const offset = await measureOffset();
    await postLines("new", 5);
    await waitForText(page, "#timeline", "new 4");
    await waitUntil(async () => Math.abs((await measureOffset()) - offset) < 2);
    await page.getByTitle("Older").press("Enter");
    await waitForText(page, "#timeline", "old 100");
    await waitUntil(() => page.evaluate(() => document.activeElement.title === "Older"));

    await page.locator("#timeline button", { hasText: "old 100" }).click();
    await waitForText(page, "#chain", "Ids for the command line");
    await waitUntil(async () => (await page.locator("#content").boundingBox()).y < 700);
    const [circle, eventId, person] = await page.locator("#chain .id").allTextContents();
    assert.equal(
      (await runAs(member.credential, "events", circle, "--id", eventId)).event.content.text,
      "old 100",
    );
    assert.equal(
      (await runAs(member.credential, "events", circle, "--author", person, "--limit", "1")).events
        .length,
      1,
    );

    await runAs("bob@beta", "member", "set-role", "mona/tasks", `${member.person}@alpha`, "reader");
    await page.fill("#message", "refused");
    await pressButton(page, "Post to mona/tasks");
    await waitForText(page, "#result", "Not saved");
    await waitForText(page, "#denials", /message.post in mona.*writer/);

    await runAs("bob@beta", "realm", "close", "mona");
    await waitForText(page, "#stream-state", "this realm is closed");
    await runAs("bob@beta", "message", "redact", "mona/tasks", eventId);
    await waitUntil(
      async () =>
        !(await runAs(member.credential, "events", circle, "--id", eventId)).event.content,
    );
    // The page's own refreshes measure the delay, because they slow down with the machine.
    for (let count = 0; count < 2; count++) await page.waitForRequest(/\/head\?/);
    assert.doesNotMatch(await page.locator("#timeline").textContent(), /old 100/);
    await page.close();
  });
});
