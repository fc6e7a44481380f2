"""The table of actions: required roles, preconditions and effects."""

from dataclasses import dataclass, replace
from typing import get_args

from . import objects
from .borsh import U32, encode_value
from .evidence import Evidence
from .hashing import Domain, compute_hash
from .objects import Actor, CommitHeader, Event, Identity, Permission, Role
from .state import Circle, State
from .verdicts import check_rule, override_code

MAX_COMMIT_ENTRIES = 4096
_MAX_CIRCLE_DEPTH = 16
_MAX_CIRCLES = 4096
_MAX_MEMBERS = 100_000


def get_required_role(state: State, event: Event, signer: Identity) -> Role:
    """Returns the role in the circle of `event` that `signer` needs."""
    match event.action:
        case objects.MemberAdd(role=role):
            return max(Role.ADMIN, role)
        case objects.MemberSetRole(member=member, role=role):
            return max(Role.ADMIN, role, state.roles.get((event.circle, member), Role.READER))
        case objects.MemberRemove(member=member):
            return max(Role.ADMIN, state.roles.get((event.circle, member), Role.READER))
        case objects.MemberLeave() | objects.RecordCheck():
            return Role.READER
        case objects.CircleCreate() | objects.RecordReserve() | objects.CircleSetMaxHold():
            return Role.ADMIN
        case objects.RecordProtect() | objects.TaskAction():
            return Role.WRITER
        case objects.MessagePost() | objects.MessageEdit():
            return Role.WRITER
        case objects.MessageRedact(author=author):
            return Role.WRITER if author == signer else Role.ADMIN
        case objects.RecordPut() | objects.RecordDelete():
            return Role.ADMIN if event.action.override_hold else Role.WRITER
        case _:
            return Role.OWNER


def get_permission(action: objects.Action) -> Permission:
    """Returns what every scope of the signer's chain must allow."""
    match action:
        case objects.RecordProtect() | objects.TaskAction():
            return Permission.RECORD_PUT
        case objects.RecordReserve() | objects.CircleSetMaxHold():
            return Permission.MEMBER_SET_ROLE
        case _:
            return Permission(get_args(objects.Action).index(type(action)))


@dataclass(frozen=True)
class Transition:
    """Applies one event to `state`, a copy that the caller discards after a rejection."""

    evidence: Evidence
    header: CommitHeader
    event: Event
    actor: Actor
    state: State

    def apply_action(self) -> None:
        """Checks and applies the action, unless `RecordTransition` does."""
        state, action = self.state, self.event.action
        match action:
            case objects.RealmCreate():
                check_rule(action.owner == self.actor.identity, "invalid_genesis")
                self._create_circle(Circle(None, 0))
            case objects.RealmClose():
                state.settings = replace(state.settings, closed=True)
            case objects.RealmUpgrade():
                check_rule(action.rules_version > state.settings.rules_version, "invalid_upgrade")
                state.settings = replace(state.settings, rules_version=action.rules_version)
            case objects.RealmTransfer():
                self._transfer_realm(action)
            case objects.MemberAdd():
                self._add_member(action)
            case objects.MemberSetRole():
                check_rule((self.event.circle, action.member) in state.roles, "unknown_member")
                state.roles[self.event.circle, action.member] = action.role
            case objects.MemberRemove():
                self._remove_member(action.member)
            case objects.MemberLeave():
                self._remove_member(self.actor.identity)
            case objects.OrganizationRemove():
                self._remove_organization(action.organization)
            case objects.CircleCreate():
                parent = self.event.circle
                self._create_circle(Circle(parent, state.circles[parent].depth + 1))
            case objects.MessageEdit():
                check_rule(action.author == self.actor.identity, "not_author")
        root_roles = [role for key, role in state.roles.items() if key[0] == self.header.realm]
        check_rule(Role.OWNER in root_roles, "last_owner")

    def _create_circle(self, circle: Circle) -> None:
        check_rule(circle.depth <= _MAX_CIRCLE_DEPTH, "limit_exceeded")
        check_rule(len(self.state.circles) < _MAX_CIRCLES, "limit_exceeded")
        circle_id = compute_hash(Domain.EVENT, self.event)
        self.state.circles[circle_id] = circle
        self.state.roles[circle_id, self.actor.identity] = Role.OWNER

    def _transfer_realm(self, action: objects.RealmTransfer) -> None:
        settings, tenure = self.state.settings, encode_value(U32, action.tenure)
        leaf = compute_hash(Domain.TRANSFER_ACCEPTANCE, self.header.realm, action.station, tenure)
        check_rule(action.station != settings.station, "invalid_transfer")
        check_rule(action.tenure == settings.tenure + 1, "invalid_transfer")
        with override_code("invalid_transfer"):
            acceptor = self.evidence.verify_station_signature(action.acceptance, leaf)
        check_rule(acceptor == action.station, "invalid_transfer")
        self.state.settings = replace(
            settings, station=acceptor, tenure=action.tenure, tenure_start=self.header.number + 1
        )

    def _add_member(self, action: objects.MemberAdd) -> None:
        roles, circle = self.state.roles, self.event.circle
        check_rule((circle, action.member) not in roles, "already_member")
        parent = self.state.circles[circle].parent
        if parent is None:
            check_rule(sum(key[0] == circle for key in roles) < _MAX_MEMBERS, "limit_exceeded")
        else:
            check_rule((parent, action.member) in roles, "not_parent_member")
        roles[circle, action.member] = action.role

    def _remove_member(self, member: Identity) -> None:
        check_rule((self.event.circle, member) in self.state.roles, "unknown_member")
        for circle in self.state.circles:
            if self.event.circle in (circle, *self.state.list_ancestors(circle)):
                self.state.roles.pop((circle, member), None)

    def _remove_organization(self, organization: bytes) -> None:
        members = {key[1] for key in self.state.roles if key[1].organization == organization}
        check_rule(members, "unknown_member")
        for member in members:
            self._remove_member(member)
