//! Exchanges of several steps. Each has its own mocks, and includes the valid twin of each step.

mod bounds;
mod channel_limits;
mod confidentiality;
mod delivery;
mod forks;
mod malformed;
mod recovery;
mod retired_roots;
mod revocation;
mod revocation_segments;
mod tenures;
mod transfers;

use anyhow::Result;
use futures::future::LocalBoxFuture;

use crate::harness::Harness;

type RunScenario = fn(&Harness, u64) -> LocalBoxFuture<'_, Result<()>>;

macro_rules! declare_scenarios {
    ($($module:ident::$check:ident,)*) => {
        /// Each scenario is named after its function, without `check_`.
        pub const SCENARIOS: &[(&str, RunScenario)] = &[$((
            stringify!($check).split_at("check_".len()).1,
            |harness, seed| Box::pin($module::$check(harness, seed)),
        ),)*];
    };
}

declare_scenarios! {
    bounds::check_deep_evidence,
    bounds::check_stripped_certificate,
    bounds::check_empty_commit_flood,
    bounds::check_pushed_root_flood,
    channel_limits::check_channel_payload_limits,
    channel_limits::check_gossip_flood,
    channel_limits::check_names_need_a_shared_realm,
    confidentiality::check_circle_bodies_stay_in_circle,
    confidentiality::check_outsider_gets_nothing,
    confidentiality::check_proof_discloses_no_foreign_bundle,
    confidentiality::check_removed_member_gets_nothing_later,
    confidentiality::check_real_relay_forwards_only_entitled_valid_data,
    delivery::check_station_refuses_event_with_withheld_log,
    delivery::check_unanswered_pulls_delay_nobody,
    delivery::check_reversed_runs_apply_in_order,
    delivery::check_withholding_relay_is_bypassed,
    delivery::check_catch_up_needs_no_new_commit,
    delivery::check_withheld_revocation_log_means_wait,
    delivery::check_shared_bundle_is_fetched_once,
    delivery::check_altered_body_is_never_served,
    delivery::check_station_refuses_altered_body,
    delivery::check_unknown_rules_version_means_wait,
    delivery::check_paused_peer_delays_nobody,
    forks::check_two_histories_stop_both_members,
    forks::check_silent_members_hide_no_fork,
    forks::check_second_commit_at_applied_position,
    forks::check_false_proofs_stop_nothing,
    forks::check_false_heads_do_not_stop_station,
    forks::check_forged_receipt_is_not_reported,
    malformed::check_mutated_frames,
    malformed::check_oversized_frames,
    malformed::check_extreme_values,
    malformed::check_followers_trust_no_foreign_run,
    malformed::check_unauthenticated_connections,
    recovery::check_false_forks_cost_recovery_no_commit,
    retired_roots::check_retired_root_as_sibling,
    retired_roots::check_retired_root_resume,
    retired_roots::check_refused_event_conflicting_rotation,
    retired_roots::check_conflicting_lineage_commit,
    retired_roots::check_retired_key_transfer,
    retired_roots::check_retired_key_receipt,
    revocation::check_station_cannot_ignore_revocation,
    revocation::check_notice_ends_events_in_flight,
    revocation::check_forged_notice_revokes_nothing,
    revocation_segments::check_false_segments_change_no_verdict,
    tenures::check_retired_key_loses_sessions,
    tenures::check_conflicting_rotation_retires_no_key,
    tenures::check_resume_needs_root_and_new_epoch,
    tenures::check_resume_undoes_no_commit,
    tenures::check_former_station_cannot_fork,
    tenures::check_transfer_to_real_station,
    transfers::check_transfer_needs_confirmed_copy,
    transfers::check_copy_needs_genuine_bodies,
}
