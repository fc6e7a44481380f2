//! Observes real partitions and lost machines, by datagrams between all server hosts.
//!
//! The nodes' own connections would not do: their time to reconnect is part of what is measured.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use borsh::{BorshDeserialize, BorshSerialize};
use parking_lot::Mutex;
use tokio::net::UdpSocket;
use tokio::task::JoinSet;

use super::{HostList, NodePlacement};
use crate::clock::get_time;
use crate::model::Micros;
use crate::model::schedule::ExternalFault;
use crate::workload::FaultKind;

const PROBE_INTERVAL: Micros = 200_000;
/// A shorter time without a datagram is loss or delay, not a partition.
const MIN_GAP: Micros = 3_000_000;

/// What one server host received from the others. Times are relative to the start of the warmup.
#[derive(Clone, Debug, Default, BorshDeserialize, BorshSerialize)]
pub struct LinkReport {
    host_index: usize,
    /// The time of the last datagram, by sender.
    last_times: BTreeMap<usize, Micros>,
    /// The times in which a link may have been down before it worked again.
    gaps: Vec<Range<Micros>>,
}

/// Sends and receives datagrams until it is dropped.
pub struct LinkProbe {
    report: Arc<Mutex<LinkReport>>,
    _tasks: JoinSet<()>,
}

impl LinkProbe {
    /// Starts probing from the UDP port with the number of this host's `FIRST_PORT`.
    pub async fn start(hosts: &HostList, host_index: usize, start_time: Micros) -> Result<Self> {
        let address = hosts.hosts[host_index].address;
        let bind = async |address| {
            UdpSocket::bind(address).await.with_context(|| format!("cannot bind UDP {address}"))
        };
        let (mut report, mut tasks) =
            (LinkReport { host_index, ..LinkReport::default() }, JoinSet::new());
        for peer in hosts.list_servers().into_iter().filter(|peer| *peer != host_index) {
            report.last_times.insert(peer, 0);
            // Datagrams for unreachable hosts would fill the send buffer of a shared socket.
            let socket = bind(SocketAddr::new(address.ip(), 0)).await?;
            tasks.spawn(send_probes(socket, hosts.hosts[peer].address, host_index));
        }
        let report = Arc::new(Mutex::new(report));
        tasks.spawn(receive_probes(bind(address).await?, report.clone(), start_time));
        Ok(Self { report, _tasks: tasks })
    }

    /// Returns what has been received so far.
    pub fn get_report(&self) -> LinkReport {
        self.report.lock().clone()
    }
}

async fn send_probes(socket: UdpSocket, peer: SocketAddr, host_index: usize) {
    loop {
        // The receiver records a datagram that could not be sent as a gap.
        let _ = socket.send_to(&(host_index as u64).to_le_bytes(), peer).await;
        tokio::time::sleep(Duration::from_micros(PROBE_INTERVAL)).await;
    }
}

async fn receive_probes(socket: UdpSocket, report: Arc<Mutex<LinkReport>>, start_time: Micros) {
    let mut sender = [0; 8];
    loop {
        if let Ok(8) = socket.recv(&mut sender).await {
            let time = get_time().saturating_sub(start_time);
            report.lock().record_probe(u64::from_le_bytes(sender) as usize, time);
        }
    }
}

impl LinkReport {
    fn record_probe(&mut self, sender: usize, time: Micros) {
        let Some(last_time) = self.last_times.get_mut(&sender) else { return };
        if time >= *last_time + MIN_GAP {
            // The earliest time at which the link can have returned gives the longest catch-up.
            self.gaps.push(*last_time..time - PROBE_INTERVAL);
        }
        *last_time = time;
    }
}

