//! TCP over IPv4, with delays and losses, and pipes. An address is identified by its port alone.

use std::collections::{BTreeMap, VecDeque};

use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLRDHUP, sockaddr_in};
use rand::RngExt;

use super::clock::{self, MICROSECOND, MILLISECOND, Time};
use super::descriptors::{ObjectId, ObjectKind};
use super::machine::Call;
use super::scheduler::Event;
use super::{Kernel, Step};

const EPHEMERAL_PORTS: std::ops::Range<u16> = 32_768..61_000;
const MIN_RETRANSMISSION_TIMEOUT: Time = 200 * MILLISECOND;
const MAX_RETRANSMISSION_COUNT: u32 = 6;
/// Each connection draws one, as the limit of its unread bytes in each direction.
const WINDOW_SIZES: [usize; 3] = [128 << 10, 1 << 20, 4 << 20];

pub(super) enum Segment {
    /// Delivered to the connecting socket itself, when its request reaches the remote port.
    Connect,
    Established,
    Data(Vec<u8>),
    Finish,
    /// With the error that the socket reports.
    Reset(i32),
}

/// One direction of a connection.
#[derive(Clone, Copy, Default)]
struct Route {
    target: ObjectId,
    /// The ports of the source's and the target's hosts.
    host_ports: [Option<u16>; 2],
    /// A pipe has no delay and no window.
    is_pipe: bool,
    /// Keeps segments in order.
    last_arrival: Time,
}

#[derive(Default)]
pub(super) struct Socket {
    local_port: u16,
    remote_port: u16,
    is_bound: bool,
    reuses_address: bool,
    host_port: Option<u16>,
    /// For a listener, the connections that wait for `accept`.
    backlog: Option<VecDeque<ObjectId>>,
    /// Present once it is connected.
    route: Option<Route>,
    is_established: bool,
    input: VecDeque<u8>,
    /// How many more bytes the other end buffers.
    window: usize,
    has_received_finish: bool,
    has_sent_finish: bool,
    error: Option<i32>,
}

impl Socket {
    pub fn get_readiness(&self) -> i32 {
        let is_readable =
            !self.input.is_empty() || self.backlog.as_ref().is_some_and(|queue| !queue.is_empty());
        let conditions = [
            (is_readable, EPOLLIN),
            (self.is_established && self.window > 0, EPOLLOUT),
            (self.has_received_finish, EPOLLIN | EPOLLRDHUP),
            (self.has_received_finish && self.has_sent_finish, EPOLLHUP),
            (self.error.is_some(), EPOLLIN | EPOLLOUT | EPOLLRDHUP | EPOLLERR | EPOLLHUP),
        ];
        conditions.iter().filter(|(holds, _)| *holds).fold(0, |events, (_, bits)| events | bits)
    }
}

#[derive(Default)]
pub(super) struct PortTable {
    listeners: BTreeMap<u16, ObjectId>,
    bound_socket_counts: BTreeMap<u16, usize>,
    ephemeral_port_count: usize,
}

impl PortTable {
    fn allocate_port(&mut self) -> u16 {
        self.ephemeral_port_count += 1;
        EPHEMERAL_PORTS.start + (self.ephemeral_port_count % EPHEMERAL_PORTS.len()) as u16
    }
}

impl Kernel {
    fn find_socket(&mut self, id: ObjectId) -> Option<&mut Socket> {
        match &mut self.descriptors.objects[id].kind {
            ObjectKind::Socket(socket) => Some(socket),
            _ => None,
        }
    }

    pub(super) fn create_socket(&mut self, domain: i32) -> Step {
        match domain {
            libc::AF_INET => self.open_new_object(ObjectKind::Socket(Box::default())),
            _ => Step::fail(libc::EAFNOSUPPORT),
        }
    }

    /// Returns the descriptors of a pipe or socket pair.
    pub(super) fn create_pair(&mut self) -> [i32; 2] {
        let first_id = self.descriptors.objects.len();
        [first_id + 1, first_id].map(|target| {
            let route = Some(Route { target, is_pipe: true, ..Route::default() });
            let socket =
                Socket { route, is_established: true, window: usize::MAX / 2, ..Socket::default() };
            let id = self.descriptors.create_object(ObjectKind::Socket(Box::new(socket)));
            self.open_object(id)
        })
    }

