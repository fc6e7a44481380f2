//! Edge-triggered epoll, the only kind that mio uses.

use std::collections::{BTreeMap, VecDeque};

use libc::epoll_event;

use super::clock::{self, MILLISECOND, Time};
use super::descriptors::{ObjectId, ObjectKind};
use super::machine::Call;
use super::scheduler::ThreadId;
use super::{Attempt, Kernel, Step};

#[derive(Default)]
pub(super) struct Epoll {
    /// By descriptor.
    interests: BTreeMap<i32, (ObjectId, epoll_event)>,
    /// The descriptors whose objects have changed since they were last reported.
    changed_descriptors: VecDeque<i32>,
    waiter: Option<ThreadId>,
}

impl Kernel {
    fn find_epoll(&mut self, id: ObjectId) -> Option<&mut Epoll> {
        match &mut self.descriptors.objects[id].kind {
            ObjectKind::Epoll(epoll) => Some(epoll),
            _ => None,
        }
    }

    /// Reports a change of object `id` to each epoll instance that watches it.
    pub(super) fn notify_watchers(&mut self, id: ObjectId) {
        for index in 0..self.descriptors.objects[id].watchers.len() {
            let (epoll, descriptor) = self.descriptors.objects[id].watchers[index];
            self.notify_epoll(epoll, descriptor);
        }
    }

    fn notify_epoll(&mut self, id: ObjectId, descriptor: i32) {
        let Some(epoll) = self.find_epoll(id) else { return };
        if !epoll.changed_descriptors.contains(&descriptor) {
            epoll.changed_descriptors.push_back(descriptor);
        }
        if let Some(waiter) = epoll.waiter.take() {
            self.wake_thread(waiter);
        }
    }

    fn get_readiness(&self, id: ObjectId) -> i32 {
        match &self.descriptors.objects[id].kind {
            ObjectKind::Socket(socket) => socket.get_readiness(),
            ObjectKind::Event(1..) => libc::EPOLLIN,
            ObjectKind::Process(id) if self.processes.by_id[id].wait_status.is_some() => {
                libc::EPOLLIN
            }
            _ => 0,
        }
    }

    pub(super) fn handle_epoll_ctl(&mut self, call: Call) -> Step {
        let descriptor = call.get_integer(2);
        let [Some(epoll_id), Some(id)] =
            [call.get_integer(0), descriptor].map(|number| self.descriptors.find_object(number))
        else {
            return Step::fail(libc::EPERM);
        };
        let watchers = &mut self.descriptors.objects[id].watchers;
        watchers.retain(|watcher| *watcher != (epoll_id, descriptor));
        let Some(epoll) = self.find_epoll(epoll_id) else { return Step::fail(libc::EINVAL) };
        match call.get_address(3).read::<epoll_event>() {
            Some(event) if call.get_integer(1) != libc::EPOLL_CTL_DEL => {
                if event.events & libc::EPOLLET as u32 == 0 {
                    return self.refuse_call(call);
                }
                epoll.interests.insert(descriptor, (id, event));
                self.descriptors.objects[id].watchers.push((epoll_id, descriptor));
                if self.get_readiness(id) != 0 {
                    self.notify_epoll(epoll_id, descriptor);
                }
            }
            _ => _ = epoll.interests.remove(&descriptor),
        }
        Step::Return(0)
    }

    pub(super) fn handle_epoll_wait(&mut self, call: Call, attempt: Attempt) -> Step {
        let (id, thread) =
            (self.descriptors.find_object(call.get_integer(0)), self.scheduler.current_thread);
        let mut event_count = 0;
        while let Some(epoll) = id.and_then(|id| self.find_epoll(id))
            && event_count < call.get_integer(2)
            && let Some(descriptor) = epoll.changed_descriptors.pop_front()
        {
            let Some(&(object, interest)) = epoll.interests.get(&descriptor) else { continue };
            let mask = interest.events | (libc::EPOLLERR | libc::EPOLLHUP) as u32;
            let events = self.get_readiness(object) as u32 & mask;
            if events != 0 {
                let output = call.get_address(1).get_item::<epoll_event>(event_count as usize);
                output.write(epoll_event { events, ..interest });
                event_count += 1;
            }
        }
        let Some(epoll) = id.and_then(|id| self.find_epoll(id)) else {
            return Step::fail(libc::EBADF);
        };
        let timeout_ms = Time::try_from(call.get_integer(3)).ok();
        let deadline = timeout_ms.map(|timeout_ms| attempt.started_at + timeout_ms * MILLISECOND);
        let has_expired = deadline.is_some_and(|deadline| deadline <= clock::get_time());
        epoll.waiter = (event_count == 0 && !has_expired).then_some(thread);
        match epoll.waiter {
            Some(_) => Step::Wait(deadline),
            None if attempt.has_waited => Step::Return(event_count.into()),
            // Time must pass for a thread that polls in a loop.
            None => self.yield_thread(event_count.into()),
        }
    }
}
