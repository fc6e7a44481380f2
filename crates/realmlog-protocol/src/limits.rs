//! Protocol constants. Each can affect a verdict, so changing one needs a new `rules_version`.

/// Bytes in one body's content.
pub const MAX_BODY_BYTES: usize = 1 << 20;
/// Grants in one delegation chain, the administrator's included.
pub const MAX_CHAIN_LENGTH: usize = 8;
/// Levels below the root circle, which has depth 0.
pub const MAX_CIRCLE_DEPTH: u8 = 16;
/// Circles in one realm, the root circle included.
pub const MAX_CIRCLES: usize = 4_096;
/// Members of one realm.
pub const MAX_MEMBERS: usize = 100_000;
/// Records in one realm.
pub const MAX_RECORDS: usize = 1 << 22;
/// Entries in one commit.
pub const MAX_ENTRIES_PER_COMMIT: usize = 4_096;
/// Items in each list of a scope.
pub const MAX_SCOPE_ITEMS: usize = 256;
/// Root key rotations of one organization.
pub const MAX_ROOT_GENERATION: u32 = 255;
/// Commit time between the commit after an event's basis and the event's own commit.
pub const BASIS_WINDOW_MILLISECONDS: u64 = 10 * 60 * 1_000;
/// Events between an event's basis and its position.
pub const BASIS_WINDOW_EVENTS: u64 = 1 << 22;
/// Operations in one transaction.
pub const MAX_TRANSACTION_OPERATIONS: usize = 1_000;
/// Bytes of content in all bodies of one transaction.
pub const MAX_TRANSACTION_BYTES: usize = 4 << 20;
/// Commit time for which an idempotency key stays used.
pub const IDEMPOTENCY_WINDOW_MILLISECONDS: u64 = 24 * 60 * 60 * 1_000;
/// Idempotency keys in one realm. An organization can add one while it has fewer than remain free.
pub const MAX_IDEMPOTENCY_KEYS: usize = 1 << 22;
/// Expired idempotency keys that each new one deletes.
pub const MAX_SWEPT_IDEMPOTENCY_KEYS: usize = 8;
/// Persons and organizations that one write policy lists.
pub const MAX_POLICY_WRITERS: usize = 16;
/// Protections and reservations in one realm. An organization can add one while it has fewer than
/// remain free. Protected records can therefore never fill [`MAX_RECORDS`].
pub const MAX_POLICIES: usize = 1 << 21;
/// How far after its commit time a hold or a release's delay may end, unless its circle sets that.
pub const DEFAULT_MAX_HOLD_MILLISECONDS: u64 = 31 * 24 * 60 * 60 * 1_000;
