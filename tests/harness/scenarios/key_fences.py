"""Signs keyed transactions that the realm's rules refuse, so that the station records fences."""

import os

from harness.scenarios.stress_support import ANY_VERSION, BulkWriter


def create_keyed_writer(signer, realm):
    """Return a writer for `signer`, after a first transaction has upgraded the rules of `realm`."""
    signer.wait_for_commit(realm)
    writer = BulkWriter(signer, realm, signer.organization.nodes)
    writer.settle_batch(writer.sign_transaction([writer.build_post(b"first")], os.urandom(32)))
    return writer


def sign_refused_deletions(writer, count, is_keyed=True):
    """Return `count` transactions that delete a record which does not exist, with a new key each if `is_keyed`."""
    deletion = writer.build_operation(None, b"\x0e" + writer.hash_key("absent") + ANY_VERSION + b"\0")
    return [writer.sign_transaction([deletion], os.urandom(32) if is_keyed else None)[0] for _ in range(count)]
