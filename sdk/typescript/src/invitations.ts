/** Adds a person to nested circles without opening the content of the circles above them. */

import type { Circle } from "./circle.js";
import { RealmlogError, UnknownOutcomeError } from "./errors.js";
import type { Identity, Role } from "./protocol.js";
import type { CircleView, RealmSession } from "./session.js";
import type { Draft } from "./submission.js";
import type { Head } from "./types.js";
import type { Writer } from "./writer.js";

const CONTENT_TYPES = ["message.post", "message.edit", "record.put"];

export interface InvitationOptions {
  /** The role in the listed circles. The default is `writer`. */
  role?: Role;
  /** The role in the circles above them. The default is `reader`. */
  ancestorRole?: Role;
}

interface ActionPage {
  head: Head;
  events: { action: { type: string } }[];
  cursor: string;
  has_more: boolean;
}

/** Returns a recent commit's number, or nothing if the circle has content or is unreadable. */
async function findEmptyCommit(session: RealmSession, view: CircleView) {
  if (!view.readable) return undefined;
  for (let after: string | undefined; ;) {
    const page: ActionPage = await session.fetchJson<ActionPage>("/events", {
      circle: view.id,
      after,
    });
    const hasContent = page.events.some((event) => CONTENT_TYPES.includes(event.action.type));
    if (hasContent) return undefined;
    if (!page.has_more) return page.head.commit_number;
    after = page.cursor;
  }
}

function formatPath(views: CircleView[], view: CircleView): string {
  const parent = views.find(({ id }) => id === view.parent);
  return (parent ? `${formatPath(views, parent)}/` : "") + (view.name ?? view.id);
}

/** Adds a member in one commit, so that their streams pass over none of these circles. */
async function commitAdditions(writer: Writer, additions: Draft[]): Promise<string[]> {
  const writes = additions.map((draft) => writer.commitDraft(draft));
  const results = await Promise.allSettled(writes);
  const errors = results.map((result) => (result.status === "rejected" ? result.reason : null));
  const unknownOutcome = errors.find((error) => error instanceof UnknownOutcomeError);
  if (unknownOutcome) throw unknownOutcome;
  const addedIds = [];
  for (const [index, error] of errors.entries()) {
    if (error === null) {
      addedIds.push(additions[index].circle);
    } else if (index > 0 && error.code === "not_parent_member") {
      // Other writes have filled the parent's batch, and this one has arrived first.
      addedIds.push(...(await commitAdditions(writer, [additions[index]])));
    } else if (error.code !== "already_member") {
      throw error;
    }
  }
  return addedIds;
}

export async function inviteMember(
  writer: Writer,
  getCircle: (circleId: string) => Circle,
  listedIds: string[],
  member: Identity,
  { role: listedRole = "writer", ancestorRole = "reader" }: InvitationOptions,
): Promise<string[]> {
  const { session } = writer;
  await session.getStationHead();
  const views = await session.listCircles();
  const unknownId = listedIds.find((id) => !views.some((view) => view.id === id));
  if (unknownId) {
    throw new RealmlogError("not_found", `circle ${unknownId} is not visible to this credential`);
  }
  const requiredIds = new Set<string | null>(listedIds);
  const additions: Draft[] = [];
  const batches: Draft[][] = [];
  const exposedPaths: string[] = [];
  for (const view of [...views].reverse()) {
    if (!requiredIds.has(view.id)) continue;
    const circle = getCircle(view.id);
    const isListed = listedIds.includes(view.id);
    const role = isListed ? listedRole : ancestorRole;
    const action = { type: "member.add", member, role } as const;
    const { error } = await circle.explainAction(action);
    if (error?.code === "not_parent_member") requiredIds.add(view.parent);
    else if (error && error.code !== "already_member")
      throw new RealmlogError(error.code, error.message);
    const checkedCommit = isListed ? undefined : await findEmptyCommit(session, view);
    const draft = { circle: view.id, action, content: null, checkedCommit, isInvitation: true };
    if (!isListed && checkedCommit === undefined) exposedPaths.unshift(formatPath(views, view));
    // In a repeated batch, the refusal for an existing member would have another code.
    if (error?.code === "already_member") batches.unshift([draft]);
    else additions.unshift(draft);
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
    addedIds.push(...(await commitAdditions(writer, batch)));
  }
  return addedIds;
}
