"""Rules V1 to V9."""

from dataclasses import dataclass

from . import objects, transactions
from .actions import MAX_COMMIT_ENTRIES, Transition, get_permission, get_required_role
from .borsh import U64, encode_value
from .evidence import Evidence, verify_batch_signature
from .hashing import ZERO, Domain, compute_hash
from .objects import Actor, Basis, CommitHeader, Entry, Grant, GrantKind, Identity, Permission
from .records import RecordTransition, check_policy_form
from .signatures import verify_signature
from .state import AppliedCommit, Frontier, State
from .verdicts import check_rule, override_code

_MAX_BODY_LENGTH = 1_048_576
_BASIS_WINDOW_ENTRIES = 4_194_304
_BASIS_WINDOW_MS = 600_000
_ROOT_CIRCLE_ACTIONS = (
    objects.RealmClose,
    objects.RealmUpgrade,
    objects.RealmTransfer,
    objects.OrganizationRemove,
)
_ACTIONS_WITH_BODY = (
    objects.RealmCreate,
    objects.CircleCreate,
    objects.MessagePost,
    objects.MessageEdit,
    objects.RecordPut,
)


def _is_prefix(prefix: list[bytes], log: list[bytes]) -> bool:
    return log[: len(prefix)] == prefix


@dataclass(frozen=True)
class EntryCheck:
    """Checks `entry`, and changes `state` from the state before it to the state after it.

    The last of `commits` is the entry's own commit, with the entries that precede it.
    """

    evidence: Evidence
    commits: list[AppliedCommit]
    state: State
    entry: Entry
    follows_final_entry: bool
    ends_read_only_transaction: bool
    preceding_operation: tuple[objects.Event, State] | None

    @property
    def _header(self) -> CommitHeader:
        return self.commits[-1].header

    @property
    def _is_genesis(self) -> bool:
        return isinstance(self.entry.event.action, objects.RealmCreate)

    def apply_entry(self) -> None:
        """Applies the rules in order, and appends the entry to its commit if all of them hold."""
        event, commit = self.entry.event, self.commits[-1]
        event_id = compute_hash(Domain.EVENT, event)
        self._check_form(event_id)
        chain = self.evidence.verify_grant_chain(event.evidence_id)
        grant = chain[-1]
        check_rule(grant.kind != GrantKind.ADMINISTRATOR, "invalid_evidence")
        is_signed = verify_signature(grant.subject_key, event_id, self.entry.signature)
        check_rule(is_signed, "invalid_signature")
        actor = Actor(Identity(grant.organization, grant.person), grant.agent)
        with override_code("invalid_admission"):
            admitted = self._check_admission(event_id, grant.organization)
        self._advance_frontier(admitted)
        self._check_grants_live(chain)
        if not self._is_genesis:
            self._check_basis()
        if event.not_after is not None:
            check_rule(self._header.timestamp <= event.not_after, "event_expired")
        is_duplicate = any(event_id in earlier.event_ids for earlier in self.commits)
        check_rule(not is_duplicate, "duplicate_event")
        link, time = event.transaction, self._header.timestamp
        if link and link.idempotency:
            transactions.check_key_unused(self.state, actor, link.idempotency, time)
        role = get_required_role(self.state, event, actor.identity)
        self._check_rights(chain, role, get_permission(event.action))
        if self.ends_read_only_transaction:
            self._check_rights(chain, objects.Role.WRITER, Permission.RECORD_PUT)
        check_rule(not self.state.settings.closed, "realm_closed")
        check_rule(not self.follows_final_entry, "entry_after_final")
        position = MAX_COMMIT_ENTRIES * self._header.number + len(commit.event_ids)
        Transition(self.evidence, self._header, event, actor, self.state).apply_action()
        RecordTransition(
            event, actor, time, position, self.state, self.preceding_operation
        ).apply_action()
        if link:
            transactions.apply_link(self.state, actor, link, position, time)
        commit.event_ids.append(event_id)
        commit.states.append(self.state)

    def _check_form(self, event_id: bytes) -> None:
        event = self.entry.event
        if self._is_genesis:
            zero_fields = (ZERO, ZERO, Basis(0, ZERO))
            check_rule((event.realm, event.circle, event.basis) == zero_fields, "malformed")
        if isinstance(event.action, _ROOT_CIRCLE_ACTIONS):
            check_rule(event.circle == event.realm, "malformed")
        transactions.check_link(event)
        check_policy_form(event)
        if isinstance(event.action, _ACTIONS_WITH_BODY):
            check_rule(event.body, "malformed")
        check_rule(event.body is None or event.body.length <= _MAX_BODY_LENGTH, "body_too_large")
        realm = event_id if self._is_genesis else event.realm
        check_rule(realm == self._header.realm, "wrong_realm")

    def _list_revoked(self, frontier: Frontier) -> list[bytes]:
        checkpoint = frontier.checkpoint
        return self.evidence.verify_revocation_log(checkpoint.revocations, checkpoint.organization)

    def _check_admission(self, event_id: bytes, organization: bytes) -> Frontier:
        admission, checkpoint = self.entry.admission, self.entry.admission.checkpoint
        certificate, root = self.evidence.verify_certificate(checkpoint.station_certificate)
        admitted = Frontier(certificate.key_epoch, certificate.root, checkpoint)
        base_log = self.evidence.verify_revocation_log(certificate.revocations, organization)
        admission_time = encode_value(U64, admission.time)
        leaf = compute_hash(Domain.ADMISSION, event_id, checkpoint, admission_time)
        check_rule(
            checkpoint.organization == organization == root.organization
            and _is_prefix(base_log, self._list_revoked(admitted))
            and verify_batch_signature(admission.batch, leaf, certificate.station_key),
            "invalid_admission",
        )
        return admitted

    def _advance_frontier(self, admitted: Frontier) -> None:
        organization = admitted.checkpoint.organization
        frontier = self.state.frontiers.get(organization, admitted)
        check_rule(admitted.key_epoch >= frontier.key_epoch, "retired_key_epoch")
        lower, higher = sorted(
            (admitted, frontier),
            key=lambda candidate: (candidate.key_epoch, candidate.checkpoint.revocations.count),
        )
        if admitted.key_epoch == frontier.key_epoch:
            check_rule(
                lower.checkpoint.station_certificate == higher.checkpoint.station_certificate
                and _is_prefix(self._list_revoked(lower), self._list_revoked(higher)),
                "checkpoint_conflict",
            )
        else:
            lineage = self.evidence.verify_root(admitted.root).lineage
            check_rule(frontier.root in lineage, "checkpoint_conflict")
        self.state.frontiers[organization] = higher

    def _check_grants_live(self, chain: list[Grant]) -> None:
        grants = [grant for grant in chain if grant.kind != GrantKind.ADMINISTRATOR]
        revoked_ids = self._list_revoked(self.state.frontiers[chain[-1].organization])
        for grant in grants:
            check_rule(compute_hash(Domain.GRANT, grant) not in revoked_ids, "grant_revoked")
        for grant in grants:
            if grant.expires_at is not None:
                check_rule(self.entry.admission.time < grant.expires_at, "grant_expired")

    def _check_basis(self) -> None:
        basis = self.entry.event.basis
        check_rule(basis.commit_number < self._header.number, "unknown_basis")
        basis_commit, *later_commits = self.commits[basis.commit_number :]
        check_rule(basis_commit.header.state_digest == basis.state_digest, "wrong_basis_digest")
        entry_count = sum(len(commit.event_ids) for commit in later_commits)
        age_ms = self._header.timestamp - later_commits[0].header.timestamp
        check_rule(entry_count <= _BASIS_WINDOW_ENTRIES, "stale_basis")
        check_rule(age_ms <= _BASIS_WINDOW_MS, "stale_basis")

    def _check_rights(self, chain: list[Grant], role: objects.Role, permission: Permission) -> None:
        if not self._is_genesis:
            self._check_role(Identity(chain[-1].organization, chain[-1].person), role)
        check_rule(all(self._is_in_scope(link.scope, permission) for link in chain), "out_of_scope")

    def _check_role(self, signer: Identity, role: objects.Role) -> None:
        """Looks the role up in every state since the basis, instead of using `held_since`."""
        event = self.entry.event
        membership = (event.circle, signer)
        check_rule((event.realm, signer) in self.state.roles, "not_realm_member")
        check_rule(membership in self.state.roles, "not_circle_member")
        check_rule(self.state.has_role(membership, role), "insufficient_role")
        basis_commit, *later_commits = self.commits[event.basis.commit_number :]
        later_states = [state for commit in later_commits for state in commit.states]
        for state in (basis_commit.states[-1], *later_states):
            check_rule(state.has_role(membership, role), "role_newer_than_basis")

    def _is_in_scope(self, scope: objects.Scope, permission: Permission) -> bool:
        event = self.entry.event
        if scope.actions is not None and permission not in scope.actions:
            return False
        if self._is_genesis:
            return scope.realms is None and scope.circles is None
        if scope.realms is not None and event.realm not in scope.realms:
            return False
        ancestors = self.state.list_ancestors(event.circle)
        return scope.circles is None or any(
            item.circle == event.circle or (item.include_descendants and item.circle in ancestors)
            for item in scope.circles
        )
