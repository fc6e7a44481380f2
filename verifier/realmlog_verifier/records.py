"""The actions on records: writes, policies, maximum holds and claims."""

from dataclasses import dataclass, replace

from . import objects
from .objects import Actor, Event, PolicyWriter, WritePolicy
from .state import Hold, MaxHold, Record, State, StoredPolicy, Task
from .verdicts import check_rule

_MAX_RECORDS = 4_194_304
_MAX_POLICIES = 2_097_152
_MAX_POLICY_WRITERS = 16
_DEFAULT_MAX_HOLD = MaxHold(2_678_400_000)
_NO_AGENT = bytes(32)

RecordName = tuple[bytes, bytes]
ExpectedVersion = objects.AnyVersion | objects.AbsentVersion | objects.ExactVersion


def check_policy_form(event: Event) -> None:
    """The part of rule V1 that concerns a policy."""
    action = event.action
    if isinstance(action, objects.RecordProtect | objects.RecordReserve) and action.policy:
        check_rule(len(action.policy.writers or ()) <= _MAX_POLICY_WRITERS, "malformed")


@dataclass(frozen=True)
class RecordTransition:
    """Applies one event to `state`, a copy that the caller discards after a rejection.

    `preceding` has the nearest earlier operation of a transaction in the commit, if any, and the
    state before that.
    """

    event: Event
    actor: Actor
    time: int
    version: int
    state: State
    preceding: tuple[Event, State] | None

    def apply_action(self) -> None:
        """Checks the preconditions of the event's action and applies its effect."""
        action, circle = self.event.action, self.event.circle
        match action:
            case objects.RecordPut() | objects.RecordDelete():
                self._write_record((circle, action.key), action)
            case objects.RecordCheck():
                self._check_version((circle, action.key), action.expected)
            case objects.RecordProtect():
                self._protect_record((circle, action.key), action.policy)
            case objects.RecordReserve():
                check_rule((circle, action.key) not in self.state.records, "version_conflict")
                self._store_policy(self.state.reservations, (circle, action.key), action.policy)
            case objects.CircleSetMaxHold():
                self.state.max_holds[circle] = MaxHold(action.max_hold_ms)
            case objects.TaskClaim() | objects.TaskExtend() | objects.TaskRelease():
                self._change_task((circle, action.key), action)

    def _check_version(self, name: RecordName, expected: ExpectedVersion) -> None:
        record = self.state.records.get(name)
        match expected:
            case objects.AbsentVersion():
                check_rule(record is None, "version_conflict")
            case objects.ExactVersion(version=version):
                check_rule(record and record.version == version, "version_conflict")

    def _check_policies(self, name: RecordName) -> None:
        organization, person = self.actor.identity.organization, self.actor.identity.person
        forms = {PolicyWriter(organization, person), PolicyWriter(organization, None)}
        for table in self.state.reservations, self.state.protections:
            if name in table:
                policy = table[name].policy
                check_rule(policy.writers is None or forms & set(policy.writers), "not_author")
                check_rule(
                    self.actor.agent == _NO_AGENT or not policy.excludes_agents, "not_author"
                )
                check_rule(not (policy.is_immutable and name in self.state.records), "not_author")

    def _check_max_hold(self, end: int) -> None:
        max_hold = self.state.max_holds.get(self.event.circle, _DEFAULT_MAX_HOLD)
        if self.state.settings.rules_version > 1 or self.event.transaction:
            check_rule(end <= self.time + max_hold.milliseconds, "limit_exceeded")

    def _write_record(
        self, name: RecordName, action: objects.RecordPut | objects.RecordDelete
    ) -> None:
        self._check_policies(name)
        self._check_version(name, action.expected)
        record = self.state.records.pop(name, None)
        self.state.tasks.pop(name, None)
        if record and record.hold and self.time < record.hold.until:
            check_rule(action.override_hold or record.hold.holder == self.actor, "record_held")
        if isinstance(action, objects.RecordDelete):
            check_rule(record, "unknown_record")
            self.state.protections.pop(name, None)
            return
        check_rule(len(self.state.records) < _MAX_RECORDS, "limit_exceeded")
        self._check_max_hold(action.hold_until or 0)
        assert self.event.body is not None, "V1 requires a body for record.put"
        hold = None if action.hold_until is None else Hold(self.actor, action.hold_until)
        self.state.records[name] = Record(self.version, self.event.body, hold)

    def _protect_record(self, name: RecordName, policy: WritePolicy) -> None:
        link = self.event.transaction
        check_rule(link and link.index > 0 and self.preceding, "invalid_transaction")
        assert self.preceding is not None
        put, earlier_state = self.preceding
        is_put = isinstance(put.action, objects.RecordPut) and (put.circle, put.action.key) == name
        check_rule(is_put, "invalid_transaction")
        protection = self.state.protections.get(name)
        is_creator = protection and protection.author == self.actor.identity
        check_rule(name not in earlier_state.records or is_creator, "not_author")
        self._store_policy(self.state.protections, name, policy)

    def _store_policy(
        self, table: dict[RecordName, StoredPolicy], name: RecordName, policy: WritePolicy | None
    ) -> None:
        if policy is None:
            table.pop(name, None)
            return
        organization = self.actor.identity.organization
        stored = [*self.state.protections.values(), *self.state.reservations.values()]
        own_count = sum(item.author.organization == organization for item in stored)
        replaces_own = name in table and table[name].author.organization == organization
        check_rule(replaces_own or own_count < _MAX_POLICIES - len(stored), "limit_exceeded")
        table[name] = StoredPolicy(self.actor.identity, policy)

    def _change_task(
        self, name: RecordName, action: objects.TaskClaim | objects.TaskExtend | objects.TaskRelease
    ) -> None:
        self._check_version(name, action.expected)
        check_rule(name in self.state.records, "unknown_record")
        self._check_policies(name)
        record, task = self.state.records[name], self.state.tasks.get(name, Task(0, False, 0))
        if isinstance(action, objects.TaskClaim):
            check_rule(action.attempt > task.attempt_count, "version_conflict")
            check_rule(not task.is_last_attempt, "version_conflict")
            check_rule(action.attempt == task.attempt_count + 1, "record_held")
            check_rule(self.time >= task.available_at, "record_held")
            check_rule(record.hold is None or self.time >= record.hold.until, "record_held")
            self.state.tasks[name] = Task(action.attempt, action.is_last_attempt, 0)
        else:
            check_rule(action.attempt >= max(1, task.attempt_count), "version_conflict")
            check_rule(action.attempt == task.attempt_count, "record_held")
            check_rule(record.hold and record.hold.holder == self.actor, "record_held")
        if isinstance(action, objects.TaskRelease):
            self._check_max_hold(action.available_at)
            self.state.tasks[name] = replace(task, available_at=action.available_at)
            self.state.records[name] = replace(record, hold=None)
        else:
            self._check_max_hold(action.hold_until)
            self.state.records[name] = replace(record, hold=Hold(self.actor, action.hold_until))
