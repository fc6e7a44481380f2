//! Tests of one organization's station, with real Raft, TLS and disks in one process.

mod acceptances;
mod control;
mod failures;
mod generations;
mod harness;
mod lineages;
mod long_revocation_logs;
mod notices;
mod recovered_content;
mod recovery;
mod submissions;
