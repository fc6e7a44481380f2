//! Decides which of a person's realms a name may resolve to.
//!
//! Anyone can add a person to a realm and choose its name. Such a realm is *pending*, and is reached
//! only by id, until the person accepts it. The decisions are annotations, so every node agrees.

use std::sync::Weak;
use std::time::Duration;

use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_protocol::{Action, EventId, Identity, RealmId, Role, Selection};

use crate::ApiState;
use crate::annotations::AnnotationKey;
use crate::error::Result;
use crate::reader::RealmSource;

const RETRY_DELAY: Duration = Duration::from_millis(50);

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
        self.station.read_authority().await?;
        // An organization without grants has no person, and so no membership to wait for.
        if self.station.read_control_state(|control| control.list_grants().next().is_some()) {
            self.node.prepare_for_read().await;
            self.node.wait_for_catch_up(None).await?;
        }
        if is_recorded()? {
            return Ok(());
        }
        let heads = self.ledgers.list_heads().into_iter();
        let annotations =
            heads.map(|head| AnnotationKey::EarlierRealmHead(head.realm).with_value(&head.number));
        self.write_annotations(annotations.chain([marker.with_value(&true)]).collect()).await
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
        let (is_listed, member_since) = self.read_state(|state| {
            let membership = state.find_membership(&realm.get_root_circle(), &identity)?;
            Ok((is_listed_in_scope(state, bundle), membership.held_since[Role::Reader as usize]))
        })?;
        let acceptance = AnnotationKey::RealmAcceptance(identity.person, realm);
        let is_accepted = is_listed
            || member_since == 0
            || self.api.read_annotation::<bool>(acceptance)?.is_some()
            || self.api.read_annotation(AnnotationKey::EarlierRealmHead(realm))?
                >= Some(member_since)
            || self.was_created_by(identity)?;
        Ok(!is_accepted)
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
