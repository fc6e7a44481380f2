//! A mirror drops only what it can fetch again, and the realms that its own organization has given up.

use borsh::{BorshDeserialize, BorshSerialize};
use realmlog_core::RealmState;
use realmlog_ledger::{RealmHead, ReleasePolicy};
use realmlog_protocol::{OrganizationId, RealmId, decode, encode};

use crate::bodies::find_removed_organization;
use crate::context::Context;
use crate::error::Result;

/// The mirror's metadata that holds the [`Abandonment`] of each realm at the first start of a build
/// that drops history. Earlier builds promised to keep such realms. The zero id marks that start.
const EXEMPTION_METADATA_NAME: &str = "abandoned_before_dropping";

/// The ways in which the own organization has given up a realm.
#[derive(Clone, Copy, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct Abandonment {
    is_denied: bool,
    has_left: bool,
}

impl Context {
    pub(super) fn select_release_policy(&self, realm: &RealmId) -> ReleasePolicy {
        let Some(head) = self.ledgers.mirror.get_head(realm) else { return ReleasePolicy::Keep };
        // A proof of misbehaviour needs the log before it.
        if self.config.mirror_policy.kept_realms.contains(realm)
            || self.incidents.get_condition(realm).is_some()
        {
            return ReleasePolicy::Keep;
        }
        if self.ledgers.governed.get_commit_count(realm) <= head.number
            && self.can_fetch_from_former_station(&head)
        {
            return ReleasePolicy::ReleaseWhenShort;
        }
        let has_later_station = self.find_later_station(&head).is_some() && !self.is_denied(&head);
        // A transfer or a recovery imports all that the governed ledger lacks.
        match self.ledgers.governed.get_head(realm) {
            _ if has_later_station => {}
            // The realm's station still serves what the copy for a transfer lacks.
            _ if head.station != self.organization
                && self.ledgers.governed.has_incoming_copy(realm) => {}
            Some(governed_head)
                if [governed_head.station, head.station] == [self.organization; 2] =>
            {
                return ReleasePolicy::ReleaseValuesBefore(governed_head.number);
            }
            Some(governed_head) => return ReleasePolicy::ReleaseBefore(governed_head.number),
            None if head.station == self.organization => return ReleasePolicy::Keep,
            None => {}
        }
        let (current, exempt) = (self.find_abandonment(&head), self.read_exemption(realm));
        if (current.is_denied && !exempt.is_denied) || (current.has_left && !exempt.has_left) {
            ReleasePolicy::ReleaseNow
        } else if has_later_station || self.can_fetch_again(&head) || self.is_joining(&head) {
            match self.find_first_kept_commit(&head) {
                None => ReleasePolicy::ReleaseWhenShort,
                Some(0) => ReleasePolicy::Keep,
                Some(number) => ReleasePolicy::ReleaseBefore(number),
            }
        } else {
            ReleasePolicy::Keep
        }
    }

    pub(super) fn can_supply_history(&self, station: &OrganizationId) -> bool {
        self.find_archived_time(station).is_some()
    }

    /// Returns whether the log ends with the organization's removal or departure.
    pub(super) fn is_former_member(&self, head: &RealmHead) -> bool {
        let mirror = &self.ledgers.mirror;
        !self.is_member(&head.realm)
            && mirror.get_last_visible_commit(&head.realm, &self.organization) == Some(head.number)
    }

    /// A former member gets no bodies, and an absent station may never return.
    fn can_fetch_again(&self, head: &RealmHead) -> bool {
        self.is_member(&head.realm)
            && !self.is_denied(head)
            && self.can_supply_history(&head.station)
    }

    /// Returns whether the mirror is on its way to the commit that admits the organization, which
    /// may be more than a disk budget ahead. The log of a former member ends with its removal.
    fn is_joining(&self, head: &RealmHead) -> bool {
        let last_visible =
            self.ledgers.mirror.get_last_visible_commit(&head.realm, &self.organization);
        last_visible != Some(head.number)
            && !self.is_denied(head)
            && self.can_supply_history(&head.station)
    }

