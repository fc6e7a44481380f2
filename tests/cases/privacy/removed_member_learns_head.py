"""A removed member, or any other person of the organization, can follow a realm's head number.

A read with `min_commit=N` fails with `not_realm_member` if commit N exists and with `replica_behind` if it
does not. An event with basis N fails with `wrong_basis_digest` or `unknown_basis` likewise, at once.
With `--control` the requests name no commit that is unknown to the removed member.
"""

import random

from harness import IS_CONTROL, SigningOrganization, run_case
from harness.wire.protocol import ZERO_HASH


def run_scenario():
    alpha = SigningOrganization("alpha", worker_threads=None)
    alice, mallory = alpha.enrol_person("alice"), alpha.enrol_person("mallory")
    realm = alice.create_realm()
    alice.add_member(realm, realm.id, mallory)
    removal_number = alice.commit_action(realm, realm.id, {"type": "member.remove", "member": mallory.identity})[
        "commit"
    ]
    for _ in range(random.randrange(5, 50)):
        alice.commit_batch([alice.sign_post(realm, realm.id, b"after the removal")])

    def get_read_code(number):
        return mallory.fetch_json(f"/v1/realms/{realm.id}/head", min_commit=number)[1].get("code")

    def get_write_code(number):
        event = mallory.sign_event(
            realm, realm.id, {"type": "member.leave"}, basis={"commit_number": number, "state_digest": ZERO_HASH}
        )
        return mallory.submit_batch([event])[0]["code"]

    def search_head(get_code):
        """Return the highest commit number that gets the same error as the removal's."""
        known_code, low, high = get_code(removal_number), removal_number, removal_number if IS_CONTROL else 64
        while low < high:
            middle = (low + high + 1) // 2
            low, high = (middle, high) if get_code(middle) == known_code else (low, middle - 1)
        return low

    head_number, guesses = (
        realm.basis["commit_number"],
        {"reads": search_head(get_read_code), "writes": search_head(get_write_code)},
    )
    return (
        head_number not in guesses.values(),
        f"the head is commit {head_number}; the removed member derives {guesses}",
    )


run_case(run_scenario, "the errors of a removed member do not depend on the realm's head")
