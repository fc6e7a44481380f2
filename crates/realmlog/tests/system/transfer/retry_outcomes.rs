//! A committed event is never refused, and its retry gets its receipt.

use bytes::Bytes;
use realmlog_client::Client;
use realmlog_protocol::{Action, Cursor, ErrorCode, Hash, Outcome, Role, Submission, Transfer};
use realmlog_testkit::retry_until_ok;

use crate::partners::Partners;
use crate::support::*;

/// Returns the position of `submission` or the code of its refusal, once that is known.
async fn wait_for_verdict(client: &Client, submission: &Submission) -> Result<Cursor, ErrorCode> {
    let submit = || async {
        match client.connection().submit_once(std::slice::from_ref(submission)).await?.remove(0) {
            Outcome::Committed(receipt) => Ok(Ok(receipt.get_cursor())),
            Outcome::Refused(reason) | Outcome::Expired(reason) => Ok(Err(reason.code)),
            Outcome::Unknown(reason) => anyhow::bail!(reason),
        }
    };
    retry_until_ok(TIMEOUT, submit).await.unwrap()
}

async fn accept_transfer(partners: &Partners, station_index: usize) -> Box<Transfer> {
    let arguments = format!("accept-transfer {} --output acceptance.json", partners.realm);
    let mut output = partners.run_station_command(station_index, &arguments).await;
    serde_json::from_value(output["transfer"].take()).unwrap()
}

#[tokio::test]
async fn former_member_learns_its_outcomes_after_a_transfer() {
    let partners = Partners::start(1).await;
    let (owner, member, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    let (committed, unsent) = (partners.sign_post(member).await, partners.sign_post(member).await);
    let cursor = wait_for_verdict(member, &committed).await.unwrap();
    let root = realm.get_root_circle();
    owner.remove_member(realm, root, member.credential().identity()).await.unwrap();
    let transfer = Action::RealmTransfer(accept_transfer(&partners, 2).await);
    owner.send(realm, root, transfer, "").await.unwrap();
    owner.post_message(realm, root, "at the new station").await.unwrap();

    assert_eq!(wait_for_verdict(member, &unsent).await, Err(ErrorCode::NotRealmMember));
    assert_eq!(wait_for_verdict(member, &committed).await, Ok(cursor));
}

/// Together the events exceed a Raft proposal, although their request is within its limit.
#[tokio::test]
async fn padded_transfer_does_not_fail_the_other_events_of_its_proposal() {
    let partners = Partners::start(1).await;
    let (owner, realm) = (&partners.persons[0], partners.realm);
    let post = partners.sign_post(owner).await;
    let mut transfer = accept_transfer(&partners, 1).await;
    let sign_transfer = |transfer| {
        let (circle, basis) = (realm.get_root_circle(), post.event.basis);
        let action = Action::RealmTransfer(transfer);
        owner.credential().sign_event(realm, circle, basis, action, Bytes::new())
    };
    let unpadded_batch = vec![post.clone(), sign_transfer(transfer.clone())];
    let free_bytes = (8 << 20) - realmlog_protocol::encode(&unpadded_batch).len();
    transfer.acceptance.batch.path.siblings.extend(vec![Hash::ZERO; free_bytes / 32]);

    let batch = [post.clone(), sign_transfer(transfer)];
    let outcomes = owner.connection().submit_once(&batch).await.unwrap();

    let [Outcome::Committed(_), Outcome::Refused(reason)] = &outcomes[..] else {
        panic!("{outcomes:?}")
    };
    assert_eq!(reason.code, ErrorCode::InvalidTransfer);
}

async fn set_role(partners: &Partners, person_index: usize, role: Role) {
    let Partners { persons, realm, .. } = partners;
    let action =
        Action::MemberSetRole { member: persons[person_index].credential().identity(), role };
    persons[0].send(*realm, realm.get_root_circle(), action, "").await.unwrap();
}

/// Makes person 1 an admin, and returns their removal of person 2.
async fn sign_admin_removal(partners: &Partners) -> Submission {
    let Partners { persons, realm, .. } = partners;
    set_role(partners, 1, Role::Admin).await;
    let basis = persons[0].get_head(*realm).await.unwrap().get_basis();
    let action = Action::MemberRemove { member: persons[2].credential().identity() };
    persons[1].credential().sign_event(*realm, realm.get_root_circle(), basis, action, Bytes::new())
}

#[tokio::test]
async fn retry_of_an_admins_removal_gets_its_receipt_after_a_transfer() {
    let partners = Partners::start(1).await;
    let (owner, admin, realm) = (&partners.persons[0], &partners.persons[1], partners.realm);
    let removal = sign_admin_removal(&partners).await;
    let cursor = wait_for_verdict(admin, &removal).await.unwrap();

    let transfer = Action::RealmTransfer(accept_transfer(&partners, 1).await);
    owner.send(realm, realm.get_root_circle(), transfer, "").await.unwrap();
    owner.post_message(realm, realm.get_root_circle(), "at the new station").await.unwrap();

    assert_eq!(wait_for_verdict(admin, &removal).await, Ok(cursor));
}

#[tokio::test]
async fn refusal_of_an_owners_removal_outlasts_a_restore() {
    let partners = Partners::start(1).await;
    partners.run_station_command(0, "backup backup.bin").await;
    set_role(&partners, 2, Role::Owner).await;
    let (admin, removal) = (&partners.persons[1], sign_admin_removal(&partners).await);
    assert_eq!(wait_for_verdict(admin, &removal).await, Err(ErrorCode::InsufficientRole));
    set_role(&partners, 2, Role::Writer).await;
    partners.wait_for_equal_heads().await;

    partners.restore_station().await;
    partners.run_station_command(0, "recover key.json").await;

    assert_eq!(wait_for_verdict(admin, &removal).await, Err(ErrorCode::RoleNewerThanBasis));
    let (realm, member) = (partners.realm, partners.persons[2].credential().identity());
    admin.remove_member(realm, realm.get_root_circle(), member).await.unwrap();
}
