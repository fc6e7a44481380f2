/** Realm lists that reflect the client's positions, although their routes take no `min_commit`. */

import type { Connection } from "./connection.js";
import { RealmlogError } from "./errors.js";
import { computeMinCommit } from "./generation.js";
import type { RealmSession } from "./session.js";
import type { Signer } from "./signer.js";
import type { Realm, RealmList } from "./types.js";

const REFUSAL_CODES = ["not_realm_member", "out_of_scope", "unknown_realm"];

export function fetchRealmList(connection: Connection, signer: Signer): Promise<RealmList> {
  return signer.fetchJson<RealmList>(connection, { path: "/v1/realm-list" });
}

/** Returns `undefined` if the signer may not see the realm as of the session's position. */
async function readView(session: RealmSession): Promise<Realm | undefined> {
  const { minCommit } = session;
  try {
    // A station knows its own realms without a wait, which for a lost realm would never end.
    if (session.station === session.signer.getCredential().identity.organization) {
      await session.refreshHead();
    }
    return await session.fetchJson<Realm>("");
  } catch (error) {
    if (error instanceof RealmlogError && error.code === "replica_behind") {
      session.unavailableCommit = minCommit;
    }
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
export async function completeRealmList(
  list: RealmList,
  knownIds: Iterable<string>,
  getSession: (realmId: string) => RealmSession,
): Promise<RealmList> {
  const views: (Realm | undefined)[] = [];
  const outdatedSessions: RealmSession[] = [];
  let { is_incomplete, has_all_known_realms } = list;
  for (const view of list.realms) {
    const session = getSession(view.id);
    session.observeHead(view.head);
    const isBehind = computeMinCommit(view.head) < (session.minCommit ?? 0);
    // The node applies no later commit of a stopped realm.
    if (isBehind && !view.stop_reason) outdatedSessions.push(session);
    else views.push(view);
  }
  const listedIds = new Set(list.realms.map((view) => view.id));
  for (const session of [...knownIds].filter((id) => !listedIds.has(id)).map(getSession)) {
    if (session.minCommit !== undefined && session.minCommit !== session.refusedCommit) {
      // The node cannot serve the realms that an incomplete list omits.
      if (is_incomplete) has_all_known_realms = false;
      else outdatedSessions.push(session);
    }
  }
  for (const session of outdatedSessions) {
    if (session.minCommit === session.unavailableCommit) {
      is_incomplete = true;
      has_all_known_realms = false;
    } else views.push(await readView(session));
  }
  const realms = views.filter((view) => view !== undefined).sort(compareViews);
  const { start_cursors = {} } = list;
  return { realms, is_incomplete, has_all_known_realms, start_cursors };
}
