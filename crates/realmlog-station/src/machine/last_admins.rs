//! Refuses an offboarding's `member.leave` that would leave a circle's members without an admin.
//!
//! The command checks that itself, but another admin can leave between its check and its commit.

use foldhash::HashSet;
use realmlog_core::RealmState;
use realmlog_protocol::{Action, CircleId, GrantKind, Identity, Role, Scope, reject};

use super::{Applied, Failure, GroupedEntries, Machine, StationState};

impl Machine {
    /// Judges by the state before the proposal, without the admins that its earlier entries may remove.
    pub(super) fn refuse_last_admin_departures(
        &self,
        entries: &GroupedEntries,
        applied: &mut Applied,
    ) -> Result<(), Failure> {
        let version = StationState::INTEGRITY_VERSION;
        if !entries.members.iter().any(|member| member.is_departure)
            || !self.shared.state.read().has_machine_version(&self.ledger, version)?
        {
            return Ok(());
        }
        // This check precedes that of the chain's scopes, so its refusal must not reach an agent.
        let includes_agents = !(self.shared.state.read())
            .has_machine_version(&self.ledger, StationState::RELEASE_0_4_VERSION)?;
        let (mut removed_persons, mut removed_organizations) =
            (HashSet::default(), HashSet::default());
        for (member, verdict) in entries.members.iter().zip(&mut applied.entry_verdicts) {
            let (realm, entry) = entries.get_entry(member);
            let (bundle, signer) = (entry.get_bundle(), entry.get_bundle().get_identity());
            match entry.get_event().action {
                _ if verdict.is_err() => {}
                Action::MemberLeave
                    if bundle.grant.scope == Scope::for_offboarding()
                        && (includes_agents || bundle.grant.kind == GrantKind::Person) =>
                {
                    let is_removed = |admin: &Identity| {
                        removed_persons.contains(&(realm, *admin))
                            || removed_organizations.contains(&(realm, admin.organization))
                    };
                    let find =
                        |state: &RealmState| find_unmanaged_circle(state, &signer, is_removed);
                    match self.ledger.read_partial_state(realm, find).flatten() {
                        Some(circle) => {
                            *verdict = Err(reject!(
                                LastOwner,
                                "{signer} is the last admin of circle {circle}, which has other members"
                            ))
                        }
                        None => _ = removed_persons.insert((realm, signer)),
                    }
                }
                Action::MemberLeave => _ = removed_persons.insert((realm, signer)),
                Action::MemberSetRole { role, .. } if role >= Role::Admin => {}
                Action::MemberSetRole { member, .. } | Action::MemberRemove { member } => {
                    removed_persons.insert((realm, member));
                }
                Action::OrganizationRemove { organization } => {
                    removed_organizations.insert((realm, organization));
                }
                _ => {}
            }
        }
        Ok(())
    }
}

/// Returns the lowest id of a child circle that has a member below role admin, and in which
/// `is_removed` holds for every admin but `signer`.
fn find_unmanaged_circle(
    state: &RealmState,
    signer: &Identity,
    is_removed: impl Fn(&Identity) -> bool,
) -> Option<CircleId> {
    let circles = state.list_circles().filter(|(_, circle)| {
        let list_others = || circle.members.iter().filter(|(member, _)| *member != signer);
        circle.parent.is_some()
            && circle.members.get(signer).is_some_and(|own| own.role >= Role::Admin)
            && list_others().all(|(member, other)| other.role < Role::Admin || is_removed(member))
            && list_others().any(|(_, other)| other.role < Role::Admin)
    });
    circles.map(|(id, _)| *id).min()
}
