"""A recovery in which the only copy of the lost commits has one flipped bit."""

import signal

from harness import IS_CONTROL, Organization, create_realm, get_doctor_line, read_body_status, run_json, wait_until

POST_COUNT = 3
# The distance from the end of the records to a byte of the last commit.
LAST_COMMIT_OFFSET = 40


def flip_mirror_bit(node, body_text=None):
    """Damage the body `body_text` in the mirror of the stopped `node`, or else its last commit."""
    (path,) = (node.data_directory / "mirror").glob("*.messages" if body_text else "*.records")
    content = bytearray(path.read_bytes())
    offset = content.index(body_text.encode()) if body_text else len(content.rstrip(b"\0")) - LAST_COMMIT_OFFSET
    content[offset] ^= 1
    path.write_bytes(content)


class DamagedOnlyCopy:
    """alpha is restored from a backup that precedes the posts `event_ids` of `realm`, which only beta holds.

    `damaged_item` is "body" or "commit", of the last post. `intact_realm` has lost nothing. A control flips no bit.
    """

    def __init__(self, damaged_item):
        self.station, (self.member_node,) = Organization("alpha"), Organization("beta").nodes
        self.realm, self.intact_realm = (create_realm(name, "alpha", "beta") for name in ("project", "intact"))
        self.station.nodes[0].run_command("station", "backup", "alpha.backup")
        texts = [f"only-copy-{index}" for index in range(POST_COUNT)]
        self.event_ids = [run_json("post", self.realm, text, "-c", "alpha")["event_id"] for text in texts]
        wait_until(lambda: self.read_body_statuses("beta") == ["available"] * POST_COUNT, 20, "the posts at beta")
        self.commit_count = self.member_node.get_operator_json(f"/realms/{self.realm}/head")["commit_number"] + 1
        self.station.stop_servers(signal.SIGKILL)
        self.member_node.stop_server()
        if not IS_CONTROL:
            flip_mirror_bit(self.member_node, texts[-1] if damaged_item == "body" else None)
        self.member_node.start_server()
        self.member_node.wait_until_ready()
        self.station.restore_backup("alpha.backup")

    def assert_damage_is_found(self):
        line = get_doctor_line(self.member_node, "files")
        assert IS_CONTROL or line.startswith("failure"), line

    def read_body_statuses(self, context):
        return [read_body_status(self.realm, event_id, context) for event_id in self.event_ids]
