//! Valid samples, and the mutations and assertions that the fuzz targets share.

use std::ffi::OsString;
use std::fs;
use std::path::Path;
use std::sync::{Arc, LazyLock};

use borsh::{BorshDeserialize, BorshSerialize};
use libfuzzer_sys::arbitrary::{self, Arbitrary};
use realmlog_core::testing::{TestOrganization, TestRealm, TestSigner};
use realmlog_protocol::{
    Action, Body, CertifiedRun, CircleId, EvidenceObject, ExpectedVersion, MessageReference,
    RecordKey, Role, Selection, TaskAttempt, WritePolicy, decode, encode,
};
use tempfile::TempDir;

/// Changes to a valid encoding. They reach deeper into a decoder than random bytes do.
#[derive(Arbitrary, Debug)]
pub struct Mutation {
    truncated_length: Option<u16>,
    overwrites: Vec<(u16, Vec<u8>)>,
}

impl Mutation {
    pub fn apply_to(&self, original: &[u8]) -> Vec<u8> {
        let mut bytes = original.to_vec();
        for (offset, replacement) in &self.overwrites {
            let suffix = &mut bytes[usize::from(*offset) % original.len().max(1)..];
            suffix.iter_mut().zip(replacement).for_each(|(byte, value)| *byte = *value);
        }
        bytes.truncate(self.truncated_length.map_or(usize::MAX, usize::from));
        bytes
    }
}

/// Decodes `bytes`, and asserts that they are the only encoding of the result.
pub fn decode_canonical<T: BorshDeserialize + BorshSerialize>(bytes: &[u8]) -> Option<T> {
    decode(bytes).ok().inspect(|value| assert_eq!(encode(value), bytes))
}

/// A short valid history of two organizations.
pub struct Sample {
    pub station: TestOrganization,
    pub partner: TestOrganization,
    pub owner: TestSigner,
    pub realm: TestRealm,
    pub certified: CertifiedRun,
    pub bodies: Vec<Option<Body>>,
    pub evidence: Vec<EvidenceObject>,
}

pub static SAMPLE: LazyLock<Sample> = LazyLock::new(|| {
    let cache = Arc::default();
    let [mut station, mut partner] = [1, 2].map(|seed| TestOrganization::new(seed, &cache));
    let (owner, person) = (station.add_person(), partner.add_person());
    let (agent, revoked_agent) = (partner.add_agent(&person), partner.add_agent(&person));
    partner.revoke_grant(None, revoked_agent.grant_id).unwrap();
    partner.rotate_root_key();
    let mut realm = TestRealm::create(&station, &owner, &station);
    let (root, member) = (realm.get_root_circle(), person.get_identity());
    let circle =
        CircleId(realm.submit_action(&owner, &station, root, Action::CircleCreate).unwrap().0);
    for circle in [root, circle] {
        realm
            .submit_action(
                &owner,
                &station,
                circle,
                Action::MemberAdd { member, role: Role::Writer },
            )
            .unwrap();
    }
    let post = realm.submit_action(&agent, &partner, circle, Action::MessagePost).unwrap();
    let (key, expected) = (RecordKey::ZERO, ExpectedVersion::Any);
    for action in [
        Action::RecordPut { key, expected, hold_until: Some(u64::MAX), override_hold: false },
        Action::MessageRedact(MessageReference { author: member, post }),
        Action::MessagePost,
    ] {
        realm.submit_action(&agent, &partner, circle, action).unwrap();
    }
    let certified = realm.take_run(&station);
    let bodies = vec![Some(TestRealm::build_default_body()); certified.run.commits.len()];
    let evidence = [&station.evidence[..], &partner.evidence].concat();
    Sample { station, partner, owner, realm, certified, bodies, evidence }
});

/// Continues [`SAMPLE`] with each action of rules version 2. Its `run` starts at the genesis.
pub static VERSION_2_REALM: LazyLock<TestRealm> = LazyLock::new(|| {
    let (mut realm, station) = (SAMPLE.realm.clone(), &SAMPLE.station);
    realm.run = SAMPLE.certified.run.clone();
    let (key, expected, time) = (RecordKey::ZERO, ExpectedVersion::Any, realm.time);
    let writers = vec![SAMPLE.owner.get_identity().into(), SAMPLE.partner.id.into()];
    let policy = WritePolicy { writers: Selection::Only(writers), ..WritePolicy::default() };
    let task = TaskAttempt { key, expected, attempt: 1 };
    let actions = [
        Action::RecordCheck { key, expected },
        Action::CircleSetMaxHold { max_hold_ms: 1_000 },
        Action::RecordReserve { key, policy: Some(policy.clone()) },
        Action::RecordPut { key, expected, hold_until: None, override_hold: false },
        Action::RecordProtect { key, policy },
        Action::TaskClaim { task, hold_until: time + 1, is_last_attempt: false },
        Action::TaskExtend { task, hold_until: time + 2 },
        Action::TaskRelease { task, available_at: time + 3 },
    ];
    let root = realm.get_root_circle();
    let events = realm.build_transaction(&SAMPLE.owner, actions.map(|it| (root, it)), None);
    assert!(realm.commit_entries(station.admit_events(events)).iter().all(Result::is_ok));
    realm
});

/// The names and contents of the files of a directory.
pub struct DirectoryImage(Vec<(OsString, Vec<u8>)>);

impl DirectoryImage {
    /// Keeps the files that `write_files` creates in an empty directory.
    pub fn capture(write_files: impl FnOnce(&Path)) -> Self {
        let directory = TempDir::new().unwrap();
        write_files(directory.path());
        let entries = fs::read_dir(&directory).unwrap().map(Result::unwrap);
        let mut files: Vec<_> =
            entries.map(|entry| (entry.file_name(), fs::read(entry.path()).unwrap())).collect();
        files.sort();
        Self(files)
    }

    /// Writes the files to a new directory, with `mutation` applied to one of them.
    pub fn write_mutated(&self, file_index: u8, mutation: &Mutation) -> TempDir {
        let directory = TempDir::new().unwrap();
        for (name, content) in &self.0 {
            fs::write(directory.path().join(name), content).unwrap();
        }
        let (name, content) = &self.0[usize::from(file_index) % self.0.len()];
        fs::write(directory.path().join(name), mutation.apply_to(content)).unwrap();
        directory
    }
}
