//! The sources of one attempt to fetch bodies, and the time that each may take.

use std::time::Duration;

use foldhash::HashMap;
use realmlog_transport::Link;

/// The total time of a member's responses without a body, once the station has answered.
const MAX_UNPRODUCTIVE_DURATION: Duration = Duration::from_secs(30);

/// The sources that have not failed, in the order in which they are asked.
pub(super) struct BodySources {
    pub links: Vec<Link>,
    /// The station that holds every body that is not gone.
    authority: Option<Link>,
    unproductive_durations: HashMap<Link, Duration>,
}

impl BodySources {
    pub fn new(mut links: Vec<Link>, authority: Option<Link>) -> Self {
        links.sort_by_key(|link| Some(*link) != authority);
        links.dedup();
        Self { links, authority, unproductive_durations: HashMap::default() }
    }

    /// Returns the time for the next response of `source`. It is limited only for a member that is asked
    /// for bodies which the station lacks.
    pub fn get_timeout(&self, source: Link) -> Duration {
        let has_authority_answered =
            self.links.first() == self.authority.as_ref() && Some(source) != self.authority;
        if !has_authority_answered || matches!(source, Link::Sibling(_)) {
            return Duration::MAX;
        }
        let used = self.unproductive_durations.get(&source).copied().unwrap_or_default();
        MAX_UNPRODUCTIVE_DURATION.saturating_sub(used)
    }

    pub fn record_unproductive_response(&mut self, source: Link, duration: Duration) {
        *self.unproductive_durations.entry(source).or_default() += duration;
    }

    pub fn remove_source(&mut self, source: Link) {
        self.links.retain(|link| *link != source);
    }
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{Hash, OrganizationId};

    use super::*;

    #[test]
    fn member_has_a_timeout_only_after_the_station_has_answered() {
        let [member, station] = [1, 2].map(|id| Link::Organization(OrganizationId(Hash([id; 32]))));
        let mut sources = BodySources::new(vec![member, station], Some(station));
        assert_eq!(sources.links, [station, member]);
        sources.record_unproductive_response(member, MAX_UNPRODUCTIVE_DURATION);
        assert_eq!(sources.get_timeout(station), Duration::MAX);
        assert_eq!(sources.get_timeout(member), Duration::ZERO);
        sources.remove_source(station);
        assert_eq!(sources.get_timeout(member), Duration::MAX);
    }
}
