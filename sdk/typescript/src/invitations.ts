/** Adds a person to nested circles without opening the content of the circles above them. */

import type { Circle } from "./circle.js";
import { RealmlogError, UnknownOutcomeError } from "./errors.js";
import type { Identity, Role } from "./protocol.js";
import type { CircleView, RealmSession } from "./session.js";

const CONTENT_TYPES = ["message.post", "message.edit", "record.put"];

export interface InvitationOptions {
  /** The role in the listed circles. The default is `writer`. */
  role?: Role;
  /** The role in the circles above them. The default is `reader`. */
  ancestorRole?: Role;
}

interface Addition {
  circle: Circle;
  role: Role;
}

interface ActionPage {
  events: { action: { type: string } }[];
  cursor: string;
  has_more: boolean;
}

/** A circle that the signer cannot read counts as holding content. */
async function mayHoldContent(session: RealmSession, view: CircleView): Promise<boolean> {
  if (!view.readable) return true;
  for (let after: string | undefined; ;) {
    const page: ActionPage = await session.fetchJson<ActionPage>("/events", {
      circle: view.id,
      after,
    });
    const hasContent = page.events.some((event) => CONTENT_TYPES.includes(event.action.type));
    if (hasContent || !page.has_more) return hasContent;
    after = page.cursor;
  }
}

function formatPath(views: CircleView[], view: CircleView): string {
  const parent = views.find(({ id }) => id === view.parent);
  return (parent ? `${formatPath(views, parent)}/` : "") + (view.name ?? view.id);
}

/** Adds `member` in one commit, so that their streams pass over none of these circles. */
async function commitAdditions(member: Identity, additions: Addition[]): Promise<string[]> {
  const writes = additions.map(({ circle, role }) => circle.addMember(member, role));
  const results = await Promise.allSettled(writes);
  const errors = results.map((result) => (result.status === "rejected" ? result.reason : null));
  const unknownOutcome = errors.find((error) => error instanceof UnknownOutcomeError);
  if (unknownOutcome) throw unknownOutcome;
  const addedIds = [];
  for (const [index, error] of errors.entries()) {
    if (error === null) {
      addedIds.push(additions[index].circle.id);
    } else if (index > 0 && error.code === "not_parent_member") {
      // Other writes have filled the parent's batch, and this one has arrived first.
      addedIds.push(...(await commitAdditions(member, [additions[index]])));
    } else if (error.code !== "already_member") {
      throw error;
    }
  }
  return addedIds;
}

export async function inviteMember(
  session: RealmSession,
  getCircle: (circleId: string) => Circle,
  listedIds: string[],
  member: Identity,
  { role: listedRole = "writer", ancestorRole = "reader" }: InvitationOptions,
): Promise<string[]> {
  await session.getStationHead();
  const views = await session.listCircles();
  const unknownId = listedIds.find((id) => !views.some((view) => view.id === id));
  if (unknownId) {
    throw new RealmlogError("not_found", `circle ${unknownId} is not visible to this credential`);
  }
  const requiredIds = new Set<string | null>(listedIds);
  const additions: Addition[] = [];
  const batches: Addition[][] = [];
  const exposedPaths: string[] = [];
  for (const view of [...views].reverse()) {
    if (!requiredIds.has(view.id)) continue;
    const circle = getCircle(view.id);
    const isListed = listedIds.includes(view.id);
    const role = isListed ? listedRole : ancestorRole;
    const { error } = await circle.explainAction({ type: "member.add", member, role });
    if (error?.code === "not_parent_member") requiredIds.add(view.parent);
    else if (error && error.code !== "already_member")
      throw new RealmlogError(error.code, error.message);
    if (!isListed && (await mayHoldContent(session, view)))
      exposedPaths.unshift(formatPath(views, view));
    // In a repeated batch, the refusal for an existing member would have another code.
    if (error?.code === "already_member") batches.unshift([{ circle, role }]);
    else additions.unshift({ circle, role });
  }
  if (exposedPaths.length > 0) {
    throw new RealmlogError(
      "invalid_request",
      `the invitation would also open the messages and records of ${JSON.stringify(exposedPaths)}; ` +
        "list those circles too, or first invite the person to them as a reader",
    );
  }
  const addedIds = [];
  for (const batch of [...batches, additions]) {
    addedIds.push(...(await commitAdditions(member, batch)));
  }
  return addedIds;
}
