//! Realms, heads, circles and members.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::http::HeaderMap;
use futures::future::join_all;
use realmlog_client::{
    AcceptanceQuery, BodyStatus, CERTIFICATE_HEADER, CircleList, CircleView, Continuation, Head,
    MemberList, MemberView, ReadQuery, RealmAcceptance, RealmList, RealmQuery, RealmView,
    is_id_prefix,
};
use realmlog_core::{RealmState, VerifiedBundle};
use realmlog_ledger::ScannedView;
use realmlog_protocol::{
    CircleId, ErrorCode, GrantKind, Identity, Membership, RealmId, reject, require,
};
use serde::Deserialize;
use utoipa::IntoParams;
use utoipa_axum::routes;

use super::Routes;
use crate::annotations::AnnotationKey;
use crate::body_wait::BodyWait;
use crate::error::{ApiError, Result};
use crate::extract::{JsonBody, Path, Query, State};
use crate::paused_realms::build_scanned_head;
use crate::read_memory::VIEW_BYTES;
use crate::reader::{LiveReader, Reader, RealmSource};
use crate::views::build_head;
use crate::{ApiState, access};

/// How long a list waits for the realms that do not pass the gate for reads.
const GATE_TIMEOUT: Duration = Duration::from_millis(500);
const MAX_LIST_ATTEMPTS: usize = 4;

pub(super) fn list_routes() -> Routes {
    Routes::new()
        .routes(routes!(list_realms))
        .routes(routes!(accept_realm))
        .routes(routes!(get_realm))
        .routes(routes!(get_continuation))
        .routes(routes!(get_head))
        .routes(routes!(list_circles))
        .routes(routes!(list_members))
}

/// Lists the realms of the caller's person that the caller's scope includes, in order of name.
/// Fails with `replica_behind` instead of omitting one.
#[utoipa::path(get, path = "/v1/realms", params(RealmQuery), responses((status = OK, body = Vec<RealmView>)))]
async fn list_realms(
    state: State,
    LiveReader(reader): LiveReader,
    Query(query): Query<RealmQuery>,
) -> Result<Json<Vec<RealmView>>> {
    // Before the list is built, because a realm can arrive meanwhile.
    let reference = query.reference.as_ref().filter(|_| query.pending.is_none());
    let may_lack_match = reference.is_some_and(|text| may_name_lost_realm(&state, text));
    // Without its floors, the node knows only the stations of the realms that it has lost.
    let is_awaiting_station = reference.is_some_and(|text| text.parse::<RealmId>().is_err())
        && state.is_awaiting_mirrored_station()?;
    let Some(text) = &query.reference else {
        let (list, has_lagging_realm) = build_whole_list(&state, &reader).await?;
        require!(
            list.has_all_known_realms && !has_lagging_realm,
            ReplicaBehind,
            "this node is still fetching or confirming realms; /v1/realm-list has the others"
        );
        let is_selected = |view: &RealmView| query.pending.is_none_or(|is| is == view.is_pending);
        return Ok(Json(list.realms.into_iter().filter(is_selected).collect()));
    };
    let mut realms = build_realm_list(&state, &reader, &query).await?.realms;
    if realms.is_empty() {
        let person = reader.bundle.get_identity();
        let lagging_realms = state.list_lagging_realms(&person).await;
        realms = build_realm_list(&state, &reader, &query).await?.realms;
        for realm in lagging_realms.into_iter().filter(|_| realms.is_empty()) {
            require!(
                !may_select_lagging_realm(&state, &person, realm, text, query.pending)?,
                ReplicaBehind,
                "this node is still fetching a realm that `reference` may name"
            );
        }
    }
    require!(
        !(realms.is_empty() && may_lack_match),
        ReplicaBehind,
        "this node is fetching realms again, and `reference` may name one of them; if a realm \
         that `realmlog doctor` reports cannot return, add its id to \
         `federation.mirror_policy.denied_realms` in node.toml, and to `kept_realms` to keep its \
         stored history, and restart the node"
    );
    require!(
        !(realms.is_empty() && is_awaiting_station),
        ReplicaBehind,
        "a station has not reported its realms since this node lost its floors, and `reference` \
         may name one of them; if that station cannot return, add it to \
         `federation.mirror_policy.denied_stations` in node.toml and restart the node"
    );
    Ok(Json(realms))
}

