//! Ends the holds and memberships of a revoked person.
//!
//! Only a person or a realm's admin can end a membership. The caller therefore binds a temporary
//! key to the person, which exists only in memory, and releases their holds and leaves each realm with it.

mod circle_succession;
mod holds;

use std::time::Duration;

use futures::{StreamExt, stream};
use realmlog_client::{
    CircleReference, Client, ControlCommit, GrantRequest, RealmList, Result, get_current_time,
};
use realmlog_protocol::{Action, ErrorCode, Grant, Identity, RealmId, Rejection, Scope};
use serde::Serialize;

use self::circle_succession::hand_over_circles;
use self::holds::{HoldReleaser, HoldReport};

const TEMPORARY_KEY_LIFETIME: Duration = Duration::from_secs(60 * 60);

const MAX_CONCURRENT_REALMS: usize = 64;

#[derive(Clone, Copy)]
pub struct RealmPlan {
    pub new_owner: Option<Identity>,
    pub keep_memberships: bool,
}

/// The result of leaving one realm.
#[derive(Serialize)]
pub struct RealmOutcome {
    pub realm: RealmId,
    /// Why the person is still a member, or may have further holds.
    pub error: Option<Rejection>,
    #[serde(flatten)]
    pub holds: HoldReport,
}

/// What the temporary key has done and found.
pub struct Departure {
    pub outcomes: Vec<RealmOutcome>,
    pub list: RealmList,
    /// Where the person holds records in realms that they had left before.
    pub former_holds: Vec<CircleReference>,
}

/// Returns whether `grant` has the terms of a temporary key, which outlives an interrupted command.
pub fn is_temporary_grant(grant: &Grant) -> bool {
    grant.is_offboarding_key(get_current_time())
}

/// Gives `request` the terms of a temporary key.
pub fn restrict_request(mut request: GrantRequest) -> GrantRequest {
    request.terms.delegation_depth = None;
    request.with_scope(Scope::for_offboarding()).with_lifetime(TEMPORARY_KEY_LIFETIME)
}

impl Departure {
    /// Returns whether the plan has been carried out in every realm of the person.
    pub fn is_complete(&self) -> bool {
        !self.list.is_incomplete && self.outcomes.iter().all(|outcome| outcome.error.is_none())
    }
}

/// Calls [`carry_out_plan`], and revokes the temporary key of `person`.
pub async fn offboard_realms(
    person: &Client,
    plan: RealmPlan,
    report_progress: impl Fn(usize),
) -> Result<(Departure, ControlCommit)> {
    let departure = carry_out_plan(person, plan, report_progress).await?;
    Ok((departure, person.revoke_grant(person.credential().grant_id()).await?))
}

/// Carries out `plan` in every open realm with the temporary key of `person`.
/// After each realm it calls `report_progress` with the number of realms.
pub async fn carry_out_plan(
    person: &Client,
    plan: RealmPlan,
    report_progress: impl Fn(usize),
) -> Result<Departure> {
    let list = list_final_realms(person).await?;
    let former_holds = person.list_former_realm_holds().await?;
    let open_views = list.realms.iter().filter(|view| !view.settings.closed);
    let realms = Vec::from_iter(open_views.map(|view| view.id));
    let realm_count = realms.len();
    let releaser = &HoldReleaser::new(person);
    let outcomes = stream::iter(realms).map(|realm| async move {
        let mut holds = HoldReport::default();
        let mut result = releaser.release_holds(realm, &mut holds).await;
        // After leaving, a repetition of the command could no longer release the holds.
        if !plan.keep_memberships && result.is_ok() {
            result = leave_realm(person, realm, plan.new_owner).await;
        }
        RealmOutcome { realm, error: result.err().map(|error| error.to_rejection()), holds }
    });
    let outcomes = outcomes
        .buffered(MAX_CONCURRENT_REALMS)
        .inspect(|_| report_progress(realm_count))
        .collect()
        .await;
    Ok(Departure { outcomes, list, former_holds })
}

/// Lists the realms of `person` once the partners' stations have stored the revocation. Until then,
/// a `realm.create` that was admitted earlier can still commit there.
async fn list_final_realms(person: &Client) -> Result<RealmList> {
    let list = person.get_current_realm_list().await?;
    let directory = person.list_organizations().await?;
    if list.is_incomplete || directory.len() < 2 {
        return Ok(list);
    }
    // The node delivers all its revocations, whatever the count.
    let mut stations = match person.wait_for_revocation(0).await {
        // Only a station without partners waits for its archive.
        Err(error) if error.code() == ErrorCode::StorageUnavailable => return Ok(list),
        result => result?.unreachable,
    };
    // A withdrawn partner never answers.
    stations.retain(|id| directory.iter().any(|organization| organization.id == *id));
    let mut list = person.get_current_realm_list().await?;
    stations.retain(|id| !list.unreachable_stations.contains(id));
    list.is_incomplete |= !stations.is_empty();
    list.unreachable_stations.extend(stations);
    Ok(list)
}

async fn leave_realm(person: &Client, realm: RealmId, new_owner: Option<Identity>) -> Result<()> {
    let send_departure = || person.send(realm, realm.get_root_circle(), Action::MemberLeave, "");
    let leave = async {
        hand_over_circles(person, realm, new_owner).await?;
        match send_departure().await {
            // Another owner or admin has left since the handover.
            Err(error) if error.code() == ErrorCode::LastOwner && new_owner.is_some() => {
                person.get_station_head(realm).await?;
                hand_over_circles(person, realm, new_owner).await?;
                send_departure().await
            }
            result => result,
        }
    };
    match leave.await {
        // The list came from a node that had not yet applied an earlier removal.
        Err(error) if error.code() == ErrorCode::NotRealmMember => Ok(()),
        result => result.map(drop),
    }
}
