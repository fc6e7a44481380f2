/** The TypeScript SDK of realmlog. Start with `connect`. */

export type { AllRealmsOptions } from "./all-realms.js";
export type { WritePolicy } from "./bodiless-operations.js";
export { Circle, type DeleteOptions, type PutOptions, type SubscribeOptions } from "./circle.js";
export { Client, type DelegationOptions } from "./client.js";
export { Connection, type ConnectionOptions } from "./connection.js";
export { connect } from "./contexts.js";
export { Credential } from "./credential.js";
export { InvalidResponseError, RealmlogError, UnknownOutcomeError } from "./errors.js";
export type { InvitationOptions } from "./invitations.js";
export type { ListEventsOptions } from "./pages.js";
export type {
  Action,
  ExpectedVersion,
  Grant,
  Identity,
  Permission,
  Receipt,
  Role,
} from "./protocol.js";
export type { RenewalOptions } from "./renewal.js";
export type { ClaimOptions } from "./tasks.js";
export type {
  IdempotencyOptions,
  Operation,
  RunOptions,
  Transaction,
  TransactionResult,
} from "./transactions.js";
export type {
  Author,
  Committed,
  CommittedTransaction,
  EventPage,
  Explanation,
  Head,
  Realm,
  RealmEvent,
  RealmList,
  RealmRecord,
  RecordOrigin,
  RecordPage,
  StaleReason,
  StoredPolicy,
  Task,
  TransactionView,
} from "./types.js";
