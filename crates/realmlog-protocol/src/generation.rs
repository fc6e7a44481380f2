//! Tells the positions of a recovered history from those of the history that it has replaced.
//!
//! Clients see positions as **tokens**: cursors, `min_commit` values and record versions. Signed
//! objects hold plain positions. A [`crate::Succession`] writes the generation into the log.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::{Action, Cursor, ExpectedVersion, Hash, Rejection, TaskAttempt, require};

/// Offsets are multiples of this, so a token still shows the last digits of its commit number.
const OFFSET_UNIT: u64 = 1_000_000;
/// The lowest offset exceeds 2^32, and the highest keeps record versions below 2^53.
const OFFSET_UNITS: std::ops::Range<u64> = 5_000..1_005_000;

/// How a realm's tokens derive from its commit numbers. In the default, they are equal.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[derive(BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
pub struct Generation {
    /// The first commit number that a lost history may have used too.
    pub first_commit: u64,
    /// What tokens add to the commit numbers from `first_commit` on.
    pub offset: u64,
}

impl Generation {
    /// Returns whether the realm has never lost history.
    pub fn is_original(&self) -> bool {
        self.offset == 0
    }

    /// Returns whether `token` is so high that it cannot be a plain commit number.
    pub fn has_offset(token: u64) -> bool {
        token >= OFFSET_UNITS.start * OFFSET_UNIT
    }

    /// Returns whether [`Self::create_successor`] can have returned this value.
    pub fn is_successor(&self) -> bool {
        OFFSET_UNITS.contains(&(self.offset / OFFSET_UNIT)) && self.first_commit < self.offset
    }

    /// Checks that commit `number` may replace `previous` with this generation.
    pub fn check_succession(&self, previous: Self, number: u64) -> Result<(), Rejection> {
        let Self { first_commit, offset } = *self;
        let max_first_commit = previous.limit_first_commit(number.max(1));
        require!(
            self.is_successor() && (1..=max_first_commit).contains(&first_commit),
            InvalidHandoff,
            "the succession has first_commit {first_commit} and offset {offset}, expected 1 to {max_first_commit} and {} to {}",
            OFFSET_UNITS.start * OFFSET_UNIT,
            OFFSET_UNITS.end * OFFSET_UNIT - 1
        );
        Ok(())
    }

    /// Returns the lower of `number` and the first commit whose token has an offset.
    pub fn limit_first_commit(&self, number: u64) -> u64 {
        if self.is_original() { number } else { self.first_commit.min(number) }
    }

    /// Returns the generation after a recovery that kept `commit_count` commits. The offset derives
    /// from `seed`, because a backup does not know the generations that followed it.
    pub fn create_successor(&self, commit_count: u64, seed: Hash) -> Self {
        let random_value = u64::from_le_bytes(*seed.0.first_chunk().expect("a hash has 32 bytes"));
        let unit_count =
            OFFSET_UNITS.start + random_value % (OFFSET_UNITS.end - OFFSET_UNITS.start);
        Self {
            first_commit: self.limit_first_commit(commit_count),
            offset: unit_count * OFFSET_UNIT,
        }
    }

    /// Returns the token of commit `number`.
    pub fn encode_commit(&self, number: u64) -> u64 {
        if number < self.first_commit { number } else { number.saturating_add(self.offset) }
    }

    /// Returns the commit number of `token`, or fails with `invalid_cursor`.
    pub fn decode_commit(&self, token: u64) -> Result<u64, Rejection> {
        let Self { first_commit, offset } = *self;
        if token < first_commit {
            return Ok(token);
        }
        require!(
            token >= first_commit + offset,
            InvalidCursor,
            "commit {token} is of a lost history or of the realm's predecessor: only tokens through commit {} are still valid; read the realm again",
            first_commit.saturating_sub(1)
        );
        Ok(token - offset)
    }

    /// Fails if commit `number` is so far beyond `head_number` that its token has another offset.
    pub fn check_distance(&self, number: u64, head_number: u64) -> Result<(), Rejection> {
        require!(
            self.is_original() || number.saturating_sub(head_number) < OFFSET_UNIT / 2,
            InvalidCursor,
            "commit {} is of a history that a later recovery has replaced; read the realm again",
            self.encode_commit(number)
        );
        Ok(())
    }

    /// Returns the token of `position`.
    pub fn encode_cursor(&self, position: Cursor) -> Cursor {
        Cursor { commit_number: self.encode_commit(position.commit_number), ..position }
    }

    /// Returns the position of `token`, or fails with `invalid_cursor`.
    pub fn decode_cursor(&self, token: Cursor) -> Result<Cursor, Rejection> {
        Ok(Cursor { commit_number: self.decode_commit(token.commit_number)?, ..token })
    }

    /// Returns the token of a record's `version`.
    pub fn encode_version(&self, version: u64) -> u64 {
        self.encode_cursor(Cursor::from_record_version(version)).to_record_version()
    }

    /// Returns the version that the state holds for `token`, or fails with `invalid_cursor`.
    pub fn decode_version(&self, token: u64) -> Result<u64, Rejection> {
        Ok(self.decode_cursor(Cursor::from_record_version(token))?.to_record_version())
    }

    /// Replaces the token that `action` expects with its version, which is what must be signed.
    pub fn decode_action(&self, action: &mut Action) -> Result<(), Rejection> {
        if let Action::RecordPut { expected, .. }
        | Action::RecordDelete { expected, .. }
        | Action::RecordCheck { expected, .. }
        | Action::TaskClaim { task: TaskAttempt { expected, .. }, .. }
        | Action::TaskExtend { task: TaskAttempt { expected, .. }, .. }
        | Action::TaskRelease { task: TaskAttempt { expected, .. }, .. } = action
            && let ExpectedVersion::Exact(version) = expected
        {
            *version = self.decode_version(*version)?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::ErrorCode;

    #[test]
    fn tokens_of_kept_commits_stay_plain_and_lost_ones_are_refused() {
        let original = Generation::default();
        let recovered = original.create_successor(3, Hash([1; 32]));
        for number in 0..6 {
            assert_eq!(original.decode_commit(original.encode_commit(number)), Ok(number));
            let token = recovered.encode_commit(number);
            assert_eq!((token == number, recovered.decode_commit(token)), (number < 3, Ok(number)));
            let result = recovered.decode_commit(number).map_err(|rejection| rejection.code);
            assert_eq!(result, if number < 3 { Ok(number) } else { Err(ErrorCode::InvalidCursor) });
        }
    }

    #[test]
    fn later_recoveries_keep_the_first_commit_and_change_the_offset() {
        let first = Generation::default().create_successor(3, Hash([1; 32]));
        let second = first.create_successor(9, Hash([2; 32]));
        assert_eq!(second.first_commit, 3);
        for (old, new) in [(first, second), (second, first)] {
            let number = new.decode_commit(old.encode_commit(5));
            assert!(number.and_then(|number| new.check_distance(number, 9)).is_err());
        }
    }

    #[test]
    fn versions_are_exact_in_a_double() {
        let generation = Generation { first_commit: 0, offset: OFFSET_UNITS.end * OFFSET_UNIT };
        assert!(generation.encode_version(1 << 52) < 1 << 53);
    }
}
