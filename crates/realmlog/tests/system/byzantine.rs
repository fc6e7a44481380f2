//! `realmlog check byzantine`.

use serde_json::json;

use crate::support::Cli;

#[tokio::test]
async fn no_route_accepts_invalid_data_or_stalls_an_honest_realm() {
    let report = Cli::new().run_json("check byzantine --seed 1").await;

    assert_eq!(report["failures"], json!({}));
    assert_eq!(report["invalid_events_accepted"], 0);
    assert_eq!(report["honest_realms_stalled"], 0);
    assert!(report["case_count"].as_u64() > Some(700));
    assert!(report["honest_commit_count"].as_u64() >= Some(6));
}
