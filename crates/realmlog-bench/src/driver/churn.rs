//! Grants, revocations, membership changes and new realms during a run.

use std::slice;
use std::sync::Arc;

use anyhow::Result;
use bytes::Bytes;
use rand::RngExt;
use rand::seq::IndexedRandom;
use realmlog_client::ClientError;
use realmlog_protocol::{Action, Identity, Role};

use super::population::Member;
use super::{Draw, EventContext, EventResult, FailedEvent, Signer, Worker};
use crate::model::topology::RealmPlan;
use crate::observer::EventClass;
use crate::workload::{ChurnKind, ContentKind, format_key};

impl Worker {
    /// Performs one churn operation. It is counted if it applied to the drawn realm and completed.
    pub(super) async fn apply_churn(&self, kind: ChurnKind, mut draw: Draw) {
        let result = match kind {
            ChurnKind::AgentGrant => self.grant_key(true, &mut draw).await,
            ChurnKind::PersonGrant => self.grant_key(false, &mut draw).await,
            ChurnKind::AgentRevocation => self.revoke_key(true, &mut draw).await,
            ChurnKind::PersonRevocation => self.revoke_key(false, &mut draw).await,
            ChurnKind::RealmMemberAdd => self.add_any_member(&mut draw).await.map(|()| true),
            ChurnKind::RealmMemberRemove => self.remove_member(&mut draw).await,
            ChurnKind::CircleMemberChange => self.change_circle_member(&mut draw).await,
            ChurnKind::RealmCreation => self.create_bilateral_realm(&mut draw).await.map(|()| true),
        };
        self.record_operation(&format_key(kind), result.map(usize::from), &draw);
    }

    /// Counts completed operations, or a failed control request. `submit_events` counts failed realm events itself.
    pub(super) fn record_operation(&self, name: &str, completed_count: Result<usize>, draw: &Draw) {
        let (mut tally, Draw { scheduled_time, organization, .. }) = (self.tally.lock(), draw);
        match completed_count.map_err(|error| error.downcast_ref().map(ClientError::code)) {
            Ok(count) => tally.count_operations(name, count),
            Err(Some(code)) => {
                let failure = FailedEvent {
                    scheduled_time: *scheduled_time,
                    organization: *organization,
                    station: *organization,
                    code,
                };
                tally.failed_events.push(failure);
            }
            Err(None) => {}
        }
    }

    async fn grant_key(&self, is_agent: bool, draw: &mut Draw) -> Result<bool> {
        let issuer = match is_agent {
            true => self.draw_person(draw),
            false => Some(self.driver.lock_population(draw.organization).administrator.clone()),
        };
        let Some(signer) = self.issue_grants(issuer.as_slice()).await?.pop() else {
            return Ok(false);
        };
        let mut population = self.driver.lock_population(draw.organization);
        population.add_signer(&signer, &mut draw.rng);
        population.add_new_person(signer.get_person_index());
        Ok(true)
    }

    /// Revokes an active key. The key submits one event beside the revocation, which measures
    /// enforcement, and one directly after it, which must be refused.
    async fn revoke_key(&self, is_agent: bool, draw: &mut Draw) -> Result<bool> {
        let context = {
            let mut population = self.driver.lock_population(draw.organization);
            let signer =
                population.draw_signer(&self.driver.model, draw.realm, is_agent, &mut draw.rng);
            let signer = signer.filter(|signer| {
                signer.is_agent() == is_agent && signer.get_revocation_submit_time().is_none()
            });
            signer.map(|signer| {
                EventContext::new(
                    &signer,
                    self.driver.get_realm(draw.realm),
                    EventClass::Administration,
                )
            })
        };
        let Some(context) = context else { return Ok(false) };
        let revocation = self.revoke_grants(slice::from_ref(&context.signer));
        tokio::join!(revocation, self.post_message(context.clone(), draw)).0?;
        let context = EventContext { class: EventClass::Invalid, ..context };
        self.driver.lock_population(draw.organization).add_revoked_context(context.clone());
        Ok(self.post_message(context, draw).await.is_err())
    }

