//! Tests of one organization's station, with real Raft, TLS and disks in one process.

mod acceptances;
mod control;
mod failures;
mod generations;
mod harness;
mod lineages;
mod notices;
mod recovery;
mod repeated_reports;
mod submissions;
