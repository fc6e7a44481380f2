//! Bounds the open subscriptions, so that no signer or person can take all of a node's.

use foldhash::HashMap;
use realmlog_protocol::{AgentId, Grant, PersonId, Rejection, require};

const MAX_PER_NODE: usize = 32_768;
/// Covers the person's agents, which cost nothing to create.
const MAX_PER_PERSON: usize = 16_384;
const MAX_PER_SIGNER: usize = 4_096;

/// A set of subscriptions with a limit.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Group {
    Signer(PersonId, AgentId),
    Person(PersonId),
    Node,
}

/// The groups that one subscription counts in.
pub(super) struct Reservation([Group; 3]);

#[derive(Default)]
pub(super) struct SubscriptionCounts(HashMap<Group, usize>);

impl SubscriptionCounts {
    pub fn get_total(&self) -> usize {
        self.get_count(&Group::Node)
    }

    /// Counts a subscription of the subject of `grant`, or fails with `overloaded`.
    pub fn add_subscription(&mut self, grant: &Grant) -> Result<Reservation, Rejection> {
        self.check_capacity(grant, 1)?;
        let groups = list_limits(grant).map(|(group, ..)| group);
        groups.iter().for_each(|group| *self.0.entry(*group).or_default() += 1);
        Ok(Reservation(groups))
    }

    /// Fails with `overloaded` unless the subject of `grant` may open `count` more subscriptions.
    pub fn check_capacity(&self, grant: &Grant, count: usize) -> Result<(), Rejection> {
        for (group, limit, description) in list_limits(grant) {
            require!(
                self.get_count(&group) + count <= limit,
                Overloaded,
                "this node has reached its limit of {limit} subscriptions {description}"
            );
        }
        Ok(())
    }

    pub fn remove_subscription(&mut self, Reservation(groups): Reservation) {
        for group in groups {
            match self.get_count(&group) {
                0 | 1 => self.0.remove(&group),
                count => self.0.insert(group, count - 1),
            };
        }
    }

    fn get_count(&self, group: &Group) -> usize {
        self.0.get(group).copied().unwrap_or(0)
    }
}

fn list_limits(grant: &Grant) -> [(Group, usize, &'static str); 3] {
    [
        (Group::Signer(grant.person, grant.agent), MAX_PER_SIGNER, "for one signer"),
        (Group::Person(grant.person), MAX_PER_PERSON, "for one person and their agents"),
        (Group::Node, MAX_PER_NODE, "in total"),
    ]
}

#[cfg(test)]
mod tests {
    use realmlog_protocol::{GrantKind, GrantTerms, Hash, OrganizationId, SigningKey};

    use super::*;

    #[test]
    fn each_limit_applies_to_its_group_until_a_subscription_closes() {
        let terms = GrantTerms::new(GrantKind::Person, SigningKey::generate().public_key());
        let mut grant = Grant::new(OrganizationId(Hash::ZERO), None, terms);
        let (mut counts, mut reservations) = (SubscriptionCounts::default(), Vec::new());
        for (person, agent_count, expected_total) in [
            (1, 1, MAX_PER_SIGNER),
            (1, 9, MAX_PER_PERSON),
            (2, 9, MAX_PER_NODE),
            (3, 1, MAX_PER_NODE),
        ] {
            for agent in 0..agent_count {
                (grant.person, grant.agent) =
                    (PersonId(Hash([person; 32])), AgentId(Hash([agent; 32])));
                reservations.extend(std::iter::from_fn(|| counts.add_subscription(&grant).ok()));
            }
            assert_eq!(reservations.len(), expected_total);
        }
        reservations.into_iter().for_each(|reservation| counts.remove_subscription(reservation));
        assert!(counts.0.is_empty());
    }
}