/// Derives the faults from the reports of the surviving server hosts.
///
/// A host without a report was lost after its last datagram. Overlapping gaps are one partition,
/// which ends with the median gap and cuts off the hosts that missed at least half of the others.
pub fn infer_faults(
    reports: &[LinkReport],
    placements: &[Vec<NodePlacement>],
) -> Vec<ExternalFault> {
    let create_fault = |kind, interval, host_indexes: Vec<usize>| {
        let nodes = placements.iter().enumerate().flat_map(|(organization, nodes)| {
            let indexes =
                (0..nodes.len()).filter(|node| host_indexes.contains(&nodes[*node].host_index));
            indexes.map(move |node| (organization, node))
        });
        ExternalFault { kind, interval, nodes: nodes.collect(), host_indexes }
    };
    let mut loss_times = BTreeMap::<usize, Micros>::new();
    for (host_index, time) in reports.iter().flat_map(|report| &report.last_times) {
        let loss_time = loss_times.entry(*host_index).or_default();
        *loss_time = (*loss_time).max(*time);
    }
    loss_times.retain(|index, _| reports.iter().all(|report| report.host_index != *index));
    let losses = loss_times.into_iter();
    let mut faults = Vec::from_iter(
        losses.map(|(index, time)| create_fault(FaultKind::NodeLoss, time..time, vec![index])),
    );

    let mut gaps = Vec::from_iter(
        reports
            .iter()
            .flat_map(|report| report.gaps.iter().map(|gap| (gap.clone(), report.host_index))),
    );
    gaps.sort_by_key(|(gap, _)| gap.start);
    while let Some((Range { start, mut end }, _)) = gaps.first().cloned() {
        let overlaps = |(gap, _): &&(Range<Micros>, usize)| {
            let is_overlapping = gap.start <= end;
            end = end.max(gap.end);
            is_overlapping
        };
        let overlap_count = gaps.iter().take_while(overlaps).count();
        let mut partition = Vec::from_iter(gaps.drain(..overlap_count));
        partition.sort_by_key(|(gap, _)| gap.end);
        let count_gaps = |index: &usize| partition.iter().filter(|gap| gap.1 == *index).count();
        let host_indexes = reports.iter().map(|report| report.host_index);
        let host_indexes =
            Vec::from_iter(host_indexes.filter(|index| count_gaps(index) * 2 >= reports.len()));
        if !host_indexes.is_empty() {
            let interval = start..partition[(partition.len() - 1) / 2].0.end;
            faults.push(create_fault(FaultKind::Partition, interval, host_indexes));
        }
    }
    faults
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partition_and_lost_host_are_inferred_from_the_probes() {
        // Host 8 is lost at 4 s. Hosts 0 to 2 are cut off from 10 to 20 s. One link also fails from 25 to 30 s.
        let is_received = |sender: usize, receiver: usize, seconds: u64| {
            (sender != 8 || seconds < 4)
                && ((sender < 3) == (receiver < 3) || !(10..20).contains(&seconds))
                && ((sender, receiver) != (4, 5) || !(25..30).contains(&seconds))
        };
        let create_report = |host_index| {
            let senders = (0..9).filter(|sender| *sender != host_index);
            let last_times = senders.map(|sender| (sender, 0)).collect();
            let mut report = LinkReport { host_index, last_times, gaps: Vec::new() };
            for time in (0..40_000_000).step_by(PROBE_INTERVAL as usize) {
                let senders =
                    (0..9).filter(|sender| is_received(*sender, host_index, time / 1_000_000));
                senders.for_each(|sender| report.record_probe(sender, time));
            }
            report
        };
        let hosts = HostList::parse(&"127.0.0.1:7000\n".repeat(9)).unwrap();
        let placements = hosts.place_nodes(&[3; 3], &[1.0; 3]).unwrap();
        let faults = infer_faults(&Vec::from_iter((0..8).map(create_report)), &placements);
        let faults = faults.into_iter().map(|fault| (fault.kind, fault.interval, fault.nodes));
        assert_eq!(
            Vec::from_iter(faults),
            [
                (FaultKind::NodeLoss, 3_800_000..3_800_000, vec![(2, 2)]),
                (FaultKind::Partition, 9_800_000..19_800_000, vec![(0, 0), (0, 1), (0, 2)]),
            ]
        );
    }
}
