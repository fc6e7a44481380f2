"""Show that check.py can fail: each alteration of a real history must add a violation."""

import sys
from collections.abc import Callable, Iterator

import check
from check import History, Violations
from topology import Record

Alteration = tuple[str, Callable[[History], Violations], dict[str, list[Record]]]


def list_alterations(history: History) -> Iterator[Alteration]:
    def find_record(kind: str, predicate: Callable[[Record], object] = bool) -> Record:
        return next(filter(predicate, history.records[kind]))

    def replace(record: Record, **fields: object) -> dict[str, list[Record]]:
        records = history.records[record["type"]]
        return {record["type"]: [item | fields if item is record else item for item in records]}

    receipt, head, log = find_record("receipt"), find_record("head"), find_record("final_page")
    yield "invalid receipt", check.check_receipts, replace(receipt, is_verified=False)
    yield "two positions", check.check_receipts, replace(receipt, position=1)
    yield "forked digest", check.check_digests, replace(log, digest="00")
    yield "uncommitted head", check.check_digests, replace(head, commit=2**40)

    log = find_record("final_page", lambda page: (page["node"], page["realm"]) == (0, "alpha"))
    first, second, *rest = log["events"]
    yield "lost event", check.check_receipts, replace(log, events=[second, *rest])
    yield "duplicate event", check.check_exactly_once, replace(log, events=[first, first, *rest])
    yield "reordered log", check.check_sequence, replace(log, events=[second, first, *rest])
    yield "unsigned event", check.check_authority, replace(log, events=[[first[0], "00", "00"]])
    yield "lost body", check.check_final_logs, replace(log, events=[[*first[:2], None], *rest])
    pages = [page for page in history.select("final_page") if page["node"] != 7]
    yield "node without a log", check.check_final_logs, {"final_page": pages}
    yield "stalled stream", check.check_final_logs, {"delivery": history.records["delivery"][:99]}

    page = find_record("page", lambda page: len(page["events"]) > 2 and page["circles"] == ["root"])
    first, *rest = page["events"]
    private = find_record("event", lambda event: event["circle"] == "private")["event"]
    delivery = find_record("delivery", lambda item: history.list_entries(item, 0, item["after"]))
    yield "gap in a page", check.check_ranges, replace(page, events=rest)
    yield "wrong body", check.check_ranges, replace(page, events=[[*first[:2], "00"], *rest])
    yield "gap in a stream", check.check_ranges, replace(delivery, after=0)
    yield "ignored min_commit", check.check_min_commit, replace(page, min_commit=2**40)
    yield "leak to a reader", check.check_confidentiality, replace(page, events=[[1, private, ""]])
    stored = replace(find_record("stored_body"), node=5, values=["alpha"])
    yield "leak to a disk", check.check_confidentiality, stored
    receipts = [item | {"position": 2**60 - item["position"]} for item in history.select("receipt")]
    yield "reversed batches", check.check_batch_order, {"receipt": receipts}

    put = find_record("event", lambda item: item["expected"] and item["event"] in history.positions)
    read = find_record("record", lambda item: item["version"])
    yield "lost update", check.check_records, replace(put, expected=0)
    yield "stale record", check.check_records, replace(read, version=0, hash=None)
    yield "event of an outsider", check.check_authority, replace(put, circles=[])

    grant, revoked_at = next(iter(history.revoked_at.items()))
    late = find_record("receipt", lambda item: history.events[item["event"]]["time"] > revoked_at)
    event = history.events[late["event"]]
    page = find_record("page", lambda item: item["start"] > revoked_at)
    yield "write after revocation", check.check_revocations, replace(event, grant=grant)
    yield "read after revocation", check.check_revocations, replace(page, grant=grant)

    error = find_record("write_error", lambda item: item["code"] == "grant_revoked")
    refusal = replace(error, event=receipt["event"], start=receipt["time"] + 1)
    yield "refused retry", check.check_exactly_once, refusal
    yield "refused valid event", check.check_refusals, replace(error, event=put["event"])

    mark = find_record("minority_start")
    yield "answer of a minority", check.check_minority, replace(mark, time=mark["time"] - 10)
    mark = find_record("disk_replacement")
    stale = replace(read, node=mark["node"], start=mark["time"] + 1, time=1e12, commit=1)
    yield "answer from a stale disk", check.check_replaced_disks, stale
    for kind, rule in (("leader_failure", check.check_failover), ("heal", check.check_recovery)):
        start, delayed_kind = find_record(kind)["time"], "head" if kind == "heal" else "receipt"
        records = [item for item in history.select(delayed_kind) if item["time"] < start]
        yield f"no progress after a {kind}", rule, {delayed_kind: records}


def main(paths: list[str]) -> bool:
    history = History(check.load_records(paths))
    results = {}
    for name, rule, replacements in list_alterations(history):
        altered = History(history.records | replacements)
        results[name] = bool(set(map(str, rule(altered))) - set(map(str, rule(history))))
    missed = [name for name, is_detected in results.items() if not is_detected]
    print(f"detected {sum(results.values())} of {len(results)} alterations; missed: {missed}")
    return bool(missed)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1:]))
