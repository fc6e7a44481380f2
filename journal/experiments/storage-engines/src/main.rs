//! Stores the same events in the segment store, fjall or redb. See `journal/storage-engine.md`.
//!
//! `cargo run --release -- segments|fjall|fjall-separated|redb EVENT_COUNT`

use std::path::Path;
use std::time::Instant;

use realmlog_store::disk::Disk;
use realmlog_store::{DEFAULT_SEGMENT_BYTES, Store};
use redb::{ReadableDatabase, ReadableTable};

const REALM_COUNT: usize = 2000;
const VALUE_BYTES: usize = 600;
const BATCH_SIZE: usize = 32;
const BATCHES_PER_SYNC: usize = 6250;
const PAGE_LENGTH: u64 = 64;

/// A realm id followed by a big-endian commit number.
type Position = [u8; 40];

struct Event {
    position: Position,
    /// Also the first bytes of `value`.
    id: [u8; 32],
    value: [u8; VALUE_BYTES],
}

trait Engine {
    fn write_batch(&self, events: &[Event], is_durable: bool);
    fn read_by_id(&self, id: &[u8; 32]) -> Vec<u8>;
    /// Returns the total length of the values of `realm` from the aligned `first_number`.
    fn read_page(&self, realm: &[u8; 32], first_number: u64) -> usize;
}

fn build_position(realm: &[u8; 32], number: u64) -> Position {
    [&realm[..], &number.to_be_bytes()].concat().try_into().unwrap()
}

fn split_position(position: &Position) -> (&[u8; 32], u64) {
    (position.first_chunk().unwrap(), u64::from_be_bytes(*position.last_chunk().unwrap()))
}

impl Engine for Store {
    fn write_batch(&self, events: &[Event], is_durable: bool) {
        let (hasher, mut writer) = (self.get_key_hasher(), self.lock_writer());
        for event in events {
            let location = writer.append_record(|_, output| output.extend_from_slice(&event.value));
            let (realm, number) = split_position(&event.position);
            writer.insert_key(hasher.hash_sequence_number(0, realm, number), location);
            writer.insert_key(hasher.hash_id(1, &event.id), location);
        }
        drop(writer);
        self.flush().unwrap();
        if is_durable {
            self.write_checkpoint(&self.begin_checkpoint(), |_| Ok(())).unwrap();
            self.merge_index_runs().unwrap();
        }
    }

    fn read_by_id(&self, id: &[u8; 32]) -> Vec<u8> {
        let read =
            |location| Ok(Some(self.create_reader().read_record(location)?.payload.to_vec()));
        self.find_by_key(self.get_key_hasher().hash_id(1, id), 0, read).unwrap().unwrap()
    }

    fn read_page(&self, realm: &[u8; 32], first_number: u64) -> usize {
        let key = self.get_key_hasher().hash_sequence_number(0, realm, first_number);
        let (entries, mut reader) =
            (self.list_sequence_group(key, PAGE_LENGTH, 0).unwrap(), self.create_reader());
        entries
            .iter()
            .map(|(_, location)| reader.read_record(*location).unwrap().payload.len())
            .sum()
    }
}

struct Fjall {
    database: fjall::Database,
    commits: fjall::Keyspace,
    ids: fjall::Keyspace,
}

impl Fjall {
    fn open(path: &Path, separates_values: bool) -> Self {
        let database = fjall::Database::builder(path).open().unwrap();
        let separation = separates_values
            .then(|| fjall::KvSeparationOptions::default().separation_threshold(256));
        let options = || fjall::KeyspaceCreateOptions::default().with_kv_separation(separation);
        let commits = database.keyspace("commits", options).unwrap();
        Self { commits, ids: database.keyspace("ids", Default::default).unwrap(), database }
    }
}

impl Engine for Fjall {
    fn write_batch(&self, events: &[Event], is_durable: bool) {
        let mut batch = self.database.batch();
        for event in events {
            batch.insert(&self.commits, event.position, event.value);
            batch.insert(&self.ids, event.id, event.position);
        }
        batch.commit().unwrap();
        if is_durable {
            self.database.persist(fjall::PersistMode::SyncData).unwrap();
        }
    }

    fn read_by_id(&self, id: &[u8; 32]) -> Vec<u8> {
        self.commits.get(self.ids.get(id).unwrap().unwrap()).unwrap().unwrap().to_vec()
    }

    fn read_page(&self, realm: &[u8; 32], first_number: u64) -> usize {
        let range =
            build_position(realm, first_number)..build_position(realm, first_number + PAGE_LENGTH);
        self.commits.range(range).map(|item| item.value().unwrap().len()).sum()
    }
}

const COMMITS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("commits");
const IDS: redb::TableDefinition<&[u8], &[u8]> = redb::TableDefinition::new("ids");

