"""Set-up of the cases that recover over a manifest with one flipped bit."""

from pathlib import Path

from harness import create_archive_table, run_json, wait_for_manifest


def create_tables(storage_settings=""):
    return f'[storage]\nmin_local_history = "1s"\n{storage_settings}' + create_archive_table("archive", "1s")


def list_manifests():
    return set(Path("archive").rglob("*.manifest"))


def archive_post(realm, text, context="alpha"):
    """Return the receipt of a new post and the path of its volume's manifest."""
    receipt = run_json("post", realm, text, "-c", context, "--retry-timeout", "60s")
    return receipt, wait_for_manifest(text, 60)


def flip_bit(path, offset=10):
    content = bytearray(path.read_bytes())
    content[offset] ^= 1
    path.write_bytes(content)


def damage_manifest_and_copy(manifest_path):
    for suffix in (".manifest", ".manifest-copy"):
        flip_bit(manifest_path.with_suffix(suffix))
