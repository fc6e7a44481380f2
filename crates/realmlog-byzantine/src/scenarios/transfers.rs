//! A dishonest station on either side of the copy that precedes a transfer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use anyhow::{Context, Result, bail, ensure};
use realmlog_protocol::{
    Action, Body, Cursor, ErrorCode, Event, Hash, Outcome, RealmId, Signable, decode, encode,
};
use realmlog_testkit::retry_until_ok;
use realmlog_transport::{Frame, Session};

use super::tenures::build_accepted_transfer;
use crate::TIMEOUT;
use crate::fixture::Fixture;
use crate::harness::Harness;
use crate::observer::{Expected, Violation};
use crate::runs::build_body;
use crate::station_wire::{
    COPY_CHANNEL, CopyRequest, CopyStatus, EventItem, SOURCE_CHANNEL, UNKNOWN_SOURCE_STATUS,
};

/// A real station orders a transfer only directly after the head that the next station has confirmed.
/// A next station that claims to run version 0.3.0 gets no transfer without a copy.
pub async fn check_transfer_needs_confirmed_copy(harness: &Harness, seed: u64) -> Result<()> {
    let (peer, station) = (harness.start_peer(seed, "owner").await?, &harness.alpha);
    let mut fixture = Fixture::create(&peer, station.id(), &[], seed).await?;
    let next = harness.start_next_station(&fixture, station, CopyStatus::Unsupported).await?;
    let build_transfer = |fixture: &mut Fixture| {
        let action = fixture.build_transfer(next.id, &fixture.writer_organization);
        fixture.build_owner_entry(fixture.get_root_circle(), action)
    };
    match peer.submit_entry(station.id(), &build_transfer(&mut fixture)).await? {
        Outcome::Refused(rejection) if rejection.code == ErrorCode::UpgradeRequired => {}
        outcome => {
            let is_committed = matches!(outcome, Outcome::Committed(_));
            Violation::InvalidAccepted.report_if(is_committed, "a transfer had no copy")?;
            bail!("expected upgrade_required, but the outcome is {outcome:?}")
        }
    }
    fixture.commit_posts(1).await.context(Violation::RealmStalled)?;

    // The mock reports every commit as copied, and confirms nothing.
    let status =
        CopyStatus::Copying { commit_count: u64::MAX, failure: None, awaits_archive: false };
    next.set_copy_status(Some(status));
    let transfer = build_transfer(&mut fixture);
    let (items, first_count) =
        ([EventItem::from_entry(transfer.clone())], next.list_copy_requests().len());
    // The third request belongs to a pause.
    let is_committed = retry_until_ok(TIMEOUT, || async {
        let outcome = peer.submit_once(station.id(), &items).await?.remove(0);
        let is_committed = matches!(outcome, Outcome::Committed(_));
        let request_count = next.list_copy_requests().len() - first_count;
        ensure!(is_committed || request_count >= 3, "{request_count} requests: {outcome:?}");
        Ok(is_committed)
    });
    Violation::InvalidAccepted.report_if(is_committed.await?, "a copy was not confirmed")?;
    fixture.commit_posts(1).await.context(Violation::RealmStalled)?;

    next.set_copy_status(Some(CopyStatus::Replicated));
    fixture.commit_entry(transfer).await.context(Violation::RealmStalled)?;
    let (head, requests) = (fixture.get_head(), next.list_copy_requests());
    Violation::InvalidAccepted.report_if(
        requests.iter().all(|request| request.head_hash != head.previous_hash),
        "the transfer does not follow a confirmed head",
    )
}

/// A real station confirms no copy with an altered body or of another head. It then takes the realm over.
pub async fn check_copy_needs_genuine_bodies(harness: &Harness, seed: u64) -> Result<()> {
    let (former, station) = (harness.start_peer(seed, "station").await?, &harness.alpha);
    let mut fixture = Fixture::create(&former, former.id, &[station.id()], seed).await?;
    // The mock pushes only the default body, so only the copy brings this one.
    let circle = fixture.create_circle(fixture.get_root_circle()).await?;
    let body = Body { content: "private".into(), ..build_body() };
    let event = Event {
        circle,
        evidence_id: fixture.owner.evidence_id,
        body: Some(body.compute_digest()),
        ..fixture.build_event(Action::MessagePost)
    };
    let post = fixture.owner_organization.admit_event(event.sign(&fixture.owner.key));
    fixture.commit_entry(post).await?;
    let post_number = fixture.get_head().number;
    harness.publish_log(&former, &fixture, station).await?;
    let (is_honest, call_count) = (Arc::new(AtomicBool::new(false)), Arc::new(AtomicUsize::new(0)));
    let (is_honest_now, counter) = (is_honest.clone(), call_count.clone());
    let answer_calls = move |_: &Session, frames: Vec<Frame>| {
        for Frame { payload, responder } in frames {
            let response = match decode::<(u8, RealmId, Vec<Cursor>)>(&payload) {
                Ok((0, _, cursors)) => {
                    let is_honest = is_honest_now.load(Ordering::SeqCst);
                    let select_body = |cursor: &Cursor| match cursor.commit_number == post_number {
                        true if is_honest => Some(body.clone()),
                        _ => Some(build_body()),
                    };
                    counter.fetch_add(1, Ordering::SeqCst);
                    encode(&(0u8, Vec::from_iter(cursors.iter().map(select_body))))
                }
                _ => UNKNOWN_SOURCE_STATUS.to_vec(),
            };
            responder.into_iter().for_each(|responder| responder.respond(&response));
        }
    };
    former.replace_handler(SOURCE_CHANNEL, Arc::new(answer_calls));
    let transfer = build_accepted_transfer(&mut fixture, station).await?;
    let head = fixture.get_head();
    let is_confirmed = async |head_hash| {
        let (realm, head_number) = (head.realm, head.number);
        let request =
            encode(&CopyRequest { realm, tenure: 1, head_number, head_hash, timeout_ms: 500 });
        let response = former.call_gateway(station.id(), COPY_CHANNEL, &request).await??;
        anyhow::Ok(decode::<CopyStatus>(&response)? == CopyStatus::Replicated)
    };

    // A second call shows that the station has rejected the first response.
    let has_confirmed = retry_until_ok(TIMEOUT, || async {
        let has_confirmed = is_confirmed(head.compute_hash()).await?;
        ensure!(
            has_confirmed || call_count.load(Ordering::SeqCst) >= 2,
            "no repeated call for bodies"
        );
        Ok(has_confirmed)
    });
    Violation::InvalidAccepted.report_if(has_confirmed.await?, "a copy has an altered body")?;
    is_honest.store(true, Ordering::SeqCst);
    let confirmation = retry_until_ok(TIMEOUT, || async {
        ensure!(is_confirmed(head.compute_hash()).await?, "the copy is not confirmed");
        Ok(())
    });
    confirmation.await.context(Violation::RealmStalled)?;
    let has_confirmed = retry_until_ok(TIMEOUT, || is_confirmed(Hash::ZERO)).await?;
    Violation::InvalidAccepted.report_if(has_confirmed, "the station confirmed another head")?;

    fixture.commit_owner_action(fixture.get_root_circle(), transfer).await?;
    harness.publish_log(&former, &fixture, station).await?;
    let post = fixture.build_post();
    let head = retry_until_ok(TIMEOUT, || async {
        match former.submit_entry(station.id(), &post).await? {
            Outcome::Committed(receipt) => Ok(receipt.header),
            outcome => bail!("the new station answered {outcome:?}"),
        }
    });
    let head = head.await.context(Violation::RealmStalled)?;
    harness.expect_realm(station, &head, Expected::Running).await
}
