//! Range checks for workload values. Each error names the key, its value and the allowed range.

use std::fmt::Display;
use std::ops::RangeInclusive;

use anyhow::{Context, Result, ensure};
use serde::Serialize;

use super::{RealmClass, Scale, Target, TrafficSettings, WorkloadFile, format_key};

const FRACTION: RangeInclusive<f64> = 0.0..=1.0;
const EXPONENT: RangeInclusive<f64> = 0.0..=10.0;
const SECONDS: RangeInclusive<f64> = 0.0..=86_400.0;
const DELAY_MS: RangeInclusive<f64> = 0.0..=10_000.0;
const FRACTION_SUM_TOLERANCE: f64 = 0.011;
const MAX_ORGANIZATIONS: usize = 10_000;
const MAX_NODE_CORES: usize = 1024;
const MAX_COUNT: usize = 10_000_000;
const MAX_EVENT_COUNT: usize = 1_000_000_000;
const MAX_BODY_BYTES: f64 = 1_048_576.0;
const MAX_BASIS_AGE_MS: f64 = 86_400_000.0;

pub(super) fn validate_common(file: &WorkloadFile) -> Result<()> {
    let quantiles = &file.quantiles;
    ensure!(
        quantiles.first() == Some(&0.0)
            && quantiles.last() == Some(&1.0)
            && quantiles.is_sorted_by(|a, b| a < b),
        "quantiles is {quantiles:?}; expected increasing values from 0.0 to 1.0"
    );
    let (topology, network, body_bytes) = (&file.topology, &file.network, &file.body_bytes);
    check_range("topology.nodes_per_organization", topology.nodes_per_organization, 1..=7)?;
    for (key, value, range) in [
        (
            "topology.organization_size_zipf_exponent",
            topology.organization_size_zipf_exponent,
            EXPONENT,
        ),
        (
            "topology.organization_selection_exponent",
            topology.organization_selection_exponent,
            -10.0..=10.0,
        ),
        ("topology.agent_owner_zipf_exponent", topology.agent_owner_zipf_exponent, EXPONENT),
        ("topology.max_circle_member_fraction", topology.max_circle_member_fraction, FRACTION),
        ("network.round_trip_ms", network.round_trip_ms, DELAY_MS),
        ("network.local_round_trip_ms", network.local_round_trip_ms, DELAY_MS),
        ("network.jitter_ms", network.jitter_ms, DELAY_MS),
        ("network.remote_organization_fraction", network.remote_organization_fraction, FRACTION),
        ("network.remote_round_trip_ms", network.remote_round_trip_ms, DELAY_MS),
        ("body_bytes.compressible_fraction", body_bytes.compressible_fraction, FRACTION),
        ("invalid.event_fraction", file.invalid.event_fraction, 0.0..=10.0),
        ("pass.min_valid_commit_fraction", file.pass.min_valid_commit_fraction, FRACTION),
    ] {
        check_range(key, value, range)?;
    }
    for (key, values, maximum) in [
        ("body_bytes.message", &body_bytes.message, MAX_BODY_BYTES),
        ("body_bytes.reaction", &body_bytes.reaction, MAX_BODY_BYTES),
        ("body_bytes.state_write", &body_bytes.state_write, MAX_BODY_BYTES),
        ("body_bytes.tool_result", &body_bytes.tool_result, MAX_BODY_BYTES),
        ("basis.person_age_ms", &file.basis.person_age_ms, MAX_BASIS_AGE_MS),
        ("basis.agent_age_ms", &file.basis.agent_age_ms, MAX_BASIS_AGE_MS),
    ] {
        ensure!(
            values.len() == quantiles.len(),
            "{key} has {} values; quantiles has {}",
            values.len(),
            quantiles.len()
        );
        values.iter().try_for_each(|value| check_range(key, *value, 0.0..=maximum))?;
        ensure!(values.is_sorted(), "{key} is {values:?}; expected non-decreasing values");
    }
    for (kind, rate) in file.churn_per_1000_events.list_rates() {
        check_range(&format!("churn_per_1000_events.{}", format_key(kind)), rate, 0.0..=1000.0)?;
    }
    check_fractions("event_mix", file.event_mix.list_fractions())?;
    if file.invalid.event_fraction > 0.0 {
        check_fractions("invalid", file.invalid.list_fractions())?;
    }
    validate_traffic(&file.traffic)
}

