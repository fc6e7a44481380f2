//! Compares the last commit of an export or proof with a head that the auditor trusts.
//!
//! A file alone cannot show that its station key was still current. See `journal/audit-head.md`.

use anyhow::{Context, Result, ensure};
use clap::Args;
use realmlog_audit::ExportReport;
use realmlog_protocol::Hash;

const UNCONFIRMED_HEAD_NOTE: &str = "unconfirmed: a retired or stolen key can certify another history; pass a member's commit hash as --head";

#[derive(Args, Clone, Copy, Default)]
pub struct TrustedHead {
    /// The commit hash that `realm show` prints at a member whom you trust; the file must end there
    #[arg(long = "head", value_name = "HASH")]
    pub hash: Option<Hash>,
}

impl TrustedHead {
    /// Returns the number of the last commit that the head confirms, or `None` without a head.
    pub fn find_confirmed_commit(self, report: &ExportReport) -> Result<Option<u64>> {
        let find_number = |hash| {
            report.trusted_commit_number.with_context(|| {
                format!(
                    "the export has no commit {hash}: it is another history, or ends before --head, at commit {}",
                    report.commit_number
                )
            })
        };
        self.hash.map(find_number).transpose()
    }

    /// Fails unless the export ends at the head, if there is one.
    pub fn check_export(self, report: &ExportReport) -> Result<()> {
        let Some(number) = self.find_confirmed_commit(report)? else { return Ok(()) };
        ensure!(
            number == report.commit_number,
            "--head confirms commits 0 to {number} only, and the export continues to commit {}",
            report.commit_number
        );
        Ok(())
    }

    /// Returns the value of the `head` line, for a file that has passed its check.
    pub fn format_head(self, commit_hash: Hash) -> String {
        match self.hash {
            Some(hash) => format!("{hash}, confirmed by --head"),
            None => format!("{commit_hash}, {UNCONFIRMED_HEAD_NOTE}"),
        }
    }
}
