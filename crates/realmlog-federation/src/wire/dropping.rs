//! The frames that tell a mirror what it may drop.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_protocol::{Domain, OrganizationId, RealmId, Rejection, Timestamp, decode, encode};
use realmlog_transport::{Channel, Priority, ProtocolVersion};

use super::bounds;

/// Carries [`DroppingSummary`]s. Its priority puts the first one ahead of a session's heads.
pub const DROPPING_CHANNEL: Channel = Channel::new(38, Priority::High);

/// Replaces the sender's previous summary.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct DroppingSummary {
    /// The stations that can supply their history, in order, each with the commit time up to which it
    /// has archived. A station lists only itself. For a sibling, a gateway lists its peers.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub stations: Vec<(OrganizationId, Timestamp)>,
    /// For a sibling, the commits that their station cannot supply, in order.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub kept_commits: Vec<KeptCommits>,
    /// The realms whose coverage the times in `stations` do not show, in order. Encodings before
    /// `ProtocolVersion::V4` end before this list.
    #[borsh(deserialize_with = "bounds::read_list")]
    pub realms: Vec<RealmCoverage>,
}

impl DroppingSummary {
    /// Encodes the summary for a session of `version`.
    pub fn encode_frame(&self, version: ProtocolVersion) -> Vec<u8> {
        match version >= ProtocolVersion::V4 {
            true => encode(self),
            false => encode(&(&self.stations, &self.kept_commits)),
        }
    }

    /// Decodes the `payload` of a frame from a session of `version`.
    pub fn decode_frame(payload: &[u8], version: ProtocolVersion) -> Result<Self, Rejection> {
        match version >= ProtocolVersion::V4 {
            true => decode(payload),
            false => decode(&[payload, &encode(&Vec::<RealmCoverage>::new())].concat()),
        }
    }
}

/// What `sender` announces about a realm that it governs or has transferred.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct RealmCoverage {
    pub realm: RealmId,
    pub sender: OrganizationId,
    /// The realm's last station that `sender` knows of, or the zero id in [`Self::for_departure`].
    pub station: OrganizationId,
    /// The first commit number of the tenure to which the announced time of `sender` applies, or
    /// `u64::MAX` if it applies to none.
    pub tenure_start: u64,
    /// How many of the realm's commits the archive or the last backup of `sender` has.
    pub commit_count: u64,
}

impl RealmCoverage {
    /// Returns an entry that covers no commit.
    pub fn for_station(realm: RealmId, sender: OrganizationId, station: OrganizationId) -> Self {
        Self { realm, sender, station, tenure_start: u64::MAX, commit_count: 0 }
    }

    /// Returns the entry that says that `realm` has left `sender`. It has a hash instead of the realm's
    /// id, and names no station, so any organization may receive it.
    pub fn for_departure(realm: &RealmId, sender: OrganizationId) -> Self {
        let hash = Domain::StateKey.hash(&("departed realm", realm));
        Self::for_station(RealmId(hash), sender, OrganizationId::ZERO)
    }

    /// Returns whether the entry is one of [`Self::for_departure`].
    pub fn is_departure(&self) -> bool {
        self.station == OrganizationId::ZERO
    }
}

/// Commits that a mirror must keep for as long as its head is not after `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct KeptCommits {
    pub realm: RealmId,
    pub first_number: u64,
    pub last_number: u64,
}

/// Carries calls between siblings whose payload is a [`RealmId`] and whose answer is an optional
/// [`LaterStation`].
pub const STATION_CHANNEL: Channel = Channel::new(39, Priority::Normal);

/// The station that governs a realm's commit `last_number`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct LaterStation {
    pub station: OrganizationId,
    pub last_number: u64,
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::Hash;

    use super::*;

    fn build_summary() -> DroppingSummary {
        let (realm, sender) = (RealmId(Hash([1; 32])), OrganizationId(Hash([2; 32])));
        let entry =
            RealmCoverage { realm, sender, station: sender, tenure_start: 3, commit_count: 4 };
        DroppingSummary {
            stations: vec![(sender, 5)],
            kept_commits: vec![KeptCommits { realm, first_number: 6, last_number: 7 }],
            realms: vec![entry],
        }
    }

    #[test]
    fn released_versions_exchange_no_realms() {
        let summary = build_summary();
        for version in [ProtocolVersion::V2, ProtocolVersion::V3] {
            let frame = summary.encode_frame(version);
            assert_eq!(frame.len(), (4 + 40) + (4 + 48));
            let expected = DroppingSummary { realms: Vec::new(), ..summary.clone() };
            assert_eq!(DroppingSummary::decode_frame(&frame, version).unwrap(), expected);
        }
    }

    #[test]
    fn mutated_frame_is_refused_or_canonical() {
        for version in [ProtocolVersion::V3, ProtocolVersion::V4] {
            let frame = build_summary().encode_frame(version);
            for index in 0..frame.len() {
                assert!(DroppingSummary::decode_frame(&frame[..index], version).is_err());
                for byte in 0..=u8::MAX {
                    let mut mutated = frame.clone();
                    mutated[index] = byte;
                    if let Ok(summary) = DroppingSummary::decode_frame(&mutated, version) {
                        assert_eq!(summary.encode_frame(version), mutated);
                    }
                }
            }
        }
    }
}