fn validate_traffic(traffic: &TrafficSettings) -> Result<()> {
    for (key, value, range) in [
        ("realm_zipf_exponent", traffic.realm_zipf_exponent, EXPONENT),
        ("organization_zipf_exponent", traffic.organization_zipf_exponent, EXPONENT),
        ("signer_zipf_exponent", traffic.signer_zipf_exponent, EXPONENT),
        ("state_key_zipf_exponent", traffic.state_key_zipf_exponent, EXPONENT),
        ("agent_event_fraction", traffic.agent_event_fraction, FRACTION),
        ("circle_event_fraction", traffic.circle_event_fraction, FRACTION),
        ("duplicate_submission_fraction", traffic.duplicate_submission_fraction, FRACTION),
        (
            "interarrival_coefficient_of_variation",
            traffic.interarrival_coefficient_of_variation,
            0.0..=30.0,
        ),
        ("submission_timeout_ms", traffic.submission_timeout_ms, 1.0..=3_600_000.0),
    ] {
        check_range(&format!("traffic.{key}"), value, range)?;
    }
    if traffic.rank_shuffle_interval_seconds != 0.0 {
        check_range(
            "traffic.rank_shuffle_interval_seconds",
            traffic.rank_shuffle_interval_seconds,
            0.01..=86_400.0,
        )?;
    }
    check_range("traffic.state_key_count", traffic.state_key_count, 1..=MAX_COUNT)?;
    check_range(
        "traffic.max_events_per_submission",
        traffic.max_events_per_submission,
        1..=MAX_COUNT,
    )
}

pub(super) fn validate_scale(scale: &Scale) -> Result<()> {
    for (key, value, range) in [
        ("organization_count", scale.organization_count, 1..=MAX_ORGANIZATIONS),
        ("person_count", scale.person_count, scale.organization_count..=MAX_COUNT),
        ("agent_count", scale.agent_count, 0..=MAX_COUNT),
        ("realm_count", scale.realm_count, 1..=MAX_COUNT),
        ("server_core_limit", scale.server_core_limit, 1..=MAX_COUNT),
        ("node_core_limit", scale.node_core_limit, 1..=MAX_NODE_CORES),
        ("subscriptions_per_organization", scale.subscriptions_per_organization, 0..=4096),
        (
            "the length of largest_node_core_limits",
            scale.largest_node_core_limits.len(),
            0..=scale.organization_count,
        ),
    ] {
        check_range(key, value, range)?;
    }
    for (index, limit) in scale.largest_node_core_limits.iter().enumerate() {
        check_range(&format!("largest_node_core_limits.{index}"), *limit, 1..=MAX_NODE_CORES)?;
    }
    for (key, value, range) in [
        ("events_per_second", scale.events_per_second, 0.001..=1e8),
        ("node_bandwidth_mbit_per_second", scale.node_bandwidth_mbit_per_second, 0.0..=1e6),
        ("warmup_seconds", scale.warmup_seconds, SECONDS),
        ("measurement_seconds", scale.measurement_seconds, 0.1..=86_400.0),
        ("drain_seconds", scale.drain_seconds, SECONDS),
    ] {
        check_range(key, value, range)?;
    }
    for (key, value) in toml::Table::try_from(&scale.limits)? {
        check_range(
            &format!("limits.{key}"),
            value.as_float().unwrap_or(f64::NAN),
            0.0..=f64::INFINITY,
        )?;
    }
    for class in &scale.realm_classes {
        validate_class(class, scale).with_context(|| format!("in realm class {:?}", class.name))?;
    }
    let realm_count: usize = scale.realm_classes.iter().map(|class| class.realm_count).sum();
    ensure!(
        realm_count == scale.realm_count,
        "realm_count is {}, but realm_classes hold {realm_count} realms",
        scale.realm_count
    );
    check_fractions(
        "traffic_fraction",
        scale.realm_classes.iter().map(|class| (&class.name, class.traffic_fraction)),
    )?;
    validate_schedule(scale)
}

