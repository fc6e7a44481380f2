//! The bounds on the present time by which data expires.

use std::time::UNIX_EPOCH;

use crate::station::Station;

const OFFSET_MS: i64 = 3_600_000;

fn get_time_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

#[tokio::test]
async fn bounds_hold_with_one_wrong_clock_and_are_absent_without_a_quorum() {
    const TOLERANCE_MS: u64 = 60_000;
    let station = Station::start(3).await;
    let [leader, follower, absent] = station.wait_for_roles().await;
    station.kill_node(absent).await;
    let node = station.get_node(leader);

    for offset_ms in [OFFSET_MS, -OFFSET_MS] {
        node.clock.set_offset_ms(offset_ms);
        let get_wide_bounds = async || {
            let bounds = node.consensus.compute_time_bounds()?;
            (bounds.end() - bounds.start() > TOLERANCE_MS).then_some(bounds)
        };
        let bounds = station.wait_for("bounds from two clocks", get_wide_bounds).await;
        assert!(*bounds.start() < get_time_ms() + TOLERANCE_MS, "{bounds:?}");
        assert!(*bounds.end() > get_time_ms() - TOLERANCE_MS, "{bounds:?}");
    }

    station.kill_node(follower).await;
    station.wait_until("no bounds", || node.consensus.compute_time_bounds().is_none()).await;
}
