//! Stations of in-process replicas with real files, under injected faults.

mod basics;
mod content_limits;
mod disk_faults;
mod fault_schedules;
mod file_identity;
mod machine;
mod membership;
mod network;
mod preservation;
mod recovery;
mod rollbacks;
mod snapshots;
mod station;
mod time_bounds;
