//! The host list of a distributed run, and which nodes and organizations each host gets.

mod exchange;
mod link_probe;

use std::net::{SocketAddr, ToSocketAddrs};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};

pub use exchange::Exchange;
pub use link_probe::{LinkProbe, LinkReport, infer_faults};

/// A node listens for peers and for clients.
pub const PORTS_PER_NODE: usize = 2;

/// One line of a host list: `ADDRESS:FIRST_PORT [servers|generator]`. Without a role, the host has both.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Host {
    address: SocketAddr,
    pub runs_servers: bool,
    pub runs_generator: bool,
}

/// The hosts of a distributed run.
#[derive(Clone, Debug)]
pub struct HostList {
    pub hosts: Vec<Host>,
}

/// Where one node runs.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NodePlacement {
    pub host_index: usize,
    /// The first of the node's [`PORTS_PER_NODE`] consecutive ports.
    pub address: SocketAddr,
}

impl Host {
    fn parse(line: &str) -> Result<Self> {
        let (address, runs_servers, runs_generator) =
            match line.split_whitespace().collect::<Vec<_>>()[..] {
                [address] => (address, true, true),
                [address, "servers"] => (address, true, false),
                [address, "generator"] => (address, false, true),
                _ => bail!("{line:?} is not ADDRESS:FIRST_PORT [servers|generator]"),
            };
        let mut resolved = address
            .to_socket_addrs()
            .with_context(|| format!("cannot resolve {address:?} as ADDRESS:FIRST_PORT"))?;
        let address = resolved.next().with_context(|| format!("{address:?} has no IP address"))?;
        Ok(Self { address, runs_servers, runs_generator })
    }

    fn get_exchange_address(&self) -> SocketAddr {
        self.address
    }
}

impl HostList {
    /// Reads the host list at `path`.
    pub fn load(path: &Path) -> Result<Self> {
        let text = std::fs::read_to_string(path)
            .with_context(|| format!("cannot read host list {}", path.display()))?;
        Self::parse(&text).with_context(|| format!("invalid host list {}", path.display()))
    }

    fn parse(text: &str) -> Result<Self> {
        let lines = text
            .trim_start_matches('\u{feff}')
            .lines()
            .map(|line| line.split('#').next().unwrap_or_default().trim());
        let entries = (1..).zip(lines).filter(|(_, line)| !line.is_empty());
        let hosts = entries
            .map(|(number, line)| Host::parse(line).with_context(|| format!("in line {number}")));
        let hosts = hosts.collect::<Result<Vec<_>>>()?;
        ensure!(hosts.iter().any(|host| host.runs_servers), "no host runs servers");
        ensure!(hosts.iter().any(|host| host.runs_generator), "no host runs a generator");
        Ok(Self { hosts })
    }

    /// Returns the indexes of the hosts that generate load.
    pub fn list_generators(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|index| self.hosts[*index].runs_generator).collect()
    }

    /// Returns the indexes of the hosts that run nodes.
    pub fn list_servers(&self) -> Vec<usize> {
        (0..self.hosts.len()).filter(|index| self.hosts[*index].runs_servers).collect()
    }

    /// Places the nodes of organizations with the given `node_counts` and relative `loads`.
    ///
    /// Consecutive server hosts form groups of one host per replica, and an organization stays in one
    /// group. Its replicas are therefore on different hosts, and cutting off a group cuts off whole organizations.
    pub fn place_nodes(
        &self,
        node_counts: &[usize],
        loads: &[f64],
    ) -> Result<Vec<Vec<NodePlacement>>> {
        let servers = self.list_servers();
        let group_size = node_counts.iter().copied().max().unwrap_or(1).min(servers.len());
        let groups: Vec<&[usize]> = servers.chunks_exact(group_size).collect();
        let (mut host_node_counts, mut group_rotations) =
            (vec![0; self.hosts.len()], vec![0; groups.len()]);
        let mut placements = Vec::new();
        for (node_count, group) in node_counts.iter().zip(balance_loads(loads, groups.len())) {
            let place_node = |node: usize| {
                let host_index = groups[group][(node + group_rotations[group]) % group_size];
                let mut address = self.hosts[host_index].address;
                let port =
                    usize::from(address.port()) + 1 + host_node_counts[host_index] * PORTS_PER_NODE;
                ensure!(
                    port + PORTS_PER_NODE <= 65_536,
                    "the nodes of host {address} need ports above 65535"
                );
                address.set_port(port as u16);
                host_node_counts[host_index] += 1;
                Ok(NodePlacement { host_index, address })
            };
            placements.push((0..*node_count).map(place_node).collect::<Result<_>>()?);
            group_rotations[group] += 1;
        }
        Ok(placements)
    }
}

/// Assigns each load to one of `bin_count` bins, largest load first, to the bin with the least so far.
pub fn balance_loads(loads: &[f64], bin_count: usize) -> Vec<usize> {
    let mut order: Vec<usize> = (0..loads.len()).collect();
    order.sort_by(|left, right| loads[*right].total_cmp(&loads[*left]));
    let (mut totals, mut bins) = (vec![0.0_f64; bin_count], vec![0; loads.len()]);
    for index in order {
        bins[index] = (0..bin_count)
            .min_by(|left, right| totals[*left].total_cmp(&totals[*right]))
            .unwrap_or(0);
        totals[bins[index]] += loads[index].max(f64::EPSILON);
    }
    bins
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn replicas_get_different_hosts_of_one_group_and_distinct_ports() {
        let servers: String =
            (1..=6).map(|index| format!("127.0.0.{index}:7000 servers\r\n")).collect();
        let hosts =
            HostList::parse(&format!("# comment\n127.0.0.9:7000 generator\n\n{servers}")).unwrap();
        let placements = hosts.place_nodes(&[3; 4], &[3.0, 1.0, 1.0, 1.0]).unwrap();
        let list_hosts =
            |index: usize| placements[index].iter().map(|node| node.host_index).collect::<Vec<_>>();
        assert_eq!(
            [list_hosts(0), list_hosts(1), list_hosts(2)],
            [[1, 2, 3], [4, 5, 6], [5, 6, 4]]
        );
        assert_eq!(
            placements.iter().flatten().map(|node| node.address).collect::<BTreeSet<_>>().len(),
            12
        );
    }

    #[test]
    fn errors_name_the_line() {
        for (text, expected) in [
            ("127.0.0.1:7000\n127.0.0.2", "in line 2"),
            ("127.0.0.1:7000 client", "[servers|generator]"),
            ("127.0.0.1:7000 servers", "no host runs a generator"),
        ] {
            let message = format!("{:#}", HostList::parse(text).unwrap_err());
            assert!(message.contains(expected), "{message:?} lacks {expected:?}");
        }
    }
}
