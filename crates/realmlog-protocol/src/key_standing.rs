//! Whether a station key is current, retired or of a conflicting lineage.

use std::fmt;

use crate::{EvidenceId, KeyEpoch, OrganizationId};

/// The position of a station key in its organization's key hierarchy.
#[derive(Clone, Copy, Debug)]
pub struct KeyLineage<'a> {
    /// The evidence ids of the genesis and of each rotation up to the key's root. Never empty.
    pub roots: &'a [EvidenceId],
    pub key_epoch: KeyEpoch,
}

impl KeyLineage<'_> {
    pub fn get_organization(&self) -> OrganizationId {
        OrganizationId(self.roots[0].0)
    }
}

/// What a station key may do, from the most to the least.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyStanding {
    /// Nothing known supersedes it.
    Current,
    /// It was once the organization's key. It signs nothing new.
    Retired,
    /// Its root rotations differ from the organization's. It has never been the organization's key.
    Conflicting,
}

impl fmt::Display for KeyStanding {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Current => "current",
            Self::Retired => "a retired key epoch",
            Self::Conflicting => "under a root rotation that conflicts with the known ones",
        })
    }
}

/// Judges `key` against a `known` key of the same organization.
///
/// Key epochs are comparable only within one lineage: the holder of a retired root key can sign
/// its rotation again, and rotate on to any generation.
pub fn judge_key(key: KeyLineage<'_>, known: KeyLineage<'_>) -> KeyStanding {
    // Each rotation hashes its predecessor, so the last common generation decides.
    let generation = key.roots.len().min(known.roots.len()) - 1;
    if key.roots[generation] != known.roots[generation] {
        KeyStanding::Conflicting
    } else if key.key_epoch < known.key_epoch {
        KeyStanding::Retired
    } else {
        KeyStanding::Current
    }
}

#[cfg(test)]
mod tests {
    use super::KeyStanding::{Conflicting, Current, Retired};
    use super::*;
    use crate::Hash;

    #[test]
    fn key_epochs_are_compared_only_within_one_lineage() {
        let judge = |keys: [(&[u8], u32); 2]| {
            let roots = keys
                .map(|(ids, _)| Vec::from_iter(ids.iter().map(|id| EvidenceId(Hash([*id; 32])))));
            let [key, known] = [0, 1].map(|index| KeyLineage {
                roots: &roots[index],
                key_epoch: KeyEpoch {
                    root_generation: roots[index].len() as u32 - 1,
                    counter: keys[index].1,
                },
            });
            judge_key(key, known)
        };
        let known = (&[0, 1, 2][..], 5);
        for (key, expected) in [
            (known, Current),
            ((&[0, 1, 2], 6), Current),
            ((&[0, 1, 2, 3], 0), Current),
            ((&[0, 1, 2], 4), Retired),
            ((&[0, 1], u32::MAX), Retired),
            ((&[0], u32::MAX), Retired),
            ((&[0, 7], 0), Conflicting),
            ((&[0, 1, 7], 5), Conflicting),
            ((&[0, 7, 8, 9], 0), Conflicting),
        ] {
            assert_eq!(judge([key, known]), expected, "{key:?}");
        }
    }
}
