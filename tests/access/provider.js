// The identity provider: `oidc-provider` with a sign-in form that takes any subject.

import { text } from "node:stream/consumers";
import { exportJWK, generateKeyPair, SignJWT } from "jose";
import Provider from "oidc-provider";
import MemoryAdapter from "oidc-provider/lib/adapters/memory_adapter.js";

export const CLIENT_ID = "realmlog";
export const CLIENT_SECRET = "a client secret for tests only, with symbols: +/%";

/** A subject `NAME` has the verified address `NAME@example.org`, unless `claimsBySubject` has it. */
export async function attachProvider({ server, url: issuer }, redirectUris) {
  const { privateKey } = await generateKeyPair("RS256", { extractable: true });
  const claimsBySubject = new Map();
  const getClaims = (sub) => ({
    sub,
    ...(claimsBySubject.get(sub) ?? { email: `${sub}@example.org`, email_verified: true }),
  });
  const storage = new Map();
  const provider = new Provider(issuer, {
    // The default storage evicts unfinished sign-ins beyond 1,000 entries.
    adapter: (model) => new MemoryAdapter(model, storage),
    clients: [{ client_id: CLIENT_ID, client_secret: CLIENT_SECRET, redirect_uris: redirectUris }],
    jwks: { keys: [{ ...(await exportJWK(privateKey)), kid: "first" }] },
    claims: { email: ["email", "email_verified"], profile: ["name"] },
    cookies: { keys: ["a cookie key for tests only"] },
    features: { devInteractions: { enabled: false } },
    pkce: { required: () => true },
    ttl: {
      AccessToken: 600,
      AuthorizationCode: 600,
      Grant: 600,
      IdToken: 600,
      Interaction: 600,
      Session: 600,
    },
    findAccount: (_, accountId) => ({ accountId, claims: () => getClaims(accountId) }),
  });
  const signToken = (claims, header = {}, key = privateKey) =>
    new SignJWT(claims).setProtectedHeader({ alg: "RS256", kid: "first", ...header }).sign(key);
  const handle = { issuer, claimsBySubject, signToken, replaceIdToken: null };
  provider.use(async (context, next) => {
    await next();
    if (handle.replaceIdToken && context.body?.id_token)
      context.body.id_token = await handle.replaceIdToken(context.body.id_token);
  });
  const callback = provider.callback();
  server.on("request", async (request, response) => {
    if (!request.url.startsWith("/interaction/")) return callback(request, response);
    if (request.method === "GET") {
      response.setHeader("content-type", "text/html");
      return response.end(
        '<form method="post"><input name="subject"><button>Continue</button></form>',
      );
    }
    const accountId = new URLSearchParams(await text(request)).get("subject");
    const grant = new provider.Grant({ accountId, clientId: CLIENT_ID });
    grant.addOIDCScope("openid email profile");
    await provider.interactionFinished(request, response, {
      login: { accountId },
      consent: { grantId: await grant.save() },
    });
  });
  return handle;
}
