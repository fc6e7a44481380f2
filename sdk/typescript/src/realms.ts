/** Finds realms by reference, and accepts invitations. */

import type { Connection } from "./connection.js";
import { RealmlogError } from "./errors.js";
import { encodeText, type NamedView, selectByName } from "./names.js";
import { REALM_ACCEPTANCE } from "./protocol.js";
import { fetchRealmList } from "./realm-lists.js";
import type { Signer } from "./signer.js";
import type { Head } from "./types.js";

export type RealmView = NamedView & { head: Head; successor?: string | null };

async function queryRealms(
  connection: Connection,
  signer: Signer,
  reference: string,
  pending?: "true",
) {
  encodeText("the reference", reference);
  const views = await signer.fetchJson<RealmView[]>(connection, {
    path: "/v1/realms",
    query: { reference, pending },
  });
  // A name passes to the accepted successor.
  return views.filter(
    ({ name, successor }) => name !== reference || !views.some(({ id }) => id === successor),
  );
}

/** Repeats the query until it finds a realm or the node's list is complete. */
async function findUnlistedRealms(connection: Connection, signer: Signer, reference: string) {
  const backoff = connection.startBackoff();
  for (;;) {
    const nodeIndex = connection.preferredIndex;
    const list = await fetchRealmList(connection, signer);
    const views = await queryRealms(connection, signer, reference);
    if (views.length > 0 || !list.is_incomplete) return views;
    connection.preferNextNode(nodeIndex);
    const message = `no node can tell yet whether realm "${reference}" exists`;
    await backoff.waitOrThrow(new RealmlogError("replica_behind", message, true));
  }
}

export async function resolveRealm(
  connection: Connection,
  signer: Signer,
  reference: string,
): Promise<RealmView> {
  let views = await queryRealms(connection, signer, reference);
  if (views.length === 0) {
    // The answer only improves an error message, so a failure counts as no.
    const pending = await queryRealms(connection, signer, reference, "true").catch(() => []);
    const message = `realm "${reference}" is a pending invitation; use its id, or accept it`;
    if (pending.length > 0) throw new RealmlogError("not_found", message);
    views = await findUnlistedRealms(connection, signer, reference);
  }
  return selectByName("realm", reference, views);
}

export async function acceptInvitation(
  connection: Connection,
  signer: Signer,
  reference: string,
): Promise<RealmView> {
  const pending = await queryRealms(connection, signer, reference, "true");
  const views = pending.length > 0 ? pending : await queryRealms(connection, signer, reference);
  const realm = selectByName("realm", reference, views).id;
  const { signature } = signer.getCredential().key.signObject(REALM_ACCEPTANCE, { realm });
  return signer.fetchJson(connection, {
    path: "/v1/acceptances",
    body: { realm, signature },
    isWrite: true,
  });
}
