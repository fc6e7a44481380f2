"""Check a recorded history against the promises in README.md. It imports nothing of realmlog."""

import json
import sys
from bisect import bisect_right
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from functools import cached_property
from itertools import chain, pairwise, product
from math import inf
from operator import itemgetter

from topology import (
    EXCLUDED_ORGANIZATION,
    ORGANIZATION_BY_NODE,
    ORGANIZATIONS,
    STATION_NODES,
    Record,
)

Records = defaultdict[str, list[Record]]
Violations = Iterator[object]
# Rule V6 allows 600 s, and a basis is up to a few seconds old when its event is signed.
BASIS_WINDOW_SECONDS = 590
READS = ("page", "final_page", "record")
RANGES = ("page", "final_page", "delivery")
REPLICAS = list(product(range(len(ORGANIZATION_BY_NODE)), ORGANIZATIONS))


def load_records(paths: list[str]) -> Records:
    records: Records = defaultdict(list)
    for path in paths:
        with open(path) as file:
            for line in file:
                record = {sys.intern(name): value for name, value in json.loads(line).items()}
                records[record["type"]].append(record)
    return records


class History:
    """The records by type. A realm's reference log is the final one of its station's first node."""

    def __init__(self, records: Records) -> None:
        self.records = records
        self.events = {record["event"]: record for record in records["event"]}
        self.revoked_at = {record["grant"]: record["time"] for record in records["revocation"]}
        self.valid_until = {item["grant"]: item["time"] for item in records["revocation_request"]}
        self.logs: dict[str, list[tuple[int, str]]] = {realm: [] for realm in ORGANIZATIONS}
        for page in records["final_page"]:
            if page["node"] == STATION_NODES[page["realm"]][0]:
                self.logs[page["realm"]] += [(entry[0], entry[1]) for entry in page["events"]]
        self.positions = {event: position for position, event in chain(*self.logs.values())}

    def select(self, *kinds: str) -> Iterator[Record]:
        return chain.from_iterable(self.records[kind] for kind in kinds)

    @cached_property
    def first_submitted_at(self) -> dict[str, float]:
        attempts = sorted(self.select("receipt", "write_error"), key=itemgetter("start"))
        return {attempt["event"]: attempt["start"] for attempt in reversed(attempts)}

    def list_entries(self, read: Record, after: float, through: float) -> list[tuple[int, str]]:
        """Return the entries of the reference log in a range that the reader may see."""
        log = self.logs[read["realm"]]
        low, high = (bisect_right(log, bound, key=itemgetter(0)) for bound in (after, through))
        circles = read["circles"]
        return [e for e in log[low:high] if self.events.get(e[1], {}).get("circle") in circles]

    def get_confirmed_commits(self, time: float) -> dict[str, int]:
        commits = dict.fromkeys(ORGANIZATIONS, 0)
        for receipt in self.select("receipt"):
            if receipt["time"] < time and receipt["commit"] > commits[receipt["realm"]]:
                commits[receipt["realm"]] = receipt["commit"]
        return commits

    def select_new_receipts(self, time: float) -> Iterator[Record]:
        """Yield the receipts of events that were first submitted after `time`."""
        return (r for r in self.select("receipt") if self.first_submitted_at[r["event"]] > time)

    def measure_failover(self, mark: Record) -> float:
        realm = ORGANIZATION_BY_NODE[mark["node"]]
        # The mark precedes the signal, so events of the first 50 ms could reach the old leader.
        times = (
            receipt["time"]
            for receipt in self.select_new_receipts(mark["time"] + 0.05)
            if receipt["realm"] == realm != ORGANIZATION_BY_NODE[receipt["node"]]
        )
        return float(round(min(times, default=inf) - mark["time"], 2))

    def measure_recovery(self, mark: Record) -> dict[str, float]:
        """Return the seconds until all nodes have all earlier commits, and all members write."""
        confirmed = self.get_confirmed_commits(mark["time"])
        heads = dict.fromkeys(REPLICAS, inf)
        for head in self.select("head"):
            if head["time"] > mark["time"] and head["commit"] >= confirmed[head["realm"]]:
                replica = head["node"], head["realm"]
                heads[replica] = min(heads[replica], head["time"])
        writes = dict.fromkeys(product(ORGANIZATIONS, repeat=2), inf)
        for receipt in self.select_new_receipts(mark["time"]):
            path = ORGANIZATION_BY_NODE[receipt["node"]], receipt["realm"]
            writes[path] = min(writes[path], receipt["time"])
        return {
            "catch_up": round(max(heads.values()) - mark["time"], 2),
            "writes": round(max(writes.values()) - mark["time"], 2),
        }