/// The name and the members of a realm below its floor may be among the lost data.
fn may_name_lost_realm(state: &ApiState, reference: &str) -> bool {
    let whole_id = reference.parse::<RealmId>().ok();
    // A denied realm is never fetched again.
    let is_denied = |realm| {
        state.node.check_realm(&realm).is_err_and(|error| error.code == ErrorCode::Forbidden)
    };
    let mut realms = state.station.list_realms_below_floor().into_iter();
    realms.any(|realm| whole_id.is_none_or(|id| id == realm) && !is_denied(realm))
}

/// Returns whether `reference` would select `realm` if its missing commits have added `person`.
fn may_select_lagging_realm(
    api: &ApiState,
    person: &Identity,
    realm: RealmId,
    reference: &str,
    pending: Option<bool>,
) -> Result<bool> {
    let ledger = &api.ledgers.mirror;
    if ledger.has_member(&realm, person) {
        return Ok(false);
    }
    let acceptance = AnnotationKey::RealmAcceptance(person.person, realm);
    let name_resolves = pending == Some(true) || api.read_annotation::<bool>(acceptance)?.is_some();
    let descriptor = RealmSource { api, ledger, realm }.get_descriptor(realm.get_root_circle());
    let has_other_name = matches!(descriptor, Ok(Ok(descriptor)) if descriptor.name != reference);
    Ok(is_id_prefix(reference, realm) || (name_resolves && !has_other_name))
}

/// Lists all realms of `reader`. Also returns whether commits that the node is known to lack can have
/// added the person to another one, which makes the list incomplete.
pub(super) async fn build_whole_list(
    state: &Arc<ApiState>,
    reader: &Reader,
) -> Result<(RealmList, bool)> {
    let mut lagging_realms = state.list_lagging_realms(&reader.bundle.get_identity()).await;
    let list = build_realm_list(state, reader, &RealmQuery::default()).await?;
    list.realms.iter().for_each(|view| _ = lagging_realms.remove(&view.id));
    let has_lagging_realm = !lagging_realms.is_empty();
    Ok((
        RealmList { is_incomplete: list.is_incomplete || has_lagging_realm, ..list },
        has_lagging_realm,
    ))
}

/// Call it after a read barrier. Without a `reference`, the list omits a realm that does not pass
/// the gate for reads, so that it does not hide the remaining realms.
async fn build_realm_list(
    state: &Arc<ApiState>,
    reader: &Reader,
    query: &RealmQuery,
) -> Result<RealmList> {
    // During one attempt, a realm can leave the governed ledger and then arrive in the mirror.
    for _ in 0..MAX_LIST_ATTEMPTS {
        let release_count = state.station.count_releases();
        let list = try_build_realm_list(state, reader, query).await?;
        if state.station.count_releases() == release_count {
            return Ok(list);
        }
    }
    Err(reject!(ReplicaBehind, "this node has released a realm during each attempt to list").into())
}

