/** Realm lists that reflect the client's positions, although their routes take no `min_commit`. */

import type { Connection } from "./connection.js";
import { RealmlogError } from "./errors.js";
import { computeMinCommit } from "./generation.js";
import type { RealmSession } from "./session.js";
import type { Signer } from "./signer.js";
import type { Realm, RealmList } from "./types.js";

const REFUSAL_CODES = ["not_realm_member", "out_of_scope", "unknown_realm"];

export async function fetchRealmList(connection: Connection, signer: Signer): Promise<RealmList> {
  try {
    return await signer.fetchJson<RealmList>(connection, { path: "/v1/realm-list" });
  } catch (error) {
    // A node that is not upgraded yet lacks the route.
    if (!(error instanceof RealmlogError && error.code === "not_found")) throw error;
  }
  const realms = await signer.fetchJson<Realm[]>(connection, { path: "/v1/realms" });
  return { realms, is_incomplete: false };
}

/** Returns `undefined` if the signer may not see the realm as of the session's position. */
async function readView(session: RealmSession): Promise<Realm | undefined> {
  const { minCommit } = session;
  try {
    return await session.fetchJson<Realm>("");
  } catch (error) {
    if (!(error instanceof RealmlogError && REFUSAL_CODES.includes(error.code))) throw error;
    session.refusedCommit = minCommit;
    return undefined;
  }
}

/** The node's order: by the UTF-8 bytes of the name, and then by id. */
function compareViews(left: Realm, right: Realm): number {
  const order = Buffer.compare(Buffer.from(left.name ?? ""), Buffer.from(right.name ?? ""));
  return order || (left.id < right.id ? -1 : 1);
}

/** Reads each realm again that is listed before the client's position, or known and unlisted. */
export async function completeViews(
  listedViews: Realm[],
  knownIds: Iterable<string>,
  getSession: (realmId: string) => RealmSession,
): Promise<Realm[]> {
  const views = new Map<string, Realm | undefined>();
  for (const view of listedViews) {
    const session = getSession(view.id);
    session.observeHead(view.head);
    const isBehind = computeMinCommit(view.head) < (session.minCommit ?? 0);
    // The node applies no later commit of a stopped realm.
    views.set(view.id, isBehind && !view.stop_reason ? await readView(session) : view);
  }
  for (const session of [...knownIds].filter((id) => !views.has(id)).map(getSession)) {
    if (session.minCommit !== undefined && session.minCommit !== session.refusedCommit) {
      views.set(session.realmId, await readView(session));
    }
  }
  return [...views.values()].filter((view) => view !== undefined).sort(compareViews);
}
