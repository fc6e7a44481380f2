"""The documented remedy for a code that someone else redeemed leaves that person enrolled.

docs/cli.md: "If someone else redeems a code first, the person gets an error; run `enrolment remove
EMAIL` and import again." If a routine `enrolment approve` ran in between, `enrolment remove` succeeds
without a warning and revokes nothing. The other person keeps a credential under that address, and
`invite EMAIL` adds them. With --control the approval does not precede the removal.
"""

from pathlib import Path

from harness import IS_CONTROL, add_context, create_organization, create_realm, run_case, run_cli

EMAIL = "dana@example.org"


def import_people():
    """Return the person's code."""
    run_cli("enrolment", "import", "people.csv", "--output", "codes.csv", "-c", "alpha-admin")
    return Path("codes.csv").read_text().splitlines()[1].split(",")[2]


def redeem_code(code, path):
    return run_cli("enrolment", "redeem", code, "--output", path, "-c", "alpha", check=False)


def run_scenario():
    add_context("alpha-admin", create_organization("alpha", worker_threads=None))
    realm = create_realm("project", "alpha")
    run_cli("post", realm, "private figures")
    Path("people.csv").write_text(f"email\n{EMAIL}\n")
    code = import_people()
    redeem_code(code, "other.json")
    if not IS_CONTROL:
        run_cli("enrolment", "approve", "-c", "alpha-admin")
    redeem_code(code, "other.json")
    if redeem_code(code, "dana.json").returncode == 0:
        raise RuntimeError("the second redemption of one code succeeded")

    removal = run_cli("enrolment", "remove", EMAIL, "-c", "alpha-admin", check=False)
    if removal.returncode:
        return True, f"enrolment remove refuses: {removal.stderr.strip()}"
    import_people()
    invitation = run_cli("invite", EMAIL, realm, "-c", "alpha", check=False)
    has_read = (
        "private figures" in run_cli("events", realm, "-c", "alpha", "--credential", "other.json", check=False).stdout
    )
    return not has_read, (
        f"enrolment remove prints {(removal.stdout + removal.stderr).strip()!r}; invite {EMAIL} exits "
        f"{invitation.returncode}; has_other_person_read_realm={has_read}"
    )


run_case(
    run_scenario,
    "after the documented remedy the other person has no access, or enrolment remove refuses an approved entry",
)