    /// Handles the calls that only sockets have, except those that carry data.
    pub(super) fn handle_socket_call(&mut self, call: Call) -> Step {
        let Some(id) = self.descriptors.find_object(call.get_integer(0)) else {
            return Step::fail(libc::ENOTSOCK);
        };
        let process = self.processes.by_id.get_mut(&self.get_current_process_id());
        let (ObjectKind::Socket(socket), Some(process)) =
            (&mut self.descriptors.objects[id].kind, process)
        else {
            return Step::fail(libc::ENOTSOCK);
        };
        let read_port = || {
            call.get_address(1).read().map_or(0, |address: sockaddr_in| address.sin_port.to_be())
        };
        let option = (call.get_integer(1), call.get_integer(2));
        match call.number {
            libc::SYS_bind => {
                let port = Some(read_port()).filter(|port| *port > 0);
                let port = port.unwrap_or_else(|| self.ports.allocate_port());
                let count = self.ports.bound_socket_counts.entry(port).or_default();
                if self.ports.listeners.contains_key(&port)
                    || (*count > 0 && !socket.reuses_address)
                {
                    return Step::fail(libc::EADDRINUSE);
                }
                *count += 1;
                (socket.local_port, socket.is_bound) = (port, true);
            }
            libc::SYS_listen => {
                if self.hosts.contains_key(&socket.local_port) {
                    process.host_port = Some(socket.local_port);
                }
                (socket.backlog, socket.host_port) = (Some(VecDeque::new()), process.host_port);
                self.ports.listeners.insert(socket.local_port, id);
            }
            libc::SYS_connect => {
                (socket.remote_port, socket.host_port) = (read_port(), process.host_port);
                socket.local_port = self.ports.allocate_port();
                let host_ports = [socket.host_port, Some(socket.remote_port)];
                let mut route = Route { target: id, host_ports, ..Route::default() };
                self.transmit_segment(&mut route, Segment::Connect);
                return Step::fail(libc::EINPROGRESS);
            }
            libc::SYS_accept4 => {
                let Some(accepted) = socket.backlog.as_mut().and_then(VecDeque::pop_front) else {
                    return Step::fail(libc::EAGAIN);
                };
                write_address(
                    call,
                    self.find_socket(accepted).map_or(0, |socket| socket.remote_port),
                );
                return Step::Return(self.open_object(accepted).into());
            }
            libc::SYS_getsockname => write_address(call, socket.local_port),
            libc::SYS_getpeername if !socket.is_established => return Step::fail(libc::ENOTCONN),
            libc::SYS_getpeername => write_address(call, socket.remote_port),
            libc::SYS_setsockopt => {
                socket.reuses_address |= option == (libc::SOL_SOCKET, libc::SO_REUSEADDR);
            }
            libc::SYS_getsockopt if option == (libc::SOL_SOCKET, libc::SO_ERROR) => {
                call.get_address(3).write(socket.error.unwrap_or(0));
            }
            libc::SYS_getsockopt => return Step::fail(libc::ENOPROTOOPT),
            libc::SYS_shutdown if socket.error.is_some() => return Step::fail(libc::ENOTCONN),
            libc::SYS_shutdown => {
                if !std::mem::replace(&mut socket.has_sent_finish, true) {
                    self.send_segment(id, Segment::Finish);
                }
            }
            _ => return self.refuse_call(call),
        }
        Step::Return(0)
    }

    pub(super) fn send_bytes(&mut self, id: ObjectId, buffers: &[&[u8]]) -> Step {
        let Some(socket) = self.find_socket(id) else { return Step::fail(libc::ENOTSOCK) };
        if socket.error.is_some() || socket.has_sent_finish {
            return Step::fail(libc::EPIPE);
        }
        if !socket.is_established || socket.window == 0 {
            return Step::fail(libc::EAGAIN);
        }
        let mut bytes = Vec::new();
        for buffer in buffers {
            bytes.extend_from_slice(&buffer[..buffer.len().min(socket.window - bytes.len())]);
        }
        socket.window -= bytes.len();
        let (length, is_pipe) =
            (bytes.len() as i64, socket.route.is_some_and(|route| route.is_pipe));
        self.send_segment(id, Segment::Data(bytes));
        // The writer of a pipe can hold the lock of standard output.
        if is_pipe { Step::Return(length) } else { self.preempt_randomly(length) }
    }

    /// Handles `read` and `recvfrom`.
    pub(super) fn receive_bytes(&mut self, id: ObjectId, call: Call) -> Step {
        let Some(socket) = self.find_socket(id) else { return Step::fail(libc::ENOTSOCK) };
        if socket.input.is_empty() {
            return match socket.has_received_finish {
                true => Step::Return(0),
                false => Step::fail(socket.error.unwrap_or(libc::EAGAIN)),
            };
        }
        let (output, length) = (call.get_address(1), call.get_size(2).min(socket.input.len()));
        let (front, back) = socket.input.as_slices();
        let front_length = length.min(front.len());
        output.write_bytes(&front[..front_length]);
        output.get_item::<u8>(front_length).write_bytes(&back[..length - front_length]);
        if call.number == libc::SYS_recvfrom && call.get_integer(3) & libc::MSG_PEEK != 0 {
            return Step::Return(length as i64);
        }
        socket.input.drain(..length);
        if let Some(Route { target, .. }) = socket.route
            && let Some(sender) = self.find_socket(target)
        {
            sender.window += length;
            if sender.window == length {
                self.notify_watchers(target);
            }
        }
        Step::Return(length as i64)
    }

    fn send_segment(&mut self, id: ObjectId, segment: Segment) {
        let Some(mut route) = self.find_socket(id).and_then(|socket| socket.route) else { return };
        self.transmit_segment(&mut route, segment);
        if let Some(socket) = self.find_socket(id) {
            socket.route = Some(route);
        }
    }

