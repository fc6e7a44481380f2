//! The offsets that successive recoveries give a realm's tokens.

use std::sync::Arc;

use realmlog_protocol::*;
use realmlog_station::{ClientId, StationKeys};

use crate::harness::*;
use crate::notices::UnreachablePeers;
use crate::recovery::send_member_list;

/// Returns a key `counter` whose certificate id, as a seed, gives an offset that passes `is_suitable`.
fn certify_key_with_offset(
    cluster: &Cluster,
    counter: u32,
    is_suitable: impl Fn(u64) -> bool,
) -> StationKeys {
    loop {
        let (signing_key, mut identity) = (SigningKey::generate(), cluster.keys.identity.clone());
        identity.certificate = StationCertificate {
            station_key: signing_key.public_key(),
            key_epoch: KeyEpoch { root_generation: 0, counter },
            ..identity.certificate.content
        }
        .sign(&cluster.root_key);
        let seed = identity.verify().unwrap().certificate_id.0;
        if is_suitable(Generation::default().create_successor(1, seed).offset) {
            return StationKeys { signing_key, identity };
        }
    }
}

#[tokio::test]
async fn recovery_draws_again_if_its_offset_is_near_an_earlier_one() {
    let cluster = Cluster::start(1).await;
    let station = &cluster.wait_for_leader().await.station;
    station.set_peer_services(Arc::<UnreachablePeers>::default());
    let genesis = build_genesis(&cluster.add_signer(None).await, 1);
    let realm = RealmId(genesis.event.compute_id().0);
    station.submit(ClientId::generate(), vec![genesis]).await;
    let recover_station = async |keys: StationKeys| {
        let key_epoch = keys.identity.certificate.key_epoch;
        station.declare_data_loss(&[0], key_epoch).await.unwrap();
        station.install_keys(keys.clone()).unwrap();
        wait_for("the recovery", async || station.get_status().recovery).await;
        send_member_list(&cluster, &keys, Vec::new()).await.unwrap();
        let has_recovered = || {
            let is_current = station.get_status().key_epoch == Some(key_epoch);
            is_current && station.get_status().recovery.is_none()
        };
        wait_for("the end of the recovery", async || has_recovered().then_some(())).await;
        station.get_generation(&realm).offset
    };
    let first_offset = recover_station(certify_key_with_offset(&cluster, 1, |_| true)).await;
    let is_near = |offset: u64| offset.abs_diff(first_offset) < 1_000_000_000;

    let second_offset = recover_station(certify_key_with_offset(&cluster, 2, is_near)).await;

    assert!(first_offset > 0 && !is_near(second_offset), "{first_offset} and {second_offset}");
}
