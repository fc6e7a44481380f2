//! Runs that the realm's current station key has not certified. None may extend or stop the realm.

use anyhow::Result;
use realmlog_protocol::{CertifiedRun, Entry};

use super::Offer;
use crate::fixture::Fixture;

declare_cases! {
    Uncertified:
    build_altered_event,
    build_altered_event_signature,
    build_altered_admission,
    build_altered_timestamp,
    build_altered_state_digest,
    build_altered_certificate,
    build_unknown_station_certificate,
    build_certificate_path_with_unused_bit,
    build_substituted_valid_commit,
    build_reordered_entries,
    build_reordered_commits,
    build_withheld_entry,
    build_withheld_commit,
    build_empty_run,
    build_uncommitted_suffix,
    build_run_certified_by_member,
    build_invalid_commit_certified_by_member,
    build_run_certified_by_retired_key,
    build_invalid_commit_certified_by_retired_key,
    build_run_certified_by_former_station,
    build_invalid_commit_certified_by_former_station,
}

/// Commits three commits of two posts, and offers them after `edit` has changed them.
fn offer_edited_run(
    fixture: &mut Fixture,
    edit: impl FnOnce(&mut Fixture, &mut CertifiedRun),
) -> Result<Offer> {
    let (prefix, first_number) = (fixture.certify_log(0), fixture.get_head().number + 1);
    for _ in 0..3 {
        let entries = vec![fixture.build_post(), fixture.build_post()];
        fixture
            .realm
            .commit_entries(entries)
            .into_iter()
            .try_for_each(|verdict| verdict.map(drop))?;
        fixture.headers.push(fixture.realm.get_head().header);
    }
    let mut run = fixture.certify_log(first_number);
    edit(fixture, &mut run);
    Ok(Offer { prefix, run })
}

fn select_entry<'a>(fixture: &mut Fixture, certified: &'a mut CertifiedRun) -> &'a mut Entry {
    let index = fixture.draw_number() as usize;
    &mut certified.run.commits[index % 3].entries[index % 2]
}

async fn build_altered_event(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        let entry = select_entry(fixture, certified);
        fixture.corrupt_bytes(&mut entry.event.content.evidence_id.0.0);
    })
}

async fn build_altered_event_signature(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        let entry = select_entry(fixture, certified);
        fixture.corrupt_bytes(&mut entry.event.signature.0);
    })
}

async fn build_altered_admission(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        let entry = select_entry(fixture, certified);
        fixture.corrupt_bytes(&mut entry.admission.batch.signature.0);
    })
}

async fn build_altered_timestamp(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.run.commits[2].timestamp += 1)
}

async fn build_altered_state_digest(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        fixture.corrupt_bytes(&mut certified.run.commits[1].state_digest.0)
    })
}

async fn build_altered_certificate(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        fixture.corrupt_bytes(&mut certified.certificate.batch.signature.0)
    })
}

/// The run waits for a station certificate that does not exist, which must not block the realm.
async fn build_unknown_station_certificate(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        fixture.corrupt_bytes(&mut certified.certificate.station_certificate.0.0)
    })
}

async fn build_certificate_path_with_unused_bit(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.certificate.batch.path.directions = 1)
}

async fn build_substituted_valid_commit(fixture: &mut Fixture) -> Result<Offer> {
    let substitute = fixture.clone().certify_next_post().await?.run;
    offer_edited_run(fixture, |_, certified| certified.run = substitute)
}

async fn build_reordered_entries(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.run.commits[0].entries.reverse())
}

async fn build_reordered_commits(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.run.commits.swap(0, 1))
}

async fn build_withheld_entry(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.run.commits[0].entries.truncate(1))
}

async fn build_withheld_commit(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| drop(certified.run.commits.remove(1)))
}

async fn build_empty_run(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |_, certified| certified.run.commits.clear())
}

async fn build_uncommitted_suffix(fixture: &mut Fixture) -> Result<Offer> {
    offer_edited_run(fixture, |fixture, certified| {
        let entries = vec![fixture.build_post()];
        certified.run.commits.extend(fixture.forge_commit(entries, |_| {}).run.commits);
    })
}

/// Who certifies a run instead of the station's current key.
#[derive(Clone, Copy)]
enum Certifier {
    Member,
    RetiredKey,
    FormerStation,
}

async fn offer_certified_by(
    fixture: &mut Fixture,
    certifier: Certifier,
    is_valid: bool,
) -> Result<Offer> {
    // The mock peer's own key must stay current, so a key is retired only at a later station.
    if !matches!(certifier, Certifier::Member) {
        fixture.transfer_realm().await?;
        fixture.commit_posts(1).await?;
    }
    let organization = match certifier {
        Certifier::Member => fixture.writer_organization.clone(),
        Certifier::FormerStation => fixture.owner_organization.clone(),
        Certifier::RetiredKey => {
            let retired = fixture.station.clone();
            fixture.station.rotate_station_key();
            retired
        }
    };
    let invalid_run = fixture.forge_unauthorized_commit().run;
    offer_edited_run(fixture, |_, certified| {
        *certified =
            organization.certify_run(if is_valid { certified.run.clone() } else { invalid_run });
    })
}

async fn build_run_certified_by_member(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::Member, true).await
}

async fn build_invalid_commit_certified_by_member(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::Member, false).await
}

async fn build_run_certified_by_retired_key(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::RetiredKey, true).await
}

async fn build_invalid_commit_certified_by_retired_key(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::RetiredKey, false).await
}

async fn build_run_certified_by_former_station(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::FormerStation, true).await
}

async fn build_invalid_commit_certified_by_former_station(fixture: &mut Fixture) -> Result<Offer> {
    offer_certified_by(fixture, Certifier::FormerStation, false).await
}
