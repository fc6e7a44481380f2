//! Measures the CPU time of one round in raft-rs: three nodes in one thread, without I/O.
//! With a pause of 25 ms between rounds, the code is as cold as in a tick.

use std::collections::VecDeque;
use std::time::Duration;

use raft::prelude::{ConfState, Config, Message, RawNode};
use raft::storage::MemStorage;
use rustix::time::{ClockId, clock_gettime};

fn read_cpu_time() -> Duration {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

fn create_node(id: u64) -> RawNode<MemStorage> {
    let config = Config {
        pre_vote: true,
        skip_bcast_commit: true,
        max_size_per_msg: 1 << 20,
        ..Config::new(id)
    };
    let storage = MemStorage::new_with_conf_state(ConfState::from((vec![1, 2, 3], vec![])));
    RawNode::new(&config, storage, &slog::Logger::root(slog::Discard, slog::o!())).unwrap()
}

fn process_ready(node: &mut RawNode<MemStorage>, messages: &mut VecDeque<Message>) {
    while node.has_ready() {
        let mut ready = node.ready();
        messages.extend(ready.take_messages());
        node.store().wl().append(ready.entries()).unwrap();
        if let Some(state) = ready.hs() {
            node.store().wl().set_hardstate(state.clone());
        }
        messages.extend(ready.take_persisted_messages());
        messages.extend(node.advance(ready).take_messages());
        node.advance_apply();
    }
}

fn deliver_messages(nodes: &mut [RawNode<MemStorage>]) {
    let mut messages = VecDeque::new();
    process_ready(&mut nodes[0], &mut messages);
    while let Some(message) = messages.pop_front() {
        let node = &mut nodes[message.to as usize - 1];
        node.step(message).unwrap();
        process_ready(node, &mut messages);
    }
}

fn main() {
    let mut nodes = [1, 2, 3].map(create_node);
    nodes[0].campaign().unwrap();
    deliver_messages(&mut nodes);
    for (pause_ms, round_count) in [(0, 20_000), (25, 200)] {
        let (mut total, start_index) = (Duration::ZERO, nodes[0].raft.raft_log.committed);
        for _ in 0..round_count {
            std::thread::sleep(Duration::from_millis(pause_ms));
            let (payload, start) = (vec![1; 3000], read_cpu_time());
            nodes[0].propose(Vec::new(), payload).unwrap();
            deliver_messages(&mut nodes);
            total += read_cpu_time() - start;
        }
        assert_eq!(nodes[0].raft.raft_log.committed, start_index + u64::from(round_count));
        println!("pause {pause_ms} ms: {:?} per round", total / round_count);
    }
}
