"""The check of commits, over a realm's whole log."""

from dataclasses import dataclass, field, replace

from .actions import MAX_COMMIT_ENTRIES
from .commitments import compute_headers
from .entries import EntryCheck
from .evidence import Evidence
from .hashing import ZERO, Domain, compute_hash
from .merkle import compute_mountain_root
from .objects import (
    CertifiedRun,
    Commit,
    CommitHeader,
    Generation,
    RealmCreate,
    RealmTransfer,
    RealmUpgrade,
    StateSummary,
    Succession,
)
from .state import AppliedCommit, Settings, State, compute_state_root
from .transactions import check_transactions, ends_without_write
from .verdicts import RejectionError, UndecidedError, check_rule, override_code

RULES_VERSIONS = (1, 2)
GENERATION_OFFSETS = range(5_000_000_000, 1_005_000_000_000)


@dataclass
class Realm:
    """A realm's applied commits."""

    realm_id: bytes
    evidence: Evidence
    commits: list[AppliedCommit] = field(default_factory=list)

    def get_state_digest(self) -> bytes | None:
        """Returns the digest of the head, or None before commit 0."""
        return self.commits[-1].header.state_digest if self.commits else None

    def apply_run(self, run: CertifiedRun) -> None:
        """Applies the commits of `run` up to the first that is rejected or undecided."""
        check_rule(run.commits, "invalid_certificate")
        headers = compute_headers(run)
        certifiers = self._list_certifiers(run, headers)
        for commit, header, certifier in zip(run.commits, headers, certifiers, strict=True):
            self._apply_commit(commit, header, certifier)

    def _list_certifiers(self, run: CertifiedRun, headers: list[CommitHeader]) -> list[bytes]:
        """Lists for each commit the signer of the nearest valid certificate at or after it."""
        last_hash = compute_hash(Domain.COMMIT, headers[-1])
        with override_code("invalid_certificate"):
            certifiers = [self.evidence.verify_station_signature(run.certificate, last_hash)]
        for index in range(len(headers) - 1, 0, -1):
            signer = self._find_handoff_signer(run.commits[index], headers[index])
            certifiers.append(signer or certifiers[-1])
        return certifiers[::-1]

    def _find_handoff_signer(self, commit: Commit, header: CommitHeader) -> bytes | None:
        certificate = commit.get_handoff_certificate()
        if certificate is None:
            return None
        try:
            return self.evidence.verify_station_signature(certificate, header.previous_hash)
        except RejectionError:
            return None

    def _get_state_before(self, commit: Commit) -> State:
        if self.commits:
            return self.commits[-1].states[-1]
        check_rule(commit.entries, "wrong_station")
        event = commit.entries[0].event
        action, event_id = event.action, compute_hash(Domain.EVENT, event)
        if not isinstance(action, RealmCreate) or event_id != self.realm_id:
            raise RejectionError("wrong_station")
        settings = Settings(action.station, 0, 0, action.rules_version, False, action.predecessor)
        return State(0, settings)

    def _apply_commit(self, commit: Commit, header: CommitHeader, certifier: bytes) -> None:
        expected_position = (self.realm_id, len(self.commits))
        check_rule((header.realm, header.number) == expected_position, "wrong_commit_number")
        state = self._get_state_before(commit)
        check_rule(certifier == state.settings.station, "wrong_station")
        head = self.commits[-1].header if self.commits else None
        head_hash = compute_hash(Domain.COMMIT, head) if head else ZERO
        check_rule(header.previous_hash == head_hash, "wrong_previous_hash")
        if state.settings.rules_version not in RULES_VERSIONS:
            raise UndecidedError("upgrade_required")
        check_rule(1 <= len(commit.entries) <= MAX_COMMIT_ENTRIES, "invalid_entry_count")
        check_rule(head is None or head.timestamp <= header.timestamp, "decreasing_timestamp")
        self._check_handoff(commit, header)
        if isinstance(commit.handoff, Succession):
            state = _start_generation(state, commit.handoff.generation, header.number)
        commits = [*self.commits, AppliedCommit(header)]
        self._apply_entries(commit, commits, state)
        check_rule(_compute_state_digest(commits) == header.state_digest, "wrong_state_digest")
        self.commits = commits

    def _check_handoff(self, commit: Commit, header: CommitHeader) -> None:
        stations = [applied.states[-1].settings.station for applied in self.commits[-2:]]
        if len(set(stations)) == 2:
            check_rule(self._find_handoff_signer(commit, header) == stations[0], "invalid_handoff")
        else:
            check_rule(commit.get_handoff_certificate() is None, "invalid_handoff")

    def _apply_entries(self, commit: Commit, commits: list[AppliedCommit], state: State) -> None:
        follows_final_entry, preceding_operation = False, None
        events = [entry.event for entry in commit.entries]
        for entry_index, entry in enumerate(commit.entries):
            earlier_state, state = state, state.copy_for_commit(commits[-1].header.number)
            is_read_only = ends_without_write(events[: entry_index + 1])
            try:
                EntryCheck(
                    self.evidence,
                    commits,
                    state,
                    entry,
                    follows_final_entry,
                    is_read_only,
                    preceding_operation,
                ).apply_entry()
            except RejectionError as error:
                raise RejectionError(error.code, entry_index) from error
            follows_final_entry = isinstance(entry.event.action, RealmUpgrade | RealmTransfer)
            if entry.event.transaction:
                preceding_operation = entry.event, earlier_state
        check_transactions(events)


def _start_generation(state: State, generation: Generation, commit_number: int) -> State:
    check_rule(generation.offset in GENERATION_OFFSETS, "invalid_handoff")
    check_rule(1 <= generation.first_commit <= max(commit_number, 1), "invalid_handoff")
    check_rule(generation.first_commit < generation.offset, "invalid_handoff")
    previous = state.generation or generation
    check_rule(generation.first_commit <= previous.first_commit, "invalid_handoff")
    return replace(state, generation=generation)


def _compute_state_digest(commits: list[AppliedCommit]) -> bytes:
    header = commits[-1].header
    summary = StateSummary(
        header.realm,
        header.number,
        compute_mountain_root([commit.header.previous_hash for commit in commits[1:]]),
        header.timestamp,
        header.entries_hash,
        compute_state_root(commits),
    )
    return compute_hash(Domain.STATE_DIGEST, summary)
