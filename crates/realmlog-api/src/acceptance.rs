//! Decides which of a person's realms a name may resolve to.
//!
//! Anyone can add a person to a realm and choose its name. Such a realm is *pending*, and is reached
//! only by id, until the person accepts it. The decisions are annotations, so every node agrees.

use std::sync::Weak;
use std::time::Duration;

use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_protocol::{Action, Entry, EventId, Identity, RealmId, Selection, Timestamp};

use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::reader::RealmSource;

const RETRY_DELAY: Duration = Duration::from_millis(50);
/// Bounds the search of [`RealmSource::has_admission_before`], which ends with a whole commit.
const MAX_SEARCHED_ENTRIES: usize = 1024;

/// Makes the record as early as possible, so that it includes no later invitation.
pub(crate) async fn record_earlier_realms_at_start(state: Weak<ApiState>) {
    while let Some(state) = state.upgrade()
        && state.record_earlier_realms().await.is_err()
    {
        drop(state);
        tokio::time::sleep(RETRY_DELAY).await;
    }
}

impl ApiState {
    /// Stores the head of each realm, once in the life of the organization. The memberships up to
    /// those heads come from a version that had no acceptance, and count as accepted.
    ///
    /// Commit times cannot tell them apart, because the inviter's station chooses those.
    pub(crate) async fn record_earlier_realms(&self) -> Result<()> {
        let marker = AnnotationKey::EarlierRealmsRecorded;
        let is_recorded = || self.read_annotation::<bool>(marker).map(|value| value.is_some());
        if is_recorded()? {
            return Ok(());
        }
        let time = self.station.read_authority().await?.get_time();
        let mut annotations = Vec::new();
        // An organization without grants has no person, and so no membership to wait for.
        if self.station.read_control_state(|control| control.list_grants().next().is_some()) {
            self.node.prepare_for_read().await;
            self.node.wait_for_catch_up(None).await?;
            if self.station.may_lack_realms() {
                annotations.push(AnnotationKey::EarlierRealmsTime.with_value(&time));
            }
        }
        if is_recorded()? {
            return Ok(());
        }
        for head in self.ledgers.list_heads() {
            annotations.push(AnnotationKey::EarlierRealmHead(head.realm).with_value(&head.number));
        }
        annotations.push(marker.with_value(&true));
        self.write_annotations(annotations).await
    }

    pub(crate) async fn store_acceptance(&self, person: Identity, realm: RealmId) -> Result<()> {
        let key = AnnotationKey::RealmAcceptance(person.person, realm);
        if self.read_annotation::<bool>(key)?.is_none() {
            self.write_annotations(vec![key.with_value(&true)]).await?;
        }
        Ok(())
    }
}

impl RealmSource<'_> {
    /// Returns whether the realm's name must not resolve for `bundle`, whose person is a member.
    pub fn is_pending(&self, bundle: &VerifiedBundle) -> Result<bool> {
        let (realm, identity) = (self.realm, bundle.get_identity());
        let (is_listed, member_since) = self.read_partial_state(|state| {
            let membership = state.find_membership(&realm.get_root_circle(), &identity)?;
            Ok((is_listed_in_scope(state, bundle), membership.get_join_number()))
        })?;
        let acceptance = AnnotationKey::RealmAcceptance(identity.person, realm);
        // Even its creator uses the predecessor's name until the acceptance.
        if !is_listed && let Some(predecessor) = self.find_continued_realm()? {
            return Ok(match self.api.station.find_successor(identity.person, predecessor)? {
                Some(successor) => successor != realm,
                None => self.api.read_annotation::<bool>(acceptance)?.is_none(),
            });
        }
        let is_accepted = is_listed
            || member_since == 0
            || self.api.read_annotation::<bool>(acceptance)?.is_some()
            || self.api.read_annotation(AnnotationKey::EarlierRealmHead(realm))?
                >= Some(member_since)
            || self.was_created_by(identity)?
            || (self.api.read_annotation(AnnotationKey::EarlierRealmsTime)?)
                .is_some_and(|time| self.has_admission_before(time, member_since));
        Ok(!is_accepted)
    }

    /// Returns whether `person`, for whom the realm is pending, may have accepted it in data that a
    /// recovery has lost. A station that backdates an invitation costs the person one confirmation.
    pub fn may_have_lost_acceptance(&self, person: Identity) -> Result<bool> {
        let Some(recovery) = self.api.find_unconfirmed_recovery(person.person)? else {
            return Ok(false);
        };
        let root_circle = self.realm.get_root_circle();
        let join_number = self.read_partial_state(|state| {
            Ok(state.find_membership(&root_circle, &person)?.get_join_number())
        })?;
        let header = self.ledger.read_commit_header(&self.realm, join_number);
        Ok(header.ok().flatten().is_none_or(|header| header.timestamp < recovery.time))
    }

    /// Returns whether this organization admitted an event before `time` whose basis includes commit
    /// `number`. That dates the commit without trust in the realm's station, which can forge neither.
    ///
    /// An unreadable commit ends the search, so that a silent source fails no realm list.
    fn has_admission_before(&self, time: Timestamp, number: u64) -> bool {
        let is_proof = |Entry { event, admission }: &Entry| {
            admission.checkpoint.organization == self.api.organization
                && admission.time < time
                && event.basis.commit_number >= number
        };
        let mut entry_count = 0;
        for later_number in number + 1.. {
            match self.ledger.read_commit_without_bodies(&self.realm, later_number) {
                Ok(Some(commit)) if commit.entries.iter().any(is_proof) => return true,
                Ok(Some(commit)) if commit.header.timestamp < time => {
                    entry_count += commit.entries.len().max(1);
                }
                _ => break,
            }
            if entry_count >= MAX_SEARCHED_ENTRIES {
                break;
            }
        }
        false
    }

    /// Unlike a membership since commit 0, this also holds for a creator who has left and returned.
    fn was_created_by(&self, identity: Identity) -> Result<bool> {
        let entry = self.ledger.read_event(&self.realm, &EventId(self.realm.0))?;
        Ok(entry.is_some_and(|entry| {
            matches!(&entry.entry.event.action, Action::RealmCreate(genesis) if genesis.owner == identity)
        }))
    }
}

/// Returns whether a grant of the chain names the realm or one of its circles.
fn is_listed_in_scope(state: &RealmState, bundle: &VerifiedBundle) -> bool {
    bundle.list_links().any(|link| match (&link.grant.scope.realms, &link.grant.scope.circles) {
        (Selection::Only(realms), _) => realms.contains(&state.get_realm()),
        (Selection::Any, Selection::Only(circles)) => {
            circles.iter().any(|item| state.get_circle(&item.circle).is_some())
        }
        (Selection::Any, Selection::Any) => false,
    })
}
