//! File descriptors, and the virtual objects behind them. No virtual descriptor ever blocks.

use std::collections::BTreeMap;

use super::epoll::Epoll;
use super::machine::{Address, Call};
use super::processes::ProcessId;
use super::sockets::Socket;
use super::{Kernel, Step};

/// Lower descriptors belong to the real kernel.
const FIRST_VIRTUAL_DESCRIPTOR: i32 = 1 << 30;

/// An index in [`DescriptorTable::objects`]. It is never reused.
pub(super) type ObjectId = usize;

pub(super) enum ObjectKind {
    Socket(Box<Socket>),
    Epoll(Epoll),
    /// An eventfd with its counter.
    Event(u64),
    /// A pidfd.
    Process(ProcessId),
    Closed,
}

pub(super) struct Object {
    pub kind: ObjectKind,
    /// The epoll instances that watch it, each with the descriptor that was registered.
    pub watchers: Vec<(ObjectId, i32)>,
    descriptor_count: usize,
}

struct Descriptor {
    owner: ProcessId,
    /// `None` for a real file.
    object: Option<ObjectId>,
}

/// All processes share one range of descriptors.
#[derive(Default)]
pub(super) struct DescriptorTable {
    pub objects: Vec<Object>,
    by_number: BTreeMap<i32, Descriptor>,
    virtual_descriptor_count: i32,
}

impl DescriptorTable {
    pub fn create_object(&mut self, kind: ObjectKind) -> ObjectId {
        self.objects.push(Object { kind, watchers: Vec::new(), descriptor_count: 0 });
        self.objects.len() - 1
    }

    /// Returns nothing for a real or unknown descriptor.
    pub fn find_object(&self, descriptor: i32) -> Option<ObjectId> {
        self.by_number.get(&descriptor)?.object
    }
}

impl Kernel {
    /// Gives the running process a new descriptor for `object`.
    pub(super) fn open_object(&mut self, object: ObjectId) -> i32 {
        let (owner, table) = (self.get_current_process_id(), &mut self.descriptors);
        let descriptor = FIRST_VIRTUAL_DESCRIPTOR + table.virtual_descriptor_count;
        table.virtual_descriptor_count += 1;
        table.objects[object].descriptor_count += 1;
        table.by_number.insert(descriptor, Descriptor { owner, object: Some(object) });
        descriptor
    }

    pub(super) fn open_new_object(&mut self, kind: ObjectKind) -> Step {
        let object = self.descriptors.create_object(kind);
        Step::Return(self.open_object(object).into())
    }

    /// Gives the running process the real descriptor in `result`, unless that is an error.
    pub(super) fn track_real_descriptor(&mut self, result: i64) -> i64 {
        if result >= 0 {
            let descriptor = Descriptor { owner: self.get_current_process_id(), object: None };
            self.descriptors.by_number.insert(result as i32, descriptor);
        }
        result
    }

    /// Replaces a standard stream in the first argument with the descriptor that it stands for.
    pub(super) fn resolve_descriptor(&mut self, call: Call) -> Call {
        match call.get_integer(0) {
            index @ 0..3 => {
                call.with_integer(0, self.get_current_process().standard_streams[index as usize])
            }
            _ => call,
        }
    }

    fn duplicate_descriptor(&mut self, descriptor: i32) -> i64 {
        match self.descriptors.find_object(descriptor) {
            Some(object) => self.open_object(object).into(),
            None => {
                let arguments = [descriptor as u64, libc::F_DUPFD_CLOEXEC as u64, 3];
                // SAFETY: the call takes only integers.
                let call = unsafe { Call::new(libc::SYS_fcntl, &arguments) };
                self.track_real_descriptor(call.forward())
            }
        }
    }

    /// Only a standard stream can be the target.
    pub(super) fn handle_dup2(&mut self, call: Call) -> Step {
        let index @ 0..3 = call.get_integer(1) else { return self.refuse_call(call) };
        let result = self.duplicate_descriptor(call.get_integer(0));
        if result < 0 {
            return Step::Return(result);
        }
        self.get_current_process().standard_streams[index as usize] = result as i32;
        Step::Return(index.into())
    }

