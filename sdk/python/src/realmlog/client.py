"""One signer's entry point: finding circles, creating realms and delegating."""

import secrets
import time
from collections.abc import AsyncGenerator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import NoReturn, Self

from .all_realms import RealmStaleHandler, follow_all_realms
from .circle import Circle, create_descriptor
from .connection import Connection, Request
from .credential import Credential, sign_object
from .errors import RealmlogError
from .generation import compute_cursor, compute_min_commit
from .grants import (
    CONTENT_ACTIONS,
    commit_control_action,
    issue_agent_grant,
    list_other_grants_of_key,
    run_as_issuer,
)
from .invitations import invite_member
from .names import encode_text, parse_id, select_circle, split_circle_path
from .protocol import (
    DISPLAY_NAME,
    PERSON_LABEL,
    RULES_VERSION,
    ZERO_HASH,
    Domain,
    Fields,
    hash_name,
)
from .realm_lists import complete_realm_list, fetch_realm_list
from .realms import accept_invitation, resolve_realm
from .receipts import observe_certificates
from .renewal import renew_agent, run_renewal
from .session import ZERO_BASIS, RealmSession
from .signer import Signer
from .submission import Draft, sign_draft, submit_events
from .types import Author, Event, Identity, Realm, RealmList, Role
from .writer import Writer

DEFAULT_LIFETIME_SECONDS = 3600