    /// Adds a person of the drawn organization to the drawn realm, and grants one first if all are members.
    pub(super) async fn add_any_member(&self, draw: &mut Draw) -> Result<()> {
        let person = self
            .driver
            .lock_population(draw.organization)
            .reserve_new_member(draw.realm, &mut draw.rng);
        let person = match person {
            Some(person) => person,
            None => self.grant_future_members(1, draw).await?[0],
        };
        self.add_member(person, draw).await
    }

    /// Grants `count` persons and reserves them for the drawn realm.
    pub(super) async fn grant_future_members(
        &self,
        count: usize,
        draw: &mut Draw,
    ) -> Result<Vec<usize>> {
        let administrator = self.driver.lock_population(draw.organization).administrator.clone();
        let signers = self.issue_grants(&vec![administrator; count]).await?;
        let mut population = self.driver.lock_population(draw.organization);
        for signer in &signers {
            population.add_signer(signer, &mut draw.rng);
            population.begin_addition(draw.realm, signer.get_person_index());
        }
        Ok(signers.iter().map(|signer| signer.get_person_index()).collect())
    }

    /// Adds the reserved `person` to the drawn realm. The person's newest key then posts a message.
    pub(super) async fn add_member(&self, person: usize, draw: &mut Draw) -> Result<()> {
        let identity = self.driver.lock_population(draw.organization).persons[person]
            .signer
            .credential
            .identity();
        let min_commit_number = self
            .change_membership(draw.realm, None, create_addition(identity))
            .await?
            .commit_number;
        let context = {
            let mut population = self.driver.lock_population(draw.organization);
            population.activate_member(
                draw.realm,
                person,
                Member { min_commit_number, ..Member::default() },
                &mut draw.rng,
            );
            let person = &population.persons[person];
            let signer = person.agents.last().unwrap_or(&person.signer);
            EventContext::new(signer, self.driver.get_realm(draw.realm), EventClass::Administration)
        };
        // A refusal is counted by `submit_events`, and the member has been added either way.
        let _ = self.post_message(context, draw).await;
        Ok(())
    }

    /// Removes a member. An organization's last member is replaced, so the realm's fan-out stays constant.
    async fn remove_member(&self, draw: &mut Draw) -> Result<bool> {
        let Some(signer) = self.draw_person(draw) else { return Ok(false) };
        if self
            .driver
            .lock_population(draw.organization)
            .list_stable_members(draw.realm)
            .nth(1)
            .is_none()
        {
            self.add_any_member(draw).await?;
        }
        if !self
            .driver
            .lock_population(draw.organization)
            .begin_removal(draw.realm, signer.get_person_index())
        {
            return Ok(false);
        }
        self.change_membership(
            draw.realm,
            None,
            Action::MemberRemove { member: signer.credential.identity() },
        )
        .await?;
        self.driver
            .lock_population(draw.organization)
            .complete_removal(draw.realm, signer.get_person_index());
        Ok(true)
    }

    /// Adds a member to a circle or removes it from one. If the drawn realm has no circles, another realm of the person is used.
    async fn change_circle_member(&self, draw: &mut Draw) -> Result<bool> {
        let Some(signer) = self.draw_person(draw) else { return Ok(false) };
        let Some((realm, circle, is_addition)) = self.begin_circle_change(&signer, draw) else {
            return Ok(false);
        };
        let identity = signer.credential.identity();
        let action = if is_addition {
            create_addition(identity)
        } else {
            Action::MemberRemove { member: identity }
        };
        let committed = self.change_membership(realm, Some(circle), action).await?;
        if let Some(member) = self
            .driver
            .lock_population(draw.organization)
            .get_member(realm, signer.get_person_index())
        {
            member.is_changing = false;
            if is_addition {
                member.circles.push(circle);
                member.min_commit_number = committed.commit_number;
            }
        }
        Ok(true)
    }