async fn try_build_realm_list(
    state: &Arc<ApiState>,
    reader: &Reader,
    query: &RealmQuery,
) -> Result<RealmList> {
    state.node.wait_for_catch_up(None).await?;
    state.record_earlier_realms().await?;
    // Read before the realms, so that the list has those of a recovery that has ended.
    let start_cursors = state.list_start_cursors();
    let judge_floors = || -> Result<(bool, bool)> {
        let may_lack_realms = state.station.may_lack_realms();
        let has_all_known_realms = !may_lack_realms
            || (!state.is_awaiting_mirrored_station()? && state.station.has_all_known_realms());
        Ok((may_lack_realms, has_all_known_realms))
    };
    let (mut views, (mut may_lack_realms, mut has_all_known_realms)) =
        (Vec::new(), judge_floors()?);
    let person = reader.bundle.get_identity();
    let list_realms = || async {
        match &query.reference {
            Some(name) if !may_be_id_prefix(name) => state.list_realms_by_name(&person, name).await,
            _ => state.ledgers.list_realms_of_person(&person),
        }
    };
    let measure = |realms: &Vec<RealmId>| realms.len() * VIEW_BYTES;
    let (realms, _reservation) = state.read_pool.memory.reserve_result(list_realms, measure).await;
    let mut scanned_heads = Vec::new();
    // Returns false if the realm does not pass the gate.
    let mut add_view = |realm| -> Result<bool> {
        let scanned = state.find_scanned_view(&realm, &person);
        if query.reference.is_none()
            && (scanned.is_err() || RealmSource::open_stored(state, realm).is_err())
        {
            return Ok(false);
        }
        if let Ok(Some(scanned)) = &scanned {
            scanned_heads.push((realm, scanned.head.number));
        }
        let build_view = || build_listed_view(state, realm, query, &reader.bundle, &scanned);
        // A takeover or release can delete the selected copy meanwhile.
        let view = build_view().or_else(|error| match error.0.code {
            ErrorCode::UnknownRealm => build_view().map_err(|it| it.adjust_for_known_realm(&realm)),
            _ => Err(error),
        });
        match view {
            Ok(view) => views.extend(view.map(|view| state.encode_response(&realm, view).0)),
            Err(error) if error.0.code.is_retryable() => return Err(error),
            Err(_) => {}
        }
        Ok(true)
    };
    let mut gated_realms = Vec::new();
    for realm in realms {
        tokio::task::coop::consume_budget().await;
        if !add_view(realm)? {
            gated_realms.push(realm);
        }
    }
    // The gate may just have asked a station for a realm's generation.
    let waits = gated_realms.iter().map(|realm| state.station.wait_until_readable(Some(realm)));
    let _ = tokio::time::timeout(GATE_TIMEOUT, join_all(waits)).await;
    for realm in gated_realms {
        tokio::task::coop::consume_budget().await;
        has_all_known_realms &= add_view(realm)? || state.station.has_left_prefix(&realm);
    }
    if query.reference.is_none() {
        // The mirror can have deleted a copy meanwhile, in order to replay it.
        let (may_lack_now, has_all_now) = judge_floors()?;
        may_lack_realms |= may_lack_now;
        has_all_known_realms &= has_all_now;
    }
    // The absence of a realm reveals its state too.
    let served_realms = match query.reference.is_some() && !views.is_empty() {
        true => Vec::from_iter(views.iter().map(|view| view.id)),
        false => state.ledgers.mirror.list_heads().iter().map(|head| head.realm).collect(),
    };
    state.station.record_served(&served_realms).await?;
    for (realm, number) in scanned_heads {
        state.station.record_scanned_head(realm, number).await?;
    }
    // A realm's name may have arrived after the first barrier began.
    reader.authorize(state).await?;
    if let Some(reference) = &query.reference {
        remove_replaced_realms(&mut views, reference, &reader.bundle);
    }
    // An inviter can compute a realm whose id starts with a name such as `20270108`.
    let is_named = |view: &RealmView| !view.is_pending && view.name == query.reference;
    let is_whole_id = |reference: &String| reference.parse::<RealmId>().is_ok();
    if !query.reference.as_ref().is_none_or(is_whole_id) && views.iter().any(is_named) {
        views.retain(|view| !view.is_pending);
    }
    views.sort_by(|left, right| (&left.name, left.id).cmp(&(&right.name, right.id)));
    let is_incomplete = may_lack_realms || !has_all_known_realms;
    Ok(RealmList {
        realms: views,
        is_incomplete,
        has_all_known_realms,
        start_cursors,
        ..RealmList::default()
    })
}

/// A name passes to the accepted successor, unless the scope excludes that. The old realm stays beside
/// a listed successor, so that the name is ambiguous for a client that makes no checks of predecessors.
fn remove_replaced_realms(views: &mut Vec<RealmView>, reference: &str, bundle: &VerifiedBundle) {
    let ids = Vec::from_iter(views.iter().filter(|view| !view.is_pending).map(|view| view.id));
    let is_in_scope = |successor: RealmId| {
        bundle.list_links().all(|link| link.grant.scope.realms.has_match(|id| *id == successor))
    };
    views.retain(|view| {
        is_id_prefix(reference, view.id)
            || view.successor.is_none_or(|id| ids.contains(&id) || !is_in_scope(id))
    });
}