    /// A former station keeps the realm until this one has imported it and certified a commit.
    pub(super) fn can_fetch_from_former_station(&self, head: &RealmHead) -> bool {
        let find_station = |state: &RealmState| state.find_station_at(head.number);
        head.station == self.organization
            && !self.precedes_own_release(head)
            && self
                .ledgers
                .mirror
                .read_partial_state(&head.realm, find_station)
                .flatten()
                .is_some_and(|station| {
                    station != self.organization && self.can_supply_history(&station)
                })
    }

    pub(super) fn is_member(&self, realm: &RealmId) -> bool {
        self.ledgers.mirror.has_current_organization(realm, &self.organization)
    }

    fn is_denied(&self, head: &RealmHead) -> bool {
        let policy = &self.config.mirror_policy;
        policy.denied_realms.contains(&head.realm) || policy.denied_stations.contains(&head.station)
    }

    fn find_abandonment(&self, head: &RealmHead) -> Abandonment {
        let has_left = !self.is_member(&head.realm) && self.is_own_removal(head);
        // The denial of a station gives up no realm: it is also the remedy for a station that is gone.
        let is_denied = self.config.mirror_policy.denied_realms.contains(&head.realm);
        Abandonment { is_denied, has_left }
    }

    /// Another organization must not be able to erase this one's copy by removing it.
    fn is_own_removal(&self, head: &RealmHead) -> bool {
        let commit = self.ledgers.mirror.read_commit_without_bodies(&head.realm, head.number);
        let entries = commit.ok().flatten().map(|commit| commit.entries).unwrap_or_default();
        let last_removal = entries.iter().rfind(|entry| {
            find_removed_organization(entry) == Some(self.organization)
                && entry.event.circle == head.realm.get_root_circle()
        });
        last_removal
            .is_some_and(|entry| entry.admission.checkpoint.organization == self.organization)
    }

    fn read_exemption(&self, realm: &RealmId) -> Abandonment {
        let value = self.ledgers.mirror.get_realm_metadata(realm, EXEMPTION_METADATA_NAME);
        value.and_then(|value| decode(&value).ok()).unwrap_or_default()
    }

    /// Exempts what is abandoned at the first start, and at later ones ends the exemptions whose
    /// cause has ended.
    pub fn exempt_earlier_realms(&self) -> Result<()> {
        let mirror = &self.ledgers.mirror;
        let is_first_start =
            mirror.get_realm_metadata(&RealmId::ZERO, EXEMPTION_METADATA_NAME).is_none();
        let mut batch = mirror.begin_batch();
        for head in mirror.list_heads() {
            let (mut exemption, previous) =
                (self.find_abandonment(&head), self.read_exemption(&head.realm));
            exemption.is_denied &= is_first_start || previous.is_denied;
            exemption.has_left &= is_first_start || previous.has_left;
            if exemption != previous {
                batch.set_realm_metadata(
                    &head.realm,
                    EXEMPTION_METADATA_NAME,
                    Some(encode(&exemption).into()),
                )?;
            }
        }
        if is_first_start {
            batch.set_realm_metadata(
                &RealmId::ZERO,
                EXEMPTION_METADATA_NAME,
                Some(Default::default()),
            )?;
        }
        Ok(batch.finish().map(drop)?)
    }

    /// Replays the realms that were abandoned and are in use again, since they lack their record values.
    pub fn replay_resumed_realms(&self) -> Result<()> {
        let mirror = &self.ledgers.mirror;
        let mut realms = mirror.list_abandoned_realms();
        realms.retain(|realm| {
            // A recovery may have yet to import the mirror's commits.
            self.ledgers.governed.get_head(realm).is_none()
                && mirror.get_head(realm).is_some_and(|head| {
                    self.can_fetch_again(&head) && !self.is_ahead_of_station(&head)
                })
        });
        if realms.is_empty() {
            return Ok(());
        }
        let mut batch = mirror.begin_batch();
        realms.iter().try_for_each(|realm| batch.drop_realm(realm))?;
        batch.finish()?;
        self.resubscribe_to_all();
        Ok(())
    }
}
