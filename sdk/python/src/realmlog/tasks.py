"""Queues: the records of a prefix, which workers claim oldest first."""

import asyncio
import math
import time
from collections.abc import Sequence
from dataclasses import replace

from .backoff import Backoff
from .errors import RealmlogError, name_operation
from .idempotency import build_upgrade_error
from .operations import BodilessAction, Delete, Operation
from .pages import MAX_PAGE_ITEMS
from .protocol import Fields
from .records import parse_record, parse_record_fields
from .transactions import Committer
from .types import CommittedTransaction, Record, Task

DEFAULT_MAX_ATTEMPTS = 10
LOST_CLAIM_CODES = ("version_conflict", "record_held")
# After this many lost proposals or unfinished searches in a row, the retry timeout applies. A loser
# then pauses, and waits for the station's head.
MAX_IMMEDIATE_RETRIES = 3


def check_duration(duration: float) -> None:
    if not 0 <= duration < math.inf:
        message = f"the hold or delay is {duration}, expected a finite number of at least 0"
        raise RealmlogError("invalid_request", message)


def build_task_operation(name: str, task: Task, duration: float | None) -> BodilessAction:
    action = {
        "type": f"task.{name}",
        "expected": task.version,
        "attempt": task.attempt_count,
        "is_last_attempt": task.is_last_attempt,
    }
    time_field = "available_at" if name == "release" else "hold_until"
    return BodilessAction(action, task.key, time_field, duration, claim_commit=task.claim_commit)


async def fetch_task_page(committer: Committer, route: str, **query: object) -> Fields:
    try:
        path = f"/circles/{committer.circle.id}/{route}"
        page: Fields = await committer.session.fetch_json(path, **query)
    except RealmlogError as error:
        if error.code == "not_found":
            raise build_upgrade_error() from error
        raise
    return page


async def change_task(committer: Committer, name: str, task: Task, duration: float | None) -> bool:
    """Commit `task.NAME`, and return `False` if another write or claim has come first."""
    check_duration(duration or 0)
    if await committer.session.is_commit_lost(task.claim_commit):
        return False
    hold_until = None
    if name != "release" and duration is not None:
        hold_until = await committer.session.get_realm_time() + round(duration * 1000)
    try:
        committed = await committer.commit_operations(build_task_operation(name, task, duration))
    except RealmlogError as error:
        if error.code in LOST_CLAIM_CODES:
            return False
        raise
    task.hold_until = hold_until
    if name == "claim":
        task.claim_commit = committed.commit_number
        committer.session.seen_versions.observe_task_claim((committer.circle.id, task.key))
    return True


async def claim_free_tasks(
    committer: Committer, prefix: str, limit: int, hold: float, max_attempts: int, timeout: float
) -> list[Task]:
    check_duration(hold)
    if max_attempts < 1:
        raise RealmlogError(
            "invalid_request", f"max_attempts is {max_attempts}, expected at least 1"
        )
    deadline, has_station_head = time.monotonic() + timeout, False
    query: Fields = {"prefix": prefix, "limit": limit}
    backoff, pauses = committer.session.connection.start_backoff(), Backoff(math.inf)
    retry_count, was_empty = 0, False
    while True:
        page = await fetch_task_page(committer, "free-tasks", **query)
        views = page["records"]
        if views and (tasks := await claim_candidates(committer, views, hold, max_attempts)):
            return tasks
        if views or page["next"] is not None:
            retry_count += 1
        else:
            if not has_station_head:
                await committer.session.get_station_head()
            was_empty, has_station_head = has_station_head, True
            retry_count, pauses = 0, Backoff(math.inf)
        has_timed_out = time.monotonic() >= deadline
        query["lost_count"] = len(views)
        query["wait"] = "true" if has_station_head and not has_timed_out else None
        if has_timed_out and was_empty:
            return []
        if retry_count < MAX_IMMEDIATE_RETRIES:
            continue
        if has_timed_out and backoff.has_timed_out():
            cause = (
                "the last claim was lost to another write"
                if views
                else "the node is still searching the circle, and another call continues"
            )
            raise RealmlogError("timeout", f"no task after {retry_count} requests: {cause}")
        if views:
            await pauses.wait()
            await committer.session.get_station_head()


async def claim_candidates(
    committer: Committer, views: list[Fields], hold: float, max_attempts: int
) -> list[Task]:
    """Return the claims that have committed. Fail only if none has, and not all were lost."""
    tasks = [Task(view["key"], **parse_record_fields(view)) for view in views]
    for task in tasks:
        task.attempt_count += 1
        task.is_last_attempt = task.attempt_count >= max_attempts
    claims = (change_task(committer, "claim", task, hold) for task in tasks)
    results = await asyncio.gather(*claims, return_exceptions=True)
    claimed = [task for task, result in zip(tasks, results, strict=True) if result is True]
    for result in results:
        if isinstance(result, BaseException) and not claimed:
            raise result
    return claimed


async def complete_claimed_task(
    committer: Committer, task: Task, operations: Sequence[Operation]
) -> CommittedTransaction | None:
    if await committer.session.is_commit_lost(task.claim_commit):
        return None
    completion: list[Operation] = [
        build_task_operation("release", task, None),
        Delete(task.key, expected=task.version),
    ]
    try:
        committed = await committer.commit_transaction([*completion, *operations], None)
    except RealmlogError as error:
        if error.operation_index is None:
            raise
        index = error.operation_index - len(completion)
        if index < 0 and error.code in LOST_CLAIM_CODES:
            return None
        raise name_operation(error, None if index < 0 else index) from None
    committer.session.seen_versions.observe_task_completion((committer.circle.id, task.key))
    return replace(committed, operations=committed.operations[len(completion) :])


async def fetch_dead_tasks(committer: Committer, prefix: str, limit: int) -> list[Record]:
    records: list[Record] = []
    after = None
    while len(records) < limit:
        page_limit = min(limit - len(records), MAX_PAGE_ITEMS)
        page = await fetch_task_page(
            committer, "dead-tasks", prefix=prefix, after=after, limit=page_limit
        )
        records += [parse_record(view["key"], view) for view in page["records"]]
        if (after := page["next"]) is None:
            break
    for record in records:
        committer.session.seen_versions.observe_read((committer.circle.id, record.key))
    return records