impl Engine for redb::Database {
    fn write_batch(&self, events: &[Event], is_durable: bool) {
        let mut transaction = self.begin_write().unwrap();
        if !is_durable {
            transaction.set_durability(redb::Durability::None).unwrap();
        }
        let (mut commits, mut ids) =
            (transaction.open_table(COMMITS).unwrap(), transaction.open_table(IDS).unwrap());
        for event in events {
            commits.insert(&event.position[..], &event.value[..]).unwrap();
            ids.insert(&event.id[..], &event.position[..]).unwrap();
        }
        drop((commits, ids));
        transaction.commit().unwrap();
    }

    fn read_by_id(&self, id: &[u8; 32]) -> Vec<u8> {
        let transaction = self.begin_read().unwrap();
        let (commits, ids) =
            (transaction.open_table(COMMITS).unwrap(), transaction.open_table(IDS).unwrap());
        commits.get(ids.get(&id[..]).unwrap().unwrap().value()).unwrap().unwrap().value().to_vec()
    }

    fn read_page(&self, realm: &[u8; 32], first_number: u64) -> usize {
        let (start, end) = (
            build_position(realm, first_number),
            build_position(realm, first_number + PAGE_LENGTH),
        );
        let commits = self.begin_read().unwrap().open_table(COMMITS).unwrap();
        commits.range(&start[..]..&end[..]).unwrap().map(|item| item.unwrap().1.value().len()).sum()
    }
}

/// Returns incompressible bytes that depend only on `seed`.
fn generate_bytes<const N: usize>(seed: u64) -> [u8; N] {
    let mut bytes = [0; N];
    for (index, word) in (seed << 8..).zip(bytes.as_chunks_mut().0) {
        let mixed = (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let product = u128::from(mixed) * u128::from(mixed ^ 0xbf58_476d_1ce4_e5b9);
        *word = (product as u64 ^ (product >> 64) as u64).to_le_bytes();
    }
    bytes
}

/// Returns the number after `label` in a file under `/proc/self`.
fn read_process_counter(file: &str, label: &str) -> usize {
    let text = std::fs::read_to_string(format!("/proc/self/{file}")).unwrap();
    text.split_whitespace().skip_while(|word| *word != label).nth(1).unwrap().parse().unwrap()
}

fn read_cpu_microseconds() -> f64 {
    let text = std::fs::read_to_string("/proc/self/stat").unwrap();
    text.split_whitespace().skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() * 1e4).sum()
}

fn measure_p99<T>(inputs: &[T], read: impl Fn(&T)) -> u128 {
    let time_read = |input| {
        let start_time = Instant::now();
        read(input);
        start_time.elapsed().as_micros()
    };
    let mut durations: Vec<_> = inputs.iter().map(time_read).collect();
    durations.sort_unstable();
    durations[durations.len() * 99 / 100]
}

fn main() {
    let arguments: Vec<_> = std::env::args().collect();
    let (name, event_count) = (&arguments[1], arguments[2].parse::<usize>().unwrap());
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("data");
    let engine: Box<dyn Engine> = match name.as_str() {
        "segments" => Box::new(Store::open(&path, Disk::new(), DEFAULT_SEGMENT_BYTES).unwrap()),
        "fjall" => Box::new(Fjall::open(&path, false)),
        "fjall-separated" => Box::new(Fjall::open(&path, true)),
        "redb" => Box::new(redb::Builder::new().set_cache_size(128 << 20).create(&path).unwrap()),
        _ => panic!("unknown engine {name}"),
    };

    let (mut next_numbers, mut samples) = (vec![0; REALM_COUNT], Vec::new());
    let batch_count = event_count / BATCH_SIZE;
    for batch_number in 1..=batch_count {
        let events: [Event; BATCH_SIZE] = std::array::from_fn(|index| {
            let value = generate_bytes((REALM_COUNT + batch_number * BATCH_SIZE + index) as u64);
            let uniform = f64::from(u16::from_le_bytes([value[40], value[41]])) / 65536.0;
            let realm_index = (REALM_COUNT as f64).powf(uniform) as usize;
            let position =
                build_position(&generate_bytes(realm_index as u64), next_numbers[realm_index]);
            next_numbers[realm_index] += 1;
            Event { position, id: *value.first_chunk().unwrap(), value }
        });
        engine.write_batch(
            &events,
            batch_number % BATCHES_PER_SYNC == 0 || batch_number == batch_count,
        );
        samples.extend((batch_number % 16 == 0).then(|| (events[0].id, events[0].position)));
    }
    let cpu_microseconds = read_cpu_microseconds() / event_count as f64;
    let written_bytes = read_process_counter("io", "wchar:") / event_count;

    samples.sort_unstable();
    let id_p99 = measure_p99(&samples, |(id, _)| assert!(engine.read_by_id(id).starts_with(id)));
    let page_p99 = measure_p99(&samples, |(_, position)| {
        let (realm, number) = split_position(position);
        let index = number % PAGE_LENGTH;
        assert!(engine.read_page(realm, number - index) > index as usize * VALUE_BYTES);
    });
    let peak_mib = read_process_counter("status", "VmHWM:") / 1024;
    println!(
        "{name}: {cpu_microseconds:.1} us CPU and {written_bytes} bytes written per event, peak {peak_mib} MiB"
    );
    println!("  p99 by id {id_p99} us, p99 page {page_p99} us");
}