fn may_be_id_prefix(reference: &str) -> bool {
    reference.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Returns the realm's view if `query` selects it.
fn build_listed_view(
    api: &ApiState,
    realm: RealmId,
    RealmQuery { reference, pending }: &RealmQuery,
    bundle: &VerifiedBundle,
    scanned: &Result<Option<ScannedView>>,
) -> Result<Option<RealmView>> {
    let has_id = reference.as_ref().is_none_or(|text| is_id_prefix(text, realm));
    if let Some(name) = reference.as_ref().filter(|_| !has_id)
        && !has_name(api, realm, name)?
    {
        return Ok(None);
    }
    let scanned = scanned.as_ref().map_err(|error| error.0.clone())?.as_ref();
    if scanned.is_some_and(|it| it.is_removed) {
        return Ok(None);
    }
    let view = build_realm_view(&RealmSource::open_stored(api, realm)?, bundle, scanned)?;
    let is_selected =
        pending.map_or(has_id || !view.is_pending, |pending| view.is_pending == pending);
    Ok(is_selected.then_some(view))
}

/// Does not load the realm's state. A name never changes, so this needs no gate.
fn has_name(api: &ApiState, realm: RealmId, name: &str) -> Result<bool> {
    let ledger =
        api.ledgers.select_ledger(&realm).ok_or_else(|| ApiError::from_lost_realm(&realm))?;
    let descriptor = RealmSource { api, ledger, realm }.get_descriptor(realm.get_root_circle())?;
    Ok(descriptor.is_ok_and(|descriptor| descriptor.name == name))
}

/// Accepts an invitation for the caller's person, so that the realm's name resolves. A successor
/// takes the name of its predecessor, and ends the person's writes to that.
#[utoipa::path(post, path = "/v1/acceptances", params(AcceptanceQuery), request_body = RealmAcceptance,
    responses((status = OK, body = RealmView)))]
async fn accept_realm(
    state: State,
    reader: Reader,
    Query(query): Query<AcceptanceQuery>,
    JsonBody(acceptance): JsonBody<RealmAcceptance>,
) -> Result<Json<RealmView>> {
    let (bundle, realm) = (&reader.bundle, acceptance.realm);
    let read = |source: &RealmSource<'_>, scanned: Option<&ScannedView>| {
        build_realm_view(source, bundle, scanned)
    };
    let view = reader.read_realm_view(&state, realm, None, read).await?;
    require!(
        bundle.grant.kind == GrantKind::Person,
        Forbidden,
        "only a person can accept realm {realm}; an agent uses its id, or a grant that lists it"
    );
    require!(
        acceptance.is_signed_by(&bundle.key),
        InvalidSignature,
        "the acceptance of realm {realm} is not signed by the token's key"
    );
    state
        .record_stations(Vec::from_iter(state.ledgers.get_head(&realm).map(|head| head.station)))
        .await?;
    reader.accept_successor(&state, &view, query.allow_differences).await?;
    state.store_acceptance(bundle.get_identity(), realm).await?;
    Ok(state.encode_response(&realm, RealmView { is_pending: false, ..view }))
}

/// Returns a realm's name, head and settings.
#[utoipa::path(get, path = "/v1/realms/{realm}", params(("realm" = String, Path), ReadQuery),
    responses((status = OK, body = RealmView)))]
async fn get_realm(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<RealmView>> {
    let read = |source: &RealmSource<'_>, scanned: Option<&ScannedView>| {
        build_realm_view(source, &reader.bundle, scanned)
    };
    let view = reader.read_realm_view(&state, realm, query.min_commit, read).await?;
    Ok(state.encode_response(&realm, view))
}