def check_receipts(history: History) -> Violations:
    for receipt in history.select("receipt"):
        position = history.positions.get(receipt["event"])
        if not receipt["is_verified"] or position != receipt["position"]:
            yield receipt


def check_final_logs(history: History) -> Violations:
    last_pages = {(page["node"], page["realm"]): page for page in history.select("final_page")}
    for replica in REPLICAS:
        page = last_pages.get(replica)
        if not page or page["has_more"] or history.list_entries(page, page["through"], inf):
            yield "incomplete log", replica
    for page in history.select("final_page"):
        yield from (("no body", page["node"], entry) for entry in page["events"] if not entry[2])
    cursors = {(r["grant"], r["realm"]): r["through"] for r in history.select("delivery")}
    for stream in history.select("subscription"):
        if history.list_entries(stream, cursors.get((stream["grant"], stream["realm"]), 0), inf):
            yield "incomplete subscription", stream


def check_digests(history: History) -> Violations:
    digests: dict[tuple[str, int], str] = {}
    for record in history.select("receipt", "head", *READS):
        realm, commit, digest = record["realm"], record["commit"], record["digest"]
        last_commit = history.logs[realm][-1][0] // 4096 if history.logs[realm] else 0
        if digests.setdefault((realm, commit), digest) != digest or commit > last_commit:
            yield record


