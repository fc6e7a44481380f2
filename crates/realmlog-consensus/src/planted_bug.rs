//! Safety bugs that the `planted-bugs` feature can enable, to test the history checker.

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum PlantedBug {
    /// A replica with an empty disk resumes its former Raft id and votes.
    VoteWithEmptyDisk,
    /// The leader counts entries as replicated as soon as it has sent them.
    AnswerBeforeReplication,
    /// The read barrier returns without contacting a majority.
    AdmitWithoutReadIndex,
}

impl PlantedBug {
    #[cfg(not(feature = "planted-bugs"))]
    pub const fn is_enabled(self) -> bool {
        false
    }

    #[cfg(feature = "planted-bugs")]
    pub fn is_enabled(self) -> bool {
        use std::sync::LazyLock;

        static NAME: LazyLock<String> =
            LazyLock::new(|| std::env::var("REALMLOG_PLANTED_BUG").unwrap_or_default());
        *NAME
            == match self {
                Self::VoteWithEmptyDisk => "vote_with_empty_disk",
                Self::AnswerBeforeReplication => "answer_before_replication",
                Self::AdmitWithoutReadIndex => "admit_without_read_index",
            }
    }
}