/// Compares a realm that `realm continue` has created with this node's state of its predecessor.
#[utoipa::path(get, path = "/v1/realms/{realm}/continuation",
    params(("realm" = String, Path), ReadQuery), responses((status = OK, body = Continuation)))]
async fn get_continuation(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<Continuation>> {
    let continuation = reader.read_continuation(&state, realm, query.min_commit).await?;
    let reject_realm = || reject!(InvalidRequest, "realm {realm} continues no realm of the caller");
    Ok(Json(continuation.ok_or_else(reject_realm)?))
}

fn build_realm_view(
    source: &RealmSource<'_>,
    bundle: &VerifiedBundle,
    scanned: Option<&ScannedView>,
) -> Result<RealmView> {
    let id = source.realm;
    let (mut role, mut head, mut settings) = source.read_partial_state(|state| {
        let settings = *state.get_settings().ok_or_else(|| ApiError::from_unknown_realm(&id))?;
        Ok((access::check_realm(state, bundle)?, build_head(state)?, settings))
    })?;
    if let Some(scanned) = scanned {
        (role, head) = (scanned.role.unwrap_or(role), build_scanned_head(scanned));
        settings.station = head.station;
        settings.closed |= scanned.is_closed;
        settings.rules_version = scanned.rules_version.unwrap_or(settings.rules_version);
        if let Some((count, start)) = scanned.transfers {
            (settings.tenure, settings.tenure_start) =
                (settings.tenure.saturating_add(count), start);
        }
    }
    let name =
        source.get_descriptor(id.get_root_circle())?.ok().map(|descriptor| descriptor.name.clone());
    let node = &source.api.node;
    let stop_reason = node.check_realm(&id).and_then(|()| node.check_disk_share(&id)).err();
    let stall_reason = node.get_stall_reason(&id);
    let is_pending = source.is_pending(bundle)?;
    let successor = source.api.station.find_successor(bundle.get_identity().person, id)?;
    Ok(RealmView {
        id,
        name,
        is_pending,
        role,
        head,
        settings,
        stop_reason,
        stall_reason,
        successor,
    })
}

/// Returns a realm's newest commit on this node.
#[utoipa::path(get, path = "/v1/realms/{realm}/head", params(("realm" = String, Path), ReadQuery,
        ("realmlog-certificate" = Option<String>, Header,
            description = "The generation covers the receipts under this station certificate.")),
    responses((status = OK, body = Head)))]
async fn get_head(
    state: State,
    reader: Reader,
    headers: HeaderMap,
    Path(realm): Path<RealmId>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<Head>> {
    let read_head = |state: &RealmState| {
        access::check_realm(state, &reader.bundle)?;
        build_head(state)
    };
    let read = |source: &RealmSource<'_>, scanned: Option<&ScannedView>| {
        source.read_partial_state(read_head).map(|head| scanned.map_or(head, build_scanned_head))
    };
    let head = reader.read_for_signing(&state, realm, query.min_commit, read).await?;
    if let Some(value) = headers.get(CERTIFICATE_HEADER) {
        let id = value.to_str().ok().and_then(|text| text.parse().ok()).ok_or_else(|| {
            reject!(InvalidRequest, "the header {CERTIFICATE_HEADER} is not an evidence id")
        })?;
        Box::pin(state.station.confirm_generation(realm, id)).await?;
    }
    Ok(state.encode_response(&realm, head))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct CircleQuery {
    /// The read reflects at least this commit, or fails with `replica_behind`.
    min_commit: Option<u64>,
    /// Fails with `replica_behind` instead of omitting a name that is in transit.
    complete: Option<bool>,
}

/// Lists the circles in the caller's scope and their ancestors.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles", params(("realm" = String, Path), CircleQuery),
    responses((status = OK, body = CircleList)))]