    fn transmit_segment(&mut self, route: &mut Route, segment: Segment) {
        if route.is_pipe {
            return self.deliver_segment(route.target, segment);
        }
        let mut delay = self.rng.random_range(30 * MICROSECOND..200 * MICROSECOND);
        if let [Some(source), Some(target)] = route.host_ports.map(|port| self.hosts.get(&port?)) {
            if source.site != target.site {
                let uplink_delay = (source.uplink_delay + target.uplink_delay).as_nanos() as Time;
                delay += uplink_delay + self.rng.random_range(0..=uplink_delay / 8);
            }
            let probability = source.loss_probability.max(target.loss_probability);
            let losses =
                (0..MAX_RETRANSMISSION_COUNT).take_while(|_| self.rng.random_bool(probability));
            delay += (MIN_RETRANSMISSION_TIMEOUT + 2 * delay) * ((1 << losses.count()) - 1);
        }
        route.last_arrival = route.last_arrival.max(clock::get_time() + delay);
        self.scheduler.add_event(route.last_arrival, Event::Deliver(route.target, segment));
    }

    pub(super) fn deliver_segment(&mut self, id: ObjectId, segment: Segment) {
        let Some(socket) = self.find_socket(id).filter(|socket| socket.error.is_none()) else {
            return;
        };
        match segment {
            Segment::Connect => return self.answer_connect(id),
            Segment::Established => socket.is_established = true,
            Segment::Data(bytes) if socket.input.is_empty() => socket.input = bytes.into(),
            Segment::Data(bytes) => socket.input.extend(bytes),
            Segment::Finish => socket.has_received_finish = true,
            Segment::Reset(error) => socket.error = Some(error),
        }
        self.notify_watchers(id);
    }

    fn answer_connect(&mut self, id: ObjectId) {
        let window = WINDOW_SIZES[self.rng.random_range(0..WINDOW_SIZES.len())];
        let Some(&mut Socket { local_port, remote_port, host_port, .. }) = self.find_socket(id)
        else {
            return;
        };
        let listener_id = self.ports.listeners.get(&remote_port).copied();
        let accepted_id = self.descriptors.objects.len();
        let Some((listener_id, listener)) =
            listener_id.and_then(|id| Some((id, self.find_socket(id)?)))
        else {
            let host_ports = [Some(remote_port), host_port];
            let mut route = Route { target: id, host_ports, ..Route::default() };
            return self.transmit_segment(&mut route, Segment::Reset(libc::ECONNREFUSED));
        };
        listener.backlog.get_or_insert_default().push_back(accepted_id);
        let host_ports = [listener.host_port, host_port];
        self.descriptors.create_object(ObjectKind::Socket(Box::new(Socket {
            local_port: remote_port,
            remote_port: local_port,
            route: Some(Route { target: id, host_ports, ..Route::default() }),
            is_established: true,
            window,
            ..Socket::default()
        })));
        if let Some(socket) = self.find_socket(id) {
            let host_ports = [host_ports[1], host_ports[0]];
            socket.route = Some(Route { target: accepted_id, host_ports, ..Route::default() });
            socket.window = window;
        }
        self.send_segment(accepted_id, Segment::Established);
        self.notify_watchers(listener_id);
    }

    pub(super) fn close_socket(&mut self, socket: Socket) {
        if socket.is_bound {
            self.ports.bound_socket_counts.entry(socket.local_port).and_modify(|count| *count -= 1);
        }
        if let Some(backlog) = socket.backlog {
            self.ports.listeners.remove(&socket.local_port);
            backlog.into_iter().for_each(|accepted| self.close_object(accepted));
        }
        let Some(mut route) = socket.route else { return };
        if socket.input.is_empty() {
            self.transmit_segment(&mut route, Segment::Finish);
        }
        // The other end learns of the close at the latest when a write of it is answered.
        if !route.is_pipe {
            route.last_arrival +=
                if socket.input.is_empty() { MIN_RETRANSMISSION_TIMEOUT } else { 0 };
            self.transmit_segment(&mut route, Segment::Reset(libc::ECONNRESET));
        }
    }

    pub(super) fn reset_connections(&mut self, port: u16) {
        for id in 0..self.descriptors.objects.len() {
            let route = self.find_socket(id).and_then(|socket| socket.route);
            if let Some(Route { host_ports: [Some(source), Some(target)], .. }) = route
                && (source == port || target == port)
            {
                self.deliver_segment(id, Segment::Reset(libc::ECONNRESET));
            }
        }
    }
}

/// Writes the loopback address with `port` to the call's second and third arguments.
fn write_address(call: Call, port: u16) {
    call.get_address(1).write(sockaddr_in {
        sin_family: libc::AF_INET as u16,
        sin_port: port.to_be(),
        sin_addr: libc::in_addr { s_addr: libc::INADDR_LOOPBACK.to_be() },
        sin_zero: [0; 8],
    });
    call.get_address(2).write(size_of::<sockaddr_in>() as libc::socklen_t);
}