    /// Returns the realm, the circle and whether the person joins it.
    fn begin_circle_change(&self, person: &Signer, draw: &mut Draw) -> Option<(usize, u16, bool)> {
        let (plans, mut population) =
            (&self.driver.model.topology.realms, self.driver.lock_population(draw.organization));
        let mut realms = [draw.realm]
            .into_iter()
            .chain(population.persons[person.get_person_index()].realms.iter().copied());
        let realm = realms.find(|realm| !plans[*realm].circle_parents.is_empty())?;
        let member = population
            .get_member(realm, person.get_person_index())
            .filter(|member| !member.is_changing)?;
        member.is_changing = true;
        let own_circle =
            member.circles.choose(&mut draw.rng).copied().filter(|_| draw.rng.random());
        let circle = own_circle
            .unwrap_or_else(|| draw.rng.random_range(0..plans[realm].circle_parents.len() as u16));
        if let Some(highest_missing) = list_ancestors(&plans[realm], circle)
            .filter(|ancestor| !member.circles.contains(ancestor))
            .last()
        {
            return Some((realm, highest_missing, true));
        }
        member.circles.retain(|other| {
            list_ancestors(&plans[realm], *other).all(|ancestor| ancestor != circle)
        });
        member.last_post = None;
        person.mark_removal_submitted();
        Some((realm, circle, false))
    }

    async fn create_bilateral_realm(&self, draw: &mut Draw) -> Result<()> {
        let organization_count = self.driver.model.topology.organizations.len();
        let partner = (draw.organization + draw.rng.random_range(1..organization_count.max(2)))
            % organization_count;
        let genesis =
            self.driver.sign_genesis(draw.organization, self.driver.model.topology.realms.len());
        let (owner, realm) = (genesis.context.signer.clone(), genesis.context.realm.clone());
        self.submit_event(genesis).await?;
        if partner != draw.organization {
            let addition =
                create_addition(self.driver.get_realm_owner(partner).credential.identity());
            self.submit_event(
                EventContext::new(&owner, &realm, EventClass::Administration)
                    .sign_event(addition, Bytes::new()),
            )
            .await?;
            realm.add_organization(partner);
        }
        Ok(())
    }

    /// Has the realm's owner sign and submit `action`.
    pub async fn change_membership(
        &self,
        realm: usize,
        circle: Option<u16>,
        action: Action,
    ) -> EventResult {
        let realm = self.driver.get_realm(realm);
        let context = EventContext::new(
            self.driver.get_realm_owner(realm.station),
            realm,
            EventClass::Administration,
        );
        self.submit_event(
            context.with_circle(realm.get_circle_id(circle)).sign_event(action, Bytes::new()),
        )
        .await
    }

    async fn post_message(&self, context: EventContext, draw: &mut Draw) -> EventResult {
        let body = self.driver.model.operations.draw_body(ContentKind::Message, &mut draw.rng);
        self.submit_event(context.sign_event(Action::MessagePost, body)).await
    }

    /// Draws a signer like traffic and returns its person.
    fn draw_person(&self, draw: &mut Draw) -> Option<Arc<Signer>> {
        let mut population = self.driver.lock_population(draw.organization);
        let person = self.driver.draw_signer(&mut population, draw)?.get_person_index();
        Some(population.persons[person].signer.clone())
    }
}

/// Returns the action that adds `member` as a writer.
pub(super) fn create_addition(member: Identity) -> Action {
    Action::MemberAdd { member, role: Role::Writer }
}

/// Lists `circle` and then its ancestors below the root circle.
pub(super) fn list_ancestors(plan: &RealmPlan, circle: u16) -> impl Iterator<Item = u16> + '_ {
    std::iter::successors(Some(circle), |circle| plan.circle_parents[usize::from(*circle)])
}