async fn list_circles(
    state: State,
    reader: Reader,
    Path(realm): Path<RealmId>,
    Query(query): Query<CircleQuery>,
) -> Result<Json<CircleList>> {
    // No redaction covers a name, so a lack of room need not keep a client from finding its circle.
    let read = |source: &RealmSource<'_>, scanned: Option<&ScannedView>| {
        require!(
            scanned.is_none_or(|it| !it.has_changed_circles),
            ReplicaBehind,
            "this node has no room for the commits that change the caller's circles"
        );
        let (mut list, lacks_descriptor) = build_circle_list(source, &reader.bundle)?;
        list.head = scanned.map_or(list.head, build_scanned_head);
        Ok((list, lacks_descriptor))
    };
    // An organization fetches a circle's name and secret only after its first member has joined.
    let wait = BodyWait::start();
    loop {
        let (list, lacks_descriptor) =
            reader.read_for_signing(&state, realm, query.min_commit, read).await?;
        if lacks_descriptor
            && query.complete == Some(true)
            && state.node.check_realm(&realm).is_ok()
        {
            wait.wait_or_fail(&realm).await?;
        } else if !lacks_descriptor || !wait.wait().await {
            return Ok(state.encode_response(&realm, list));
        }
    }
}

/// Also returns whether the node has not received the descriptor of a listed circle.
fn build_circle_list(
    source: &RealmSource<'_>,
    bundle: &VerifiedBundle,
) -> Result<(CircleList, bool)> {
    let (head, visible_circles) = source.read_partial_state(|state| {
        access::check_realm(state, bundle)?;
        let describe = |id: CircleId| {
            let (parent, role) = (
                state.get_circle(&id)?.parent,
                state.get_membership(&id, &bundle.get_identity())?.role,
            );
            let readable = state.check_read(bundle, &id).is_ok();
            let may_hold_secret = access::may_hold_secret(state, bundle, &id);
            let max_hold_ms = may_hold_secret.then(|| state.get_max_hold(id));
            let view = CircleView {
                id,
                parent,
                name: None,
                role,
                readable,
                secret: None,
                max_hold_ms,
                original_ids: Vec::new(),
            };
            Some((view, may_hold_secret))
        };
        let circles = access::list_visible_circles(state, bundle).into_iter().filter_map(describe);
        Ok((build_head(state)?, Vec::from_iter(circles)))
    })?;
    let (mut circles, mut lacks_descriptor) = (Vec::new(), false);
    for (mut view, may_hold_secret) in visible_circles {
        let descriptor = source.get_descriptor(view.id)?;
        lacks_descriptor |= matches!(descriptor, Err(BodyStatus::Unavailable));
        if let Ok(descriptor) = descriptor {
            view.name = Some(descriptor.name.clone());
            view.secret = may_hold_secret.then_some(descriptor.secret);
        }
        circles.push(view);
    }
    // A predecessor that cannot be read fails no read of this realm.
    let _ = source.add_original_ids(bundle.get_identity(), &mut circles);
    Ok((CircleList { head, circles }, lacks_descriptor))
}

/// Lists a circle's members in order of organization and person id.
#[utoipa::path(get, path = "/v1/realms/{realm}/circles/{circle}/members",
    params(("realm" = String, Path), ("circle" = String, Path), ReadQuery),
    responses((status = OK, body = MemberList)))]
async fn list_members(
    state: State,
    reader: Reader,
    Path((realm, circle)): Path<(RealmId, CircleId)>,
    Query(query): Query<ReadQuery>,
) -> Result<Json<MemberList>> {
    let read_members = |state: &RealmState| {
        state.check_read(&reader.bundle, &circle)?;
        let members = state.get_circle(&circle).into_iter().flat_map(|circle| &circle.members);
        Ok((
            build_head(state)?,
            Vec::from_iter(members.map(|(member, membership)| (*member, *membership))),
        ))
    };
    let (head, mut members) = reader
        .read_realm(&state, realm, query.min_commit, |source| {
            source.read_partial_state(read_members)
        })
        .await?;
    members.sort_unstable_by_key(|(member, _)| *member);
    let build_view = |(member, membership): (Identity, Membership)| {
        Ok(MemberView {
            member: state.build_person_view(member)?,
            role: membership.role,
            since: membership.get_join_number(),
        })
    };
    let members = members.into_iter().map(build_view).collect::<Result<_>>()?;
    reader.build_response(&state, realm, MemberList { head, members })
}
