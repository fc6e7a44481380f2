//! Encodes the list of entries at the end of a proposal.
//!
//! Format 1 is the Borsh encoding of `Vec<(Entry, Option<Body>)>`. Format 2 omits what an admission
//! shares with the one before it, which is most of it within one signature's group.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::BoxedEntry;
use realmlog_crypto::MerklePath;
use realmlog_protocol::{Admission, BatchSignature, Body, Entry};

/// The entries that are hashed together.
const PART_ENTRIES: usize = 192;

/// The first byte of a proposal.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
#[borsh(use_discriminant = true)]
pub(crate) enum ProposalFormat {
    /// Only in logs that version 0.1.0 wrote.
    Plain = 1,
    Compact = 2,
}

/// Consecutive entries of a proposal, and their bodies.
pub(super) type Part = (Vec<BoxedEntry>, Vec<Option<Body>>);

/// Appends `entries` in format 2.
pub(super) fn encode_entries<'a>(
    entries: impl ExactSizeIterator<Item = (&'a Entry, &'a Option<Body>)>,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    (entries.len() as u32).serialize(output)?;
    let mut previous = None;
    for (Entry { event, admission }, body) in entries {
        event.serialize(output)?;
        match previous.replace(admission) {
            Some(previous) => encode_difference(admission, previous, output)?,
            None => admission.serialize(output)?,
        }
        body.serialize(output)?;
    }
    Ok(())
}

pub(crate) fn decode_parts(format: ProposalFormat, mut input: &[u8]) -> io::Result<Vec<Part>> {
    let (entry_count, mut parts) = (read_value::<u32>(&mut input)? as usize, Vec::<Part>::new());
    for first_index in (0..entry_count).step_by(PART_ENTRIES) {
        let length = PART_ENTRIES.min(entry_count - first_index);
        let (mut entries, mut bodies): Part =
            (Vec::with_capacity(length), Vec::with_capacity(length));
        for _ in 0..length {
            let event = read_value(&mut input)?;
            let previous = entries.last().or_else(|| parts.last()?.0.last());
            let admission = match previous.filter(|_| format == ProposalFormat::Compact) {
                Some(previous) => decode_difference(&previous[0].admission, &mut input)?,
                None => read_value(&mut input)?,
            };
            entries.push(Box::new([Entry { event, admission }]));
            bodies.push(read_value(&mut input)?);
        }
        parts.push((entries, bodies));
    }
    borsh::from_slice(input).map(|()| parts)
}

fn read_value<T: BorshDeserialize>(input: &mut &[u8]) -> io::Result<T> {
    T::deserialize(input)
}

fn select_changed<'a, T: PartialEq>(value: &'a T, previous: &T) -> Option<&'a T> {
    (value != previous).then_some(value)
}

/// Writes each field as an `Option`, and the path without the suffix that `previous` shares.
fn encode_difference(
    admission: &Admission,
    previous: &Admission,
    output: &mut Vec<u8>,
) -> io::Result<()> {
    let BatchSignature { signature, path } = &admission.batch;
    select_changed(&admission.checkpoint, &previous.checkpoint).serialize(output)?;
    select_changed(&admission.time, &previous.time).serialize(output)?;
    select_changed(signature, &previous.batch.signature).serialize(output)?;
    let pairs = path.siblings.iter().rev().zip(previous.batch.path.siblings.iter().rev());
    let shared_count = pairs.take(u8::MAX.into()).take_while(|(left, right)| left == right).count();
    let own_siblings = &path.siblings[..path.siblings.len() - shared_count];
    (path.directions, shared_count as u8, own_siblings).serialize(output)
}

fn decode_difference(previous: &Admission, input: &mut &[u8]) -> io::Result<Admission> {
    let checkpoint = read_value::<Option<_>>(input)?.unwrap_or(previous.checkpoint);
    let time = read_value::<Option<_>>(input)?.unwrap_or(previous.time);
    let signature = read_value::<Option<_>>(input)?.unwrap_or(previous.batch.signature);
    let (directions, shared_count, own_count): (u32, u8, u32) = read_value(input)?;
    let previous_siblings = &previous.batch.path.siblings;
    let first_shared_index = previous_siblings.len().checked_sub(shared_count.into());
    let mut siblings = Vec::with_capacity(previous_siblings.len());
    for _ in 0..own_count {
        siblings.push(read_value(input)?);
    }
    siblings.extend(&previous_siblings[first_shared_index.ok_or(io::ErrorKind::InvalidData)?..]);
    let batch = BatchSignature { signature, path: MerklePath { directions, siblings } };
    Ok(Admission { checkpoint, time, batch })
}

#[cfg(test)]
mod tests {
    use realmlog_core::testing::{TestOrganization, TestRealm};
    use realmlog_protocol::{Action, Signable, encode};

    use super::*;

    /// Returns entries of two organizations, in admission groups of 1 to 24.
    fn build_entries() -> Vec<(Entry, Option<Body>)> {
        let mut entries = Vec::new();
        for seed in 0..2 {
            let mut organization = TestOrganization::new(seed, &Default::default());
            let owner = organization.add_person();
            let mut realm = TestRealm::create(&organization, &owner, &organization);
            let circle = realm.get_root_circle();
            for length in 1..=24 {
                let sign_post =
                    |_| realm.build_event(&owner, circle, Action::MessagePost).sign(&owner.key);
                let admitted = organization.admit_events((0..length).map(sign_post).collect());
                let body = (length % 2 == 0).then(TestRealm::build_default_body);
                entries.extend(admitted.into_iter().map(|entry| (entry, body.clone())));
            }
        }
        entries
    }

    #[test]
    fn both_formats_restore_every_entry_and_refuse_a_truncated_list() {
        let entries = build_entries();
        let (plain, mut compact) = (encode(&entries), Vec::new());
        encode_entries(entries.iter().map(|(entry, body)| (entry, body)), &mut compact).unwrap();
        assert!(compact.len() + 180 * entries.len() < plain.len());
        for (format, bytes) in [(ProposalFormat::Plain, plain), (ProposalFormat::Compact, compact)]
        {
            let parts = decode_parts(format, &bytes).unwrap().into_iter();
            assert!(
                parts
                    .flat_map(|(entries, bodies)| entries
                        .into_iter()
                        .flat_map(|entry| *entry)
                        .zip(bodies))
                    .eq(entries.clone())
            );
            assert!((0..2000).all(|length| decode_parts(format, &bytes[..length]).is_err()));
        }
    }
}