    pub(super) fn handle_fcntl(&mut self, call: Call) -> Step {
        let descriptor = call.get_integer(0);
        Step::Return(match call.get_integer(1) {
            libc::F_DUPFD | libc::F_DUPFD_CLOEXEC => self.duplicate_descriptor(descriptor),
            _ if descriptor < FIRST_VIRTUAL_DESCRIPTOR => call.forward(),
            libc::F_GETFL => (libc::O_RDWR | libc::O_NONBLOCK).into(),
            _ => 0,
        })
    }

    pub(super) fn close_descriptor(&mut self, descriptor: i32) -> i64 {
        let Some(id) =
            self.descriptors.by_number.remove(&descriptor).and_then(|entry| entry.object)
        else {
            self.files.forget_descriptor(descriptor);
            // SAFETY: its owner has closed it, or never runs again.
            return unsafe { Call::new(libc::SYS_close, &[descriptor as u64]) }.forward();
        };
        let object = &mut self.descriptors.objects[id];
        object.descriptor_count -= 1;
        if object.descriptor_count == 0 {
            self.close_object(id);
        }
        0
    }

    pub(super) fn close_object(&mut self, id: ObjectId) {
        let object = &mut self.descriptors.objects[id];
        object.watchers = Vec::new();
        if let ObjectKind::Socket(socket) = std::mem::replace(&mut object.kind, ObjectKind::Closed)
        {
            self.close_socket(*socket);
        }
    }

    pub(super) fn close_process_descriptors(&mut self, owner: ProcessId, kept_descriptors: &[i32]) {
        let owned = self.descriptors.by_number.iter().filter(|(_, entry)| entry.owner == owner);
        for descriptor in Vec::from_iter(owned.map(|(descriptor, _)| *descriptor)) {
            if !kept_descriptors.contains(&descriptor) {
                self.close_descriptor(descriptor);
            }
        }
    }

    pub(super) fn handle_read(&mut self, call: Call) -> Step {
        let Some(id) = self.descriptors.find_object(call.get_integer(0)) else {
            return Step::Return(call.forward());
        };
        match &mut self.descriptors.objects[id].kind {
            ObjectKind::Event(0) => Step::fail(libc::EAGAIN),
            ObjectKind::Event(counter) => {
                call.get_address(1).write(std::mem::take(counter));
                Step::Return(8)
            }
            ObjectKind::Socket(_) => self.receive_bytes(id, call),
            _ => Step::fail(libc::EINVAL),
        }
    }

    /// Handles `write`, `writev`, `sendto` and `sendmsg`.
    pub(super) fn handle_write(&mut self, call: Call) -> Step {
        let Some(id) = self.descriptors.find_object(call.get_integer(0)) else {
            return self.files.modify_file(call);
        };
        let (address, length) = (call.get_address(1), call.get_size(2));
        match (&mut self.descriptors.objects[id].kind, call.number) {
            (ObjectKind::Event(counter), _) => {
                *counter += address.read::<u64>().unwrap_or(0);
                self.notify_watchers(id);
                self.preempt_randomly(8)
            }
            (ObjectKind::Socket(_), libc::SYS_writev) => {
                self.send_bytes(id, &list_buffers(address, length))
            }
            (ObjectKind::Socket(_), libc::SYS_sendmsg) => {
                // `msg_iov` and `msg_iovlen` are the third and fourth words of `msghdr`.
                let vectors = address.get_item::<usize>(2).read();
                let count = address.get_item::<usize>(3).read().unwrap_or(0);
                self.send_bytes(id, &vectors.map_or(Vec::new(), |array| list_buffers(array, count)))
            }
            (ObjectKind::Socket(_), _) => self.send_bytes(id, &[address.get_bytes(length)]),
            _ => Step::fail(libc::EINVAL),
        }
    }
}

/// Reads an array of `iovec`.
fn list_buffers<'a>(array: Address, count: usize) -> Vec<&'a [u8]> {
    #[derive(Clone, Copy)]
    #[repr(C)]
    struct Vector(Address, usize);
    let vectors = (0..count).filter_map(|index| array.get_item::<Vector>(index).read());
    vectors.map(|Vector(address, length)| address.get_bytes(length)).collect()
}
