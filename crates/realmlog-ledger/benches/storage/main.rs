//! Measures one ledger: commit time, bytes per event, memory, restart time and read latency.
//!
//! `cargo bench -p realmlog-ledger --bench storage -- --events 3000000`

mod workload;

use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use rand::seq::SliceRandom;
use realmlog_ledger::*;
use realmlog_protocol::{Action, Cursor, EventId, RealmId, RecordKey};
use realmlog_store::disk::Disk;

use crate::workload::Workload;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const EVENTS_PER_CHECKPOINT: usize = 200_000;
const SAMPLE_COUNT: usize = 10_000;
const PAGE_ENTRIES: usize = 100;

#[derive(Clone, Parser)]
struct Arguments {
    #[arg(long, default_value_t = 30_000)]
    events: usize,
    #[arg(long, default_value_t = 1)]
    realms: usize,
    #[arg(long, default_value_t = 256)]
    body_bytes: usize,
    /// Events that share one admission signature.
    #[arg(long, default_value_t = 1)]
    admission_batch_size: usize,
    /// Passed by `cargo bench`.
    #[arg(long, hide = true)]
    bench: bool,
}

/// A committed event that the read measurements look for.
struct Sample {
    realm: RealmId,
    event_id: EventId,
    position: Cursor,
    record_key: Option<RecordKey>,
}

fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let root = tempfile::tempdir().expect("a temporary directory can be created");
    let directory = root.path().join("ledger");
    let ledger = open_ledger(&directory)?;
    let samples = fill_ledger(&ledger, &arguments)?;
    drop(ledger);

    let start_time = Instant::now();
    let ledger = open_ledger(&directory)?;
    let largest = ledger.list_heads().into_iter().max_by_key(|head| head.number).unwrap();
    assert!(ledger.read_state(&largest.realm, |_| ()).is_some());
    println!("restart, with the largest realm loaded: {:.1?}", start_time.elapsed());
    let bytes_per_event = ledger.measure_disk_usage()? as usize / arguments.events;
    println!("disk bytes per event beyond its body: {}", bytes_per_event - arguments.body_bytes);
    measure_reads(&ledger, &samples)?;
    measure_replay(&ledger, &largest)
}

fn open_ledger(directory: &Path) -> Result<Arc<Ledger>> {
    Ledger::open(directory, LedgerKind::Governed, Arc::default(), Disk::new(), Default::default())
}

fn fill_ledger(ledger: &Arc<Ledger>, arguments: &Arguments) -> Result<Vec<Sample>> {
    let mut workload = Workload::new(arguments);
    let station = workload.organizations[0].id;
    let (mut samples, mut commit_time) = (Vec::new(), Duration::ZERO);
    let mut checkpoint_thread = std::thread::spawn(|| Ok(()));
    for event_count in 1..=arguments.events {
        let (realm_index, entry, body) = workload.generate_entry();
        let (event_id, action) = (entry.get_event_id(), entry.get_event().action.clone());
        let realm = entry.get_event().get_target_realm(event_id);
        let entries = vec![(entry, Some(body))];

        let start_time = Instant::now();
        let mut batch = ledger.begin_batch();
        let outcome = batch.build_commit(&realm, &station, workload.get_time(), None, entries)?;
        batch.finish()?;
        commit_time += start_time.elapsed();

        assert_eq!(outcome.verdicts, [Ok(0)]);
        let header = *outcome.commit.unwrap().commit.get_header();
        workload.record_commit(realm_index, &header, &action);
        if event_count % arguments.events.div_ceil(SAMPLE_COUNT) == 0 {
            let position = Cursor { commit_number: header.number, entry_index: 0 };
            let record_key =
                if let Action::RecordPut { key, .. } = action { Some(key) } else { None };
            samples.push(Sample { realm, event_id, position, record_key });
        }
        if event_count % EVENTS_PER_CHECKPOINT == 0 || event_count == arguments.events {
            checkpoint_thread.join().unwrap()?;
            let checkpoint = ledger.begin_checkpoint(Bytes::new());
            checkpoint_thread = std::thread::spawn(|| checkpoint.write());
        }
    }
    checkpoint_thread.join().unwrap()?;
    println!(
        "rules V4 to V9, reducer and storage: {:.2?} per event",
        commit_time / arguments.events as u32
    );
    let status = std::fs::read_to_string("/proc/self/status").unwrap_or_default();
    if let Some(peak) = status.lines().find_map(|line| line.strip_prefix("VmHWM:")) {
        println!("peak memory, generator included: {}", peak.trim());
    }
    samples.shuffle(&mut workload.random);
    Ok(samples)
}

fn measure_reads(ledger: &Ledger, samples: &[Sample]) -> Result<()> {
    measure_latency("event by id", samples.iter(), |sample| {
        let entry = ledger.read_event(&sample.realm, &sample.event_id)?;
        assert_eq!(entry.unwrap().position, sample.position);
        Ok(())
    })?;
    let record_samples =
        samples.iter().filter_map(|sample| Some((sample.realm, sample.record_key?)));
    measure_latency("record", record_samples, |(realm, key)| {
        let record = ledger
            .read_state(&realm, |state| {
                state.get_root_circle().unwrap().records.get(&key).unwrap().clone()
            })
            .unwrap();
        let entry =
            ledger.read_entry(&realm, Cursor::from_record_version(record.version))?.unwrap();
        assert!(
            matches!(entry.body, BodyStatus::Present(body) if body.compute_digest() == record.body)
        );
        Ok(())
    })?;
    measure_latency("page of 100 entries", samples.iter(), |sample| {
        let request = EntryRequest {
            start: sample.position,
            max_entries: PAGE_ENTRIES,
            max_bytes: usize::MAX,
        };
        let page = ledger.read_entry_page(&sample.realm, &request, |_| EntryAccess::WithBody)?;
        assert_eq!(page.entries[0].event_id, sample.event_id);
        assert!(page.entries.len() == PAGE_ENTRIES || page.next.commit_number > page.head.number);
        Ok(())
    })
}

fn measure_latency<T>(
    name: &str,
    inputs: impl Iterator<Item = T>,
    read: impl Fn(T) -> Result<()>,
) -> Result<()> {
    let mut durations = Vec::new();
    for input in inputs {
        let start_time = Instant::now();
        read(input)?;
        durations.push(start_time.elapsed());
    }
    durations.sort_unstable();
    let [p50, p99] = [50, 99].map(|percentile| durations[durations.len() * percentile / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}");
    Ok(())
}

fn measure_replay(ledger: &Ledger, head: &RealmHead) -> Result<()> {
    let mut request = HistoryRequest {
        first_number: 0,
        last_number: u64::MAX,
        max_bytes: 2 << 20,
        include_bodies: true,
    };
    let (start_time, mut last_hash) = (Instant::now(), Default::default());
    while let Some(page) = ledger.read_history_page(&head.realm, &request)? {
        assert_eq!(page.run.previous_hash, last_hash);
        (request.first_number, last_hash) = (page.last_header.number + 1, page.last_commit_hash);
    }
    assert_eq!(last_hash, head.commit_hash);
    let events_per_second = head.event_count as f64 / start_time.elapsed().as_secs_f64();
    println!("history pages of the largest realm: {events_per_second:.0} events/s");
    Ok(())
}
