import assert from "node:assert/strict";
import { test } from "node:test";
import { exportJWK, generateKeyPair, UnsecuredJWT } from "jose";
import {
  devUrl,
  generatePublicKey,
  inviteToRealm,
  postForm,
  provider,
  RATE_SETTING,
  runAs,
  runCommand,
  startHttpServer,
  startInstance,
  waitUntil,
  writeFile,
} from "./support.js";

test("a workload gets a short agent grant only under a rule", async () => {
  const podKeys = await generateKeyPair("ES256");
  const jwksFile = writeFile(
    "jwks",
    JSON.stringify({ keys: [{ ...(await exportJWK(podKeys.publicKey)), kid: "first" }] }),
  );
  const describeRules = (realm) => {
    const common = `[[workload]]\nname = "ci"\naudience = "realmlog-ci"\ncircles = ["${realm}/tasks"]\nactions = ["message.post"]\n`;
    return `${RATE_SETTING}${common}issuer = "${provider.issuer}"\nsubject = "repo:alpha/app:*"\nclaims = { ref = "refs/heads/main" }
${common}issuer = "https://cluster.invalid"\nsubject = "pod"\njwks_file = "${jwksFile}"\nclaims = { "/kubernetes.io/namespace" = "builds" }\n`;
  };
  const first = await startInstance(describeRules("0".repeat(64)));
  const [, person] = first.child.output.match(/workload "ci" is person (\w+)/);
  await first.stop();
  const { realm } = await inviteToRealm("builds", person);
  const { url, stop } = await startInstance(describeRules(realm));

  const now = Math.floor(Date.now() / 1000);
  const claims = {
    iss: provider.issuer,
    aud: "realmlog-ci",
    sub: "repo:alpha/app:push",
    ref: "refs/heads/main",
    iat: now,
    exp: now + 600,
  };
  const token = await provider.signToken(claims);
  const login = await waitUntil(() =>
    runCommand("login", url, "--token-file", writeFile("jwt", token)),
  );
  assert.ok(login.expires_at <= Date.now() + 15 * 60_000);
  await runAs(login.context, "post", "builds/tasks", "built");
  await assert.rejects(
    runAs(login.context, "post", "builds/other", "text"),
    /out_of_scope|not_found/,
  );
  await assert.rejects(
    runAs(login.context, "record", "put", "builds/tasks", "key", "value"),
    /out_of_scope/,
  );
  await assert.rejects(
    runAs(login.context, "grant", "issue", "child", "--output", "child.json"),
    /depth/,
  );

  const exchangeToken = async (subject_token, server = url) => {
    const types = {
      grant_type: "urn:ietf:params:oauth:grant-type:token-exchange",
      subject_token_type: "urn:ietf:params:oauth:token-type:jwt",
    };
    return (
      await postForm(`${server}/token`, {
        ...types,
        subject_token: await subject_token,
        public_key: generatePublicKey(),
      })
    ).status;
  };
  const podClaims = {
    ...claims,
    iss: "https://cluster.invalid",
    sub: "pod",
    aud: ["other", "realmlog-ci"],
    "kubernetes.io": { namespace: "builds" },
  };
  assert.equal(
    await exchangeToken(provider.signToken(podClaims, { alg: "ES256" }, podKeys.privateKey)),
    200,
  );
  assert.equal(await exchangeToken(token, devUrl), 400);
  const changes = [
    { aud: "realmlog" },
    { aud: undefined },
    { sub: "repo:alpha/app-fork:push" },
    { ref: "refs/heads/main-2" },
    { ref: undefined },
    { exp: now - 1 },
    { exp: undefined },
    { nbf: now + 3600 },
    { iss: `${provider.issuer}/other` },
  ];
  const invalidTokens = [
    ...changes.map((change) => provider.signToken({ ...claims, ...change })),
    provider.signToken(podClaims),
    provider.signToken(claims, { alg: "ES256" }, podKeys.privateKey),
    provider.signToken(claims, { alg: "HS256" }, Buffer.alloc(32)),
    new UnsecuredJWT(claims).encode(),
  ];
  for (const [index, invalidToken] of invalidTokens.entries())
    assert.equal(await exchangeToken(invalidToken), 400, `token ${index}`);
  const reusedToken = await provider.signToken({ ...claims, jti: "reused" });
  const statuses = await Promise.all(Array.from({ length: 21 }, () => exchangeToken(reusedToken)));
  assert.deepEqual(new Set(statuses), new Set([200, 429]));

  const failingIssuer = await startHttpServer((_, response) => response.writeHead(500).end());
  const other = await startInstance(
    describeRules(realm).replace(provider.issuer, failingIssuer.url),
  );
  for (const sub of [claims.sub, "without a rule"]) {
    const token = provider.signToken({ ...claims, iss: failingIssuer.url, sub });
    assert.equal(await exchangeToken(token, other.url), 503, sub);
  }
  await other.stop();
  await stop();
});