fn validate_class(class: &RealmClass, scale: &Scale) -> Result<()> {
    let name_count = scale.realm_classes.iter().filter(|other| other.name == class.name).count();
    ensure!(name_count == 1, "{name_count} realm classes have this name");
    check_range(
        "realm_count",
        class.realm_count,
        usize::from(class.traffic_fraction > 0.0)..=MAX_COUNT,
    )?;
    check_range(
        "max_circle_depth",
        class.max_circle_depth,
        usize::from(class.circle_range[1] > 0)..=16,
    )?;
    if let Some(rank) = class.station_organization_rank {
        check_range("station_organization_rank", rank, 1..=scale.organization_count)?;
    }
    for (key, [low, high], range) in [
        ("organization_range", class.organization_range, 1..=scale.organization_count),
        ("member_range", class.member_range, 1..=100_000),
        ("circle_range", class.circle_range, 0..=4095),
        ("history_event_range", class.history_event_range, 0..=MAX_EVENT_COUNT),
    ] {
        check_range(&format!("the lower bound of {key}"), low, range.clone())?;
        check_range(&format!("the upper bound of {key}"), high, low..=*range.end())?;
    }
    Ok(())
}

fn validate_schedule(scale: &Scale) -> Result<()> {
    let measurement = 0.0..=scale.measurement_seconds;
    for (index, burst) in scale.bursts.iter().enumerate() {
        let key = format!("bursts.{index}");
        check_range(&format!("{key}.at_seconds"), burst.at_seconds, measurement.clone())?;
        check_range(&format!("{key}.ramp_seconds"), burst.ramp_seconds, SECONDS)?;
        check_range(&format!("{key}.duration_seconds"), burst.duration_seconds, SECONDS)?;
        check_range(&format!("{key}.rate_multiplier"), burst.rate_multiplier, 0.0..=10_000.0)?;
        check_target(&key, &burst.target, scale)?;
    }
    for (index, fault) in scale.faults.iter().enumerate() {
        let key = format!("faults.{index}");
        check_range(&format!("{key}.at_seconds"), fault.at_seconds, measurement.clone())?;
        check_range(&format!("{key}.duration_seconds"), fault.duration_seconds, SECONDS)?;
        check_range(&format!("{key}.count"), fault.count, 0..=MAX_COUNT)?;
        check_range(&format!("{key}.event_count"), fault.event_count, 0..=MAX_EVENT_COUNT)?;
        check_target(&key, &fault.target, scale)?;
    }
    Ok(())
}

fn check_target(key: &str, target: &Target, scale: &Scale) -> Result<()> {
    let exists = match target {
        Target::All | Target::Random => true,
        Target::Class(name) => {
            scale.realm_classes.iter().any(|class| class.name == *name && class.realm_count > 0)
        }
        Target::OrganizationRank(rank) => (1..=scale.organization_count).contains(rank),
    };
    ensure!(
        exists,
        "{key}.target is {target}, which names no realm class or organization of this size"
    );
    Ok(())
}

fn check_range<T: PartialOrd + Display>(
    key: &str,
    value: T,
    range: RangeInclusive<T>,
) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{key} is {value}; expected {} to {}",
        range.start(),
        range.end()
    );
    Ok(())
}

fn check_fractions(
    table: &str,
    fractions: impl IntoIterator<Item = (impl Serialize, f64)>,
) -> Result<()> {
    let mut sum = 0.0;
    for (kind, fraction) in fractions {
        check_range(&format!("{table}.{}", format_key(kind).escape_debug()), fraction, FRACTION)?;
        sum += fraction;
    }
    ensure!(
        (sum - 1.0).abs() <= FRACTION_SUM_TOLERANCE,
        "the values of {table} add up to {sum:.3}; expected 1"
    );
    Ok(())
}