def check_sequence(history: History) -> Violations:
    for realm, log in history.logs.items():
        for (previous, _), (position, _) in pairwise(log):
            if position not in (previous + 1, (previous // 4096 + 1) * 4096):
                yield realm, previous, position


def check_ranges(history: History) -> Violations:
    for read in history.select(*RANGES):
        through = read["through"] if read.get("has_more", True) else read["commit"] * 4096 + 4095
        expected = history.list_entries(read, read["after"], max(through, read["through"]))
        if [(position, event) for position, event, _ in read["events"]] != expected or any(
            body not in (None, history.events[event]["hash"]) for _, event, body in read["events"]
        ):
            yield read


def check_batch_order(history: History) -> Violations:
    attempt_counts = Counter(r["event"] for r in history.select("receipt", "write_error"))
    last_positions: dict[float, int] = {}
    for receipt in history.select("receipt"):
        if attempt_counts[receipt["event"]] == 1:
            if receipt["position"] <= last_positions.get(receipt["start"], 0):
                yield receipt
            last_positions[receipt["start"]] = receipt["position"]


def check_min_commit(history: History) -> Violations:
    return (read for read in history.select(*READS) if read["commit"] < (read["min_commit"] or 0))


def check_records(history: History) -> Violations:
    versions: dict[tuple[str, str], list[tuple[int, str | None]]] = defaultdict(lambda: [(0, None)])
    for position, event_id in chain(*history.logs.values()):
        if (event := history.events.get(event_id)) and event["key"]:
            writes = versions[event["realm"], event["key"]]
            if event["expected"] != writes[-1][0]:
                yield "lost update", event
            writes.append((position, event["hash"]))
    for read in history.select("record"):
        writes = versions[read["realm"], read["key"]]
        index = bisect_right(writes, read["commit"] * 4096 + 4095, key=itemgetter(0)) - 1
        if read["version"] != writes[index][0] or read["hash"] not in (None, writes[index][1]):
            yield read
    for error in history.select("write_error"):
        event = history.events[error["event"]]
        is_conflict = error["code"] == "version_conflict"
        if is_conflict and versions[event["realm"], event["key"]][-1][0] == event["expected"]:
            yield error


def check_authority(history: History) -> Violations:
    for realm, log in history.logs.items():
        for entry in log:
            event = history.events.get(entry[1])
            if not event or event["realm"] != realm or event["circle"] not in event["circles"]:
                yield realm, entry


def check_minority(history: History) -> Violations:
    for mark in history.select("minority_start"):
        start, nodes = mark["time"], set(map(int, mark["values"]))
        end = min(item["time"] for item in history.select("minority_end") if item["time"] > start)
        reads = (read for read in history.select(*READS) if read["start"] > start)
        for record in chain(history.select_new_receipts(start), reads):
            lacks_station = "position" in record and nodes >= set(STATION_NODES[record["realm"]])
            if record["time"] < end and (record["node"] in nodes or lacks_station):
                yield record


def check_revocations(history: History) -> Violations:
    for event_id in history.positions.keys() & history.events.keys():
        event = history.events[event_id]
        if history.first_submitted_at[event_id] > history.revoked_at.get(event["grant"], inf):
            yield event
    for read in history.select("page", "delivery"):
        if revoked_at := history.revoked_at.get(read["grant"]):
            times = [history.first_submitted_at.get(entry[1], inf) for entry in read["events"]]
            if max([read["start"], *times]) > revoked_at:
                yield read


def check_confidentiality(history: History) -> Violations:
    for read in history.select(*RANGES):
        circles = {history.events.get(entry[1], {}).get("circle") for entry in read["events"]}
        if not read["circles"] or circles - set(read["circles"]):
            yield read
    for mark in history.select("stored_body"):
        if EXCLUDED_ORGANIZATION[mark["values"][0]] == ORGANIZATION_BY_NODE[mark["node"]]:
            yield mark


def check_exactly_once(history: History) -> Violations:
    counts = Counter(event for _, event in chain(*history.logs.values()))
    yield from (("duplicate", event) for event, count in counts.items() if count > 1)
    confirmed_at = {r["event"]: r["time"] for r in reversed(history.records["receipt"])}
    possible = set(confirmed_at)
    for error in history.select("write_error"):
        if error["status"] == "unknown":
            possible.add(error["event"])
        if error["status"] == "expired" and error["event"] in counts:
            yield error
        if error["is_permanent"] and error["start"] > confirmed_at.get(error["event"], inf):
            yield error
    yield from (("refused but committed", event) for event in counts.keys() - possible)


def check_refusals(history: History) -> Violations:
    for error in history.select("write_error", "read_error"):
        request = history.events[error["event"]] if "event" in error else error
        age = error["time"] - request["time"]
        if (
            error["is_permanent"]
            and error["code"] != "version_conflict"
            and not (error["code"] == "stale_basis" and age > BASIS_WINDOW_SECONDS)
            and request.get("circle", "root") in request["circles"]
            and error["time"] < history.valid_until.get(request["grant"], inf)
        ):
            yield {**error, "realm": request["realm"]}


def check_replaced_disks(history: History) -> Violations:
    served: dict[tuple[int, str], int] = defaultdict(int)
    required: dict[tuple[int, str], int] = defaultdict(int)
    records = history.select("disk_replacement", *READS)
    for record in sorted(records, key=lambda item: item["start" if "start" in item else "time"]):
        node, station = record["node"], ORGANIZATION_BY_NODE[record["node"]]
        if record["type"] == "disk_replacement":
            # A mirror may lag, so it is compared only with what this node had already served.
            required |= {(node, realm): served[node, realm] for realm in ORGANIZATIONS}
            required[node, station] = history.get_confirmed_commits(record["time"])[station]
            continue
        replica = node, record["realm"]
        served[replica] = max(served[replica], record["commit"])
        if record["commit"] < required[replica]:
            yield {"required": required[replica], **record}


def check_failover(history: History) -> Violations:
    for mark in history.select("leader_failure"):
        if (seconds := history.measure_failover(mark)) > float(mark["values"][1]):
            yield seconds, mark


def check_recovery(history: History) -> Violations:
    for mark in history.select("heal"):
        if max((seconds := history.measure_recovery(mark)).values()) > float(mark["values"][0]):
            yield seconds, mark


RULES: list[Callable[[History], Violations]] = [
    *(check_receipts, check_final_logs, check_digests, check_sequence, check_ranges),
    *(check_batch_order, check_min_commit, check_records, check_authority, check_minority),
    *(check_revocations, check_confidentiality, check_exactly_once, check_refusals),
    *(check_replaced_disks, check_failover, check_recovery),
]


def main(paths: list[str]) -> bool:
    history = History(load_records(paths))
    violations = {rule.__name__: found for rule in RULES if (found := list(rule(history)))}
    errors = history.select("write_error", "read_error", "control_error")
    failovers = defaultdict(list)
    for mark in history.select("leader_failure"):
        failovers[mark["values"][0]].append(history.measure_failover(mark))
    report = {
        "violation_counts": {name: len(found) for name, found in violations.items()},
        "examples": [str(example)[:500] for found in violations.values() for example in found[:2]],
        "committed_event_count": len(history.positions),
        "record_counts": {kind: len(records) for kind, records in history.records.items()},
        "error_counts": Counter(error["code"] for error in errors),
        "failover_seconds": failovers,
        "recovery_seconds": [history.measure_recovery(mark) for mark in history.select("heal")],
    }
    print(json.dumps(report))
    return bool(violations)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