class Client:
    """Reads and writes as one person or agent. Leaving `async with` closes the connection.

    If `credential` is a path, the client follows that file, so a renewal needs no restart. Every
    read reflects the newest commit that this client has written or read, on any node.
    """

    def __init__(self, connection: Connection, credential: Credential | str | Path) -> None:
        self.connection = connection
        self._signer = Signer(credential)
        self._realms: dict[str, tuple[RealmSession, Writer]] = {}

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *exception_info: object) -> None:
        await self.connection.close()

    @property
    def credential(self) -> Credential:
        """The credential in use. Assigning one stops following the credential file."""
        return self._signer.get_credential()

    @credential.setter
    def credential(self, credential: Credential) -> None:
        self._signer.set_credential(credential)

    def get_circle(self, realm_id: str, circle_id: str | None = None) -> Circle:
        """Return a circle by id, without a request. The default is the realm's root circle."""
        realm_id = parse_id("realm id", realm_id)
        return Circle(*self._get_realm(realm_id), parse_id("circle id", circle_id or realm_id))

    async def open_circle(self, path: str) -> Circle:
        """Find `REALM` or `REALM/CIRCLE/CHILD`. Each part is a name, an id or an id prefix.

        The name of a realm that the person was invited to resolves only after `accept_realm`.
        """
        reference, *circle_references = split_circle_path(path)
        realm = await resolve_realm(self.connection, self._signer, reference)
        return await self._open_listed_circle(realm, circle_references)

    async def list_realms(self) -> list[Realm]:
        """Return the person's realms that the scope includes, pending invitations too, by name.

        Fail with `replica_behind` if no node can list all of them.
        """
        realms = await self._signer.fetch_json(self.connection, Request("/v1/realms"))
        result = RealmList(realms=realms, is_incomplete=False, has_all_known_realms=True)
        result = await complete_realm_list(result, self._realms, self._get_session)
        if result["is_incomplete"]:
            message = "the node lacks a realm that this client has used"
            raise RealmlogError("replica_behind", message, retryable=True)
        return result["realms"]

    async def get_realm_list(self) -> RealmList:
        """Like `list_realms`, but omit the realms that the node cannot serve yet, and say so."""
        result = await fetch_realm_list(self.connection, self._signer)
        return await complete_realm_list(result, self._realms, self._get_session)

    async def get_current_cursors(self) -> dict[str, str]:
        """Return the cursors with which `subscribe_to_all_realms` starts now.

        Fail with `replica_behind` if every node omits a known realm, which would start at its
        first event.
        """
        backoff = self.connection.start_backoff()
        attempt_count = 0
        while True:
            attempt_count += 1
            node_index = self.connection.preferred_index
            realm_list = await self.get_realm_list()
            if not realm_list["is_incomplete"] or (
                realm_list["has_all_known_realms"]
                and attempt_count >= len(self.connection.endpoints)
            ):
                realms = [realm for realm in realm_list["realms"] if not realm["is_pending"]]
                cursors = {realm["id"]: compute_cursor(realm["head"]) for realm in realms}
                return cursors | realm_list.get("start_cursors", {})
            self.connection.prefer_next_node(node_index)
            message = "no node can list all realms yet"
            await backoff.wait_or_raise(RealmlogError("replica_behind", message, retryable=True))

    def subscribe_to_all_realms(
        self, cursors: Mapping[str, str] | None = None, *, on_stale: RealmStaleHandler | None = None
    ) -> AsyncGenerator[tuple[str, Event], None]:
        """Yield each event of every accepted realm once, with the realm's id, from one stream.

        A realm starts after its cursor in `cursors`, and any other, such as one that is joined
        later, at its first event. `on_stale` gets a realm's id, or `None` for the whole stream, and
        the reason.

        A circle's earlier events come when the signer has joined it. For that, the stream keeps a
        marker for each circle in `cursors`, so store all of it.
        """
        cursors = {} if cursors is None else cursors
        return follow_all_realms(
            self.connection, self._signer, self._get_session, cursors, on_stale
        )

    async def accept_realm(self, reference: str) -> Circle:
        """Accept an invitation by id, id prefix or unique pending name. Return the root circle."""
        realm = await accept_invitation(self.connection, self._signer, reference)
        return await self._open_listed_circle(realm, [])

    async def label_person(self, person: Identity, text: str) -> Author:
        """Name `person`, of another organization, for this person and their agents only.

        The label becomes their `person_name` in later reads. An empty `text` removes it.
        """
        encode_text("the label", text)
        identity = {"organization": person["organization"], "person": person["person"]}
        label = {"person": identity, "text": text}
        key = self.credential.key
        _, signature = sign_object(key, Domain.PERSON_LABEL, PERSON_LABEL.encode(label))
        return await self._submit_name_change("/v1/labels", {**label, "signature": signature.hex()})

    async def share_name(self, realm: str, name: str) -> Author:
        """Show `name` as this person's `display_name` throughout `realm`, a name or an id.

        An empty `name` removes it. Other organizations get it shortly after this returns.
        """
        encode_text("the name", name)
        view = await resolve_realm(self.connection, self._signer, realm)
        fields = {"realm": view["id"], "text": name}
        key = self.credential.key
        _, signature = sign_object(key, Domain.DISPLAY_NAME, DISPLAY_NAME.encode(fields))
        min_commit = compute_min_commit(view["head"])
        body = {**fields, "signature": signature.hex(), "min_commit": min_commit}
        return await self._submit_name_change("/v1/display-names", body)

    async def _submit_name_change(self, path: str, body: Fields) -> Author:
        """Send the current version, so that a delayed copy cannot undo a later change."""
        request = Request("/v1/name-version", {"realm": body.get("realm")})
        query = await self._signer.fetch_json(self.connection, request)
        request = Request(path, query, body, is_write=True)
        author: Author = await self._signer.fetch_json(self.connection, request)
        return author

    async def create_realm(self, name: str) -> Circle:
        """Create a realm at the signer's organization and return its root circle."""
        while True:
            credential = self.credential
            try:
                return await self._submit_genesis(credential, name)
            except RealmlogError as error:
                if not await self._signer.wait_for_renewal(credential, error.code):
                    raise

    async def _submit_genesis(self, credential: Credential, name: str) -> Circle:
        station = credential.identity["organization"]
        action = {
            "type": "realm.create",
            "station": station,
            "owner": credential.identity,
            "rules_version": RULES_VERSION,
            "predecessor": None,
        }
        draft = Draft(ZERO_HASH, action, create_descriptor(name))
        submission = sign_draft(credential, ZERO_HASH, ZERO_BASIS, draft)
        outcomes = await submit_events(self.connection, station, [submission], time.monotonic())
        session, _ = self._get_realm(submission.event_id)
        # Commit 0 has the same token in every generation.
        generation = await observe_certificates(session, station, outcomes)
        await session.accept_outcome(submission, outcomes[0], station, generation)
        return self.get_circle(submission.event_id)

    async def invite_member(
        self,
        member: Identity,
        circles: Sequence[Circle],
        role: Role = "writer",
        ancestor_role: Role = "reader",
    ) -> list[str]:
        """Add `member` to `circles` of one realm, and as `ancestor_role` to the circles above them.

        Fails, and adds nothing, if that would open a circle that holds messages or records and is
        not in `circles`. Returns the ids of the circles to which `member` was added.
        """
        if len({circle.realm_id for circle in circles}) != 1:
            raise RealmlogError("invalid_request", "circles must be of exactly one realm")
        realm_id, listed_ids = circles[0].realm_id, [circle.id for circle in circles]
        session, writer = self._get_realm(realm_id)
        get_circle = partial(self.get_circle, realm_id)
        return await invite_member(
            session, writer, get_circle, listed_ids, member, role, ancestor_role
        )

    async def delegate_agent(
        self,
        name: str,
        *,
        circles: Sequence[Circle],
        actions: Sequence[str] = CONTENT_ACTIONS,
        lifetime: float = DEFAULT_LIFETIME_SECONDS,
        include_descendants: bool = False,
    ) -> Credential:
        """Create an agent or sub-agent that may do `actions` in `circles` for `lifetime` seconds.

        An action is `read` or an action type, such as `record.put`. By default the agent reads and
        writes messages and records only. It never has more rights than this client.
        """
        encode_text("the name", name)
        issuer = self.credential
        if issuer.grant["delegation_depth"] == 0:
            raise RealmlogError("invalid_grant", f"grant {issuer.grant_id} has delegation_depth 0")
        salt = secrets.token_hex(16)
        scope = {
            "realms": sorted({circle.realm_id for circle in circles}),
            "circles": [
                {"circle": circle.id, "include_descendants": include_descendants}
                for circle in circles
            ],
            "actions": list(actions),
        }
        terms = {
            "identity_nonce": secrets.token_hex(16),
            "name_hash": hash_name(salt, name),
            "scope": scope,
            "delegation_depth": issuer.grant["delegation_depth"] - 1,
        }
        salted_name = {"salt": salt, "text": name}
        return await run_as_issuer(
            self._signer,
            lambda parent: issue_agent_grant(self.connection, parent, terms, salted_name, lifetime),
        )

    async def renew_grant(
        self, credential: Credential, lifetime: float | None = None
    ) -> Credential:
        """As its issuer, give an agent a new key. It keeps its id, scope, holds and lifetime."""
        return await renew_agent(self.connection, self._signer, credential, lifetime)

    async def run_renewal(self, issuer: "Client", lifetime: float | None = None) -> NoReturn:
        """Have `issuer` renew this agent at half of its lifetime, and after its own renewals.

        Run it as a task. It raises only if a renewal is refused, as after a revocation.
        """
        await run_renewal(issuer.connection, self._signer, issuer._signer, lifetime)

    async def revoke_grant(self, grant_id: str) -> None:
        """Revoke a grant and its descendants.

        If the grant is or ever was an agent's, all grants of that agent end, and it cannot be
        renewed.
        """
        await self._commit_control_action({"revoke": grant_id})

    async def revoke_single_grant(self, grant_id: str) -> None:
        """Revoke only this grant and its descendants. An agent can still be renewed.

        The grants that `realmlog grant move` has issued for the same key end too.
        """
        other_ids = await list_other_grants_of_key(self.connection, self._signer, grant_id)
        # `grant_id` goes last: a repetition needs it to find the others.
        for revoked_id in [*other_ids, grant_id]:
            await self._commit_control_action({"revoke_only": revoked_id})

    async def _commit_control_action(self, action: Fields) -> None:
        await run_as_issuer(
            self._signer, lambda issuer: commit_control_action(self.connection, issuer, action)
        )

    async def _open_listed_circle(self, realm: Fields, references: list[str]) -> Circle:
        session, _ = self._get_realm(realm["id"])
        min_commit = compute_min_commit(realm["head"])

        async def find_circle() -> Circle:
            views = (await session.fetch_json("/circles", min_commit=min_commit))["circles"]
            self._observe_originals(session, views)
            try:
                return self.get_circle(realm["id"], select_circle(realm["id"], references, views))
            except RealmlogError:
                if all(view["name"] is not None for view in views):
                    raise
            # A name that is in transit can be the one in `references`.
            views = (await session.fetch_json("/circles", complete="true"))["circles"]
            return self.get_circle(realm["id"], select_circle(realm["id"], references, views))

        try:
            return await find_circle()
        except RealmlogError as error:
            if error.code != "not_found":
                raise
        await session.get_station_head()
        return await find_circle()

    def _observe_originals(self, session: RealmSession, views: list[Fields]) -> None:
        ids = {view["id"]: view["original_ids"] for view in views if "original_ids" in view}
        if session.realm_id in ids:
            session.predecessor_ids = ids[session.realm_id]
            sessions = map(self._get_session, session.predecessor_ids)
            session.seen_versions.observe_originals([it.seen_versions for it in sessions], ids)

    def _get_session(self, realm_id: str) -> RealmSession:
        return self._get_realm(realm_id)[0]

    def _get_realm(self, realm_id: str) -> tuple[RealmSession, Writer]:
        if realm_id not in self._realms:
            session = RealmSession(self.connection, self._signer, realm_id)
            self._realms[realm_id] = session, Writer(session)
        return self._realms[realm_id]
