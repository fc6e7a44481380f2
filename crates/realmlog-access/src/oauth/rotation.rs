//! Decides whether a refresh token is current, repeated or replayed.

use realmlog_protocol::Timestamp;
use serde::{Deserialize, Serialize};

/// For this long after its first use, a token yields the current one: a host's sessions share tokens.
const REFRESH_GRACE_MS: u64 = 60_000;
const MAX_RECENT_USES: usize = 16;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Rotation {
    /// Of the only refresh token that is current.
    pub generation: u64,
    refreshed_at: Timestamp,
    /// The generations that have caused the last rotations, with their times, the oldest first.
    #[serde(default)]
    recent_uses: Vec<(u64, Timestamp)>,
}

impl Rotation {
    /// Returns the state after the use of the token of `generation` at `time`, or `None` for a replay.
    ///
    /// The last used token stays valid while its successor is unused, since the response may have been
    /// lost. Its late use replaces that successor, so whoever else has that one then causes a replay.
    pub fn apply_use(&self, generation: u64, time: Timestamp) -> Option<Self> {
        let mut recent_uses = self.recent_uses.clone();
        // Earlier releases store only the last use.
        if recent_uses.is_empty() && self.generation > 0 {
            recent_uses.push((self.generation - 1, self.refreshed_at));
        }
        if recent_uses.iter().any(|it| it.0 == generation && time <= it.1 + REFRESH_GRACE_MS) {
            return Some(self.clone());
        }
        // After a recovery, the token can be later than the stored generation.
        if generation < self.generation && recent_uses.last().is_none_or(|it| it.0 != generation) {
            return None;
        }
        recent_uses.push((generation, time));
        recent_uses.drain(..recent_uses.len().saturating_sub(MAX_RECENT_USES));
        Some(Self {
            generation: self.generation.max(generation) + 1,
            refreshed_at: time,
            recent_uses,
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_late_token_whose_successor_was_used_is_a_replay() {
        // Each use is a generation and a time in seconds.
        for (uses, expected_generation) in [
            (&[(0, 0), (1, 1), (0, 60)][..], Some(2)),
            (&[(0, 0), (1, 1), (0, 61)], None),
            (&[(0, 0), (0, 61), (0, 62), (2, 63)], Some(3)),
            (&[(0, 0), (0, 61), (1, 62)], None),
            (&[(0, 0), (5, 61)], Some(6)),
            (&[(0, 0), (5, 61), (1, 62)], None),
        ] {
            let rotation =
                uses.iter().try_fold(Rotation::default(), |rotation, (generation, time)| {
                    rotation.apply_use(*generation, time * 1000)
                });
            assert_eq!(rotation.map(|it| it.generation), expected_generation, "{uses:?}");
        }
    }

    #[test]
    fn record_of_an_earlier_release_keeps_its_last_use() {
        let rotation: Rotation =
            serde_json::from_str(r#"{"generation":3,"refreshed_at":5}"#).unwrap();
        assert_eq!(rotation.apply_use(2, 6).as_ref(), Some(&rotation));
        assert_eq!(rotation.apply_use(1, 6), None);
    }
}
