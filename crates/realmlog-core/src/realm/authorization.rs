//! Rule V8: membership, role and scope.

use std::cell::LazyCell;

use foldhash::HashSet;
use realmlog_protocol::{
    Action, CircleId, CircleScope, Event, Identity, Membership, Permission, Rejection, Role,
    Selection, reject, require,
};

use super::{Candidate, RealmState};
use crate::VerifiedBundle;

impl RealmState {
    /// Checks that the holder of `bundle` may read `circle` now. Liveness is not checked.
    pub fn check_read(&self, bundle: &VerifiedBundle, circle: &CircleId) -> Result<(), Rejection> {
        let scope_verdict = self.check_scope(bundle, circle, Permission::Read);
        if scope_verdict.is_err() {
            self.check_realm_access(bundle)?;
        }
        // Scope comes first, so that an agent learns nothing about its person's other circles.
        scope_verdict?;
        self.find_membership(circle, &bundle.get_identity()).map(drop)
    }

    /// Checks that the holder of `bundle` may see the realm's head, name and settings, which a
    /// write-only agent needs too. Returns the person's role.
    pub fn check_realm_access(&self, bundle: &VerifiedBundle) -> Result<Role, Rejection> {
        let realm = self.get_realm();
        for VerifiedBundle { grant_id, grant, .. } in bundle.list_links() {
            let is_allowed = grant.scope.realms.has_match(|allowed| *allowed == realm);
            require!(is_allowed, OutOfScope, "grant {grant_id} does not allow realm {realm}");
        }
        Ok(self.find_membership(&realm.get_root_circle(), &bundle.get_identity())?.role)
    }

    pub(super) fn check_authorization(&self, candidate: Candidate<'_>) -> Result<(), Rejection> {
        let Candidate { event, facts, .. } = candidate;
        let role = self.get_required_role(event, &facts.bundle.get_identity());
        self.check_rights(candidate, role, event.action.get_permission())
    }

    /// Checks that the signer has `role` and `permission` in the event's circle.
    #[inline]
    pub(super) fn check_rights(
        &self,
        Candidate { event, facts, .. }: Candidate<'_>,
        role: Role,
        permission: Permission,
    ) -> Result<(), Rejection> {
        if permission != Permission::RealmCreate {
            let signer = facts.bundle.get_identity();
            let membership = self.find_membership(&event.circle, &signer)?;
            require!(
                membership.role >= role,
                InsufficientRole,
                "{} needs role {role} in circle {}, but {signer} is {}",
                if permission == event.action.get_permission() {
                    event.action.get_name()
                } else {
                    permission.as_str()
                },
                event.circle,
                membership.role
            );
            let (since, basis) = (membership.held_since[role as usize], event.basis.commit_number);
            require!(
                since <= basis,
                RoleNewerThanBasis,
                "{signer} has held role {role} only since commit {since}, after basis commit {basis}"
            );
        }
        self.check_scope(&facts.bundle, &event.circle, permission)
    }

    /// An unknown circle gives the same error as a circle that `member` is not in.
    pub fn find_membership(
        &self,
        circle: &CircleId,
        member: &Identity,
    ) -> Result<&Membership, Rejection> {
        self.get_membership(circle, member).ok_or_else(|| {
            let realm = self.get_realm();
            match self.get_membership(&realm.get_root_circle(), member) {
                Some(_) => reject!(NotCircleMember, "{member} is not a member of circle {circle}"),
                None => reject!(NotRealmMember, "{member} is not a member of realm {realm}"),
            }
        })
    }

    /// Returns the role that `signer` needs in the circle of `event`.
    pub fn get_required_role(&self, event: &Event, signer: &Identity) -> Role {
        let get_role = |member| {
            self.get_membership(&event.circle, member)
                .map_or(Role::Reader, |membership| membership.role)
        };
        match &event.action {
            Action::MemberLeave | Action::RecordCheck { .. } => Role::Reader,
            Action::MessageRedact(message) if message.author != *signer => Role::Admin,
            Action::RecordPut { override_hold: true, .. }
            | Action::RecordDelete { override_hold: true, .. }
            | Action::RecordReserve { .. }
            | Action::CircleSetMaxHold { .. }
            | Action::CircleCreate => Role::Admin,
            Action::MessagePost
            | Action::MessageEdit(_)
            | Action::MessageRedact(_)
            | Action::RecordPut { .. }
            | Action::RecordDelete { .. }
            | Action::RecordProtect { .. }
            | Action::TaskClaim { .. }
            | Action::TaskExtend { .. }
            | Action::TaskRelease { .. } => Role::Writer,
            Action::MemberAdd { role, .. } => Role::Admin.max(*role),
            Action::MemberSetRole { member, role } => Role::Admin.max(*role).max(get_role(member)),
            Action::MemberRemove { member } => Role::Admin.max(get_role(member)),
            Action::RealmCreate(_)
            | Action::RealmClose
            | Action::RealmUpgrade { .. }
            | Action::RealmTransfer(_)
            | Action::OrganizationRemove { .. } => Role::Owner,
        }
    }

    /// Checks that every grant of `bundle`'s chain allows `permission` in `circle`.
    pub fn check_scope(
        &self,
        bundle: &VerifiedBundle,
        circle: &CircleId,
        permission: Permission,
    ) -> Result<(), Rejection> {
        if bundle.chain.scope.allows_action(&self.log.realm, permission) {
            return Ok(());
        }
        let realm = self.get_realm();
        // One walk serves every item of every grant.
        let lineage = LazyCell::new(|| {
            let get_parent = |circle: &CircleId| self.get_circle(circle)?.parent;
            HashSet::from_iter(std::iter::successors(Some(*circle), get_parent))
        });
        let covers_circle = |allowed: &CircleScope| {
            allowed.circle == *circle
                || (allowed.include_descendants && lineage.contains(&allowed.circle))
        };
        for VerifiedBundle { grant_id, grant, .. } in bundle.list_links() {
            let scope = &grant.scope;
            require!(
                scope.actions.has_match(|allowed| *allowed == permission),
                OutOfScope,
                "grant {grant_id} does not allow {permission}"
            );
            if permission == Permission::RealmCreate {
                require!(
                    matches!((&scope.realms, &scope.circles), (Selection::Any, Selection::Any)),
                    OutOfScope,
                    "grant {grant_id} is limited to listed realms or circles, so it does not allow {permission}"
                );
            }
            require!(
                scope.realms.has_match(|allowed| *allowed == realm),
                OutOfScope,
                "grant {grant_id} does not allow realm {realm}"
            );
            require!(
                scope.circles.has_match(covers_circle),
                OutOfScope,
                "grant {grant_id} does not allow circle {circle}"
            );
        }
        Ok(())
    }
}
