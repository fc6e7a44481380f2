//! Processes: spawning, signals and exit statuses.
//!
//! The threads of a killed process never run again, and its memory is never freed.

use std::collections::{BTreeMap, VecDeque};
use std::ffi::{CString, OsString, c_char};
use std::os::unix::ffi::{OsStrExt, OsStringExt};
use std::path::PathBuf;

use anyhow::{Result, anyhow};

use super::descriptors::{ObjectId, ObjectKind};
use super::machine::{Address, Call, Context, Registers};
use super::scheduler::{LAUNCHER_THREAD, ThreadId};
use super::{Attempt, Kernel, Step, clock};
use crate::Host;

pub(super) type ProcessId = i32;

/// Above the largest id of a real process.
pub(super) const LAUNCHER_PROCESS: ProcessId = 1 << 23;
const FIRST_PROCESS: ProcessId = LAUNCHER_PROCESS + 1;

unsafe extern "C" {
    static mut environ: *const *const c_char;
}

pub(super) struct Process {
    pub parent: ProcessId,
    /// The descriptors that 0, 1 and 2 stand for.
    pub standard_streams: [i32; 3],
    /// The port that identifies its [`Host`].
    pub host_port: Option<u16>,
    directory: PathBuf,
    /// A value for `environ` that is never freed.
    environment: *const *const c_char,
    /// While it is paused, the threads that have become runnable.
    paused_threads: Option<Vec<ThreadId>>,
    sigterm_waiter: Option<ThreadId>,
    /// Woken when it executes a program or ends.
    waiters: Vec<ThreadId>,
    pid_descriptors: Vec<ObjectId>,
    /// In the encoding of `wait4`, once it has ended.
    pub wait_status: Option<i32>,
}

impl Process {
    fn new(parent: ProcessId, directory: PathBuf, environment: *const *const c_char) -> Self {
        Self {
            parent,
            standard_streams: [0, 1, 2],
            host_port: None,
            directory,
            environment,
            paused_threads: None,
            sigterm_waiter: None,
            waiters: Vec::new(),
            pid_descriptors: Vec::new(),
            wait_status: None,
        }
    }
}

pub(super) struct ProcessTable {
    pub by_id: BTreeMap<ProcessId, Process>,
    /// The processes that wait for a main thread, with their arguments.
    pub launches: VecDeque<(ProcessId, Vec<OsString>)>,
    /// The result of the simulation, once it has ended.
    pub result: Option<Result<u8>>,
    /// The real working directory.
    directory: PathBuf,
    /// For each thread that is suspended in a `vfork`, its child.
    vfork_children: BTreeMap<ThreadId, ProcessId>,
}

impl ProcessTable {
    pub fn new() -> Self {
        let directory = std::env::current_dir().unwrap_or_default();
        // SAFETY: the process has one thread.
        let launcher = Process::new(0, directory.clone(), unsafe { environ });
        Self {
            by_id: [(LAUNCHER_PROCESS, launcher)].into(),
            launches: VecDeque::new(),
            result: None,
            directory,
            vfork_children: BTreeMap::new(),
        }
    }

    fn get_process(&mut self, id: ProcessId) -> &mut Process {
        self.by_id.get_mut(&id).expect("no process is ever removed")
    }

    /// Installs the environment and directory of process `id`. If it is paused, defers `thread`
    /// instead and returns false.
    pub fn enter_process(&mut self, id: ProcessId, thread: ThreadId) -> bool {
        let process = self.by_id.get_mut(&id).expect("no process is ever removed");
        if let Some(paused_threads) = &mut process.paused_threads {
            paused_threads.push(thread);
            return false;
        }
        // SAFETY: one thread runs at a time, and the array is never freed.
        unsafe { environ = process.environment };
        if process.directory.as_os_str() != self.directory.as_os_str() {
            // Relative paths then fail, as they do in a removed directory.
            let _ = std::env::set_current_dir(&process.directory);
            self.directory.clone_from(&process.directory);
        }
        true
    }

    fn create_child(&mut self, parent_id: ProcessId) -> ProcessId {
        let id = LAUNCHER_PROCESS + self.by_id.len() as ProcessId;
        let parent = &self.by_id[&parent_id];
        let child = Process::new(parent_id, parent.directory.clone(), parent.environment);
        self.by_id.insert(id, Process { standard_streams: parent.standard_streams, ..child });
        id
    }
}

impl Kernel {
    pub(super) fn get_current_process_id(&self) -> ProcessId {
        self.scheduler.threads[&self.scheduler.current_thread].process
    }

    pub(super) fn get_current_process(&mut self) -> &mut Process {
        self.processes.get_process(self.get_current_process_id())
    }

    pub(super) fn find_host(&self, process: ProcessId) -> Option<Host> {
        self.hosts.get(&self.processes.by_id[&process].host_port?).copied()
    }

    pub(super) fn start_first_process(
        &mut self,
        arguments: Vec<OsString>,
        variables: Vec<CString>,
    ) {
        let id = self.processes.create_child(LAUNCHER_PROCESS);
        self.launch_program(id, arguments, variables);
    }

    fn launch_program(&mut self, id: ProcessId, arguments: Vec<OsString>, variables: Vec<CString>) {
        let pointers = variables.into_iter().map(|variable| variable.into_raw().cast_const());
        let environment = Vec::from_iter(pointers.chain([std::ptr::null()])).leak();
        self.processes.get_process(id).environment = environment.as_ptr();
        self.processes.launches.push_back((id, arguments));
    }

    /// Makes the running thread the main thread of process `id`.
    pub(super) fn move_thread_to_process(&mut self, id: ProcessId) -> Step {
        if self.processes.by_id[&id].wait_status.is_some() {
            return self.exit_thread();
        }
        self.scheduler.get_current_thread().process = id;
        self.yield_thread(0)
    }

    /// Creates a thread, or the child of a `posix_spawn`.
    pub(super) fn handle_clone(&mut self, call: Call, registers: &Registers) -> Step {
        let (flags, stack) = (call.get_integer(0), call.get_address(1));
        let (thread, process) = (self.scheduler.current_thread, self.get_current_process_id());
        if flags & libc::CLONE_THREAD != 0 {
            let context = Context::create(registers, stack, Some(call.get_address(4)));
            let id = self.start_thread(process, context, Some(call.get_address(3)));
            call.get_address(2).write(id);
            return Step::Return(id.into());
        }
        if flags & libc::CLONE_VFORK == 0 || stack.is_null() {
            return self.refuse_call(call);
        }
        if let Some(child) = self.processes.vfork_children.remove(&thread) {
            return Step::Return(child.into());
        }
        let child = self.processes.create_child(process);
        self.processes.get_process(child).waiters.push(thread);
        self.processes.vfork_children.insert(thread, child);
        self.start_thread(child, Context::create(registers, stack, None), None);
        Step::Wait(None)
    }

    /// Runs the entry point with new arguments. The path must be that of this executable.
    pub(super) fn handle_execve(&mut self, call: Call) -> Step {
        let path = call.get_address(0).get_string().to_bytes();
        if !std::env::current_exe().is_ok_and(|own_path| own_path.as_os_str().as_bytes() == path) {
            return Step::fail(libc::ENOEXEC);
        }
        let arguments = read_strings(call.get_address(1)).into_iter();
        let arguments = arguments.map(|argument| OsString::from_vec(argument.into_bytes()));
        let id = self.get_current_process_id();
        self.launch_program(id, arguments.collect(), read_strings(call.get_address(2)));
        self.wake_thread(LAUNCHER_THREAD);
        let standard_streams = self.get_current_process().standard_streams;
        self.discard_program(id, &standard_streams);
        Step::Exit
    }

    /// Removes the threads of process `id`, and closes its descriptors except `kept_descriptors`.
    fn discard_program(&mut self, id: ProcessId, kept_descriptors: &[i32]) {
        self.scheduler.threads.retain(|_, thread| thread.process != id);
        self.close_process_descriptors(id, kept_descriptors);
        let process = self.processes.get_process(id);
        process.sigterm_waiter = None;
        std::mem::take(&mut process.waiters)
            .into_iter()
            .for_each(|waiter| self.wake_thread(waiter));
    }

    pub(super) fn exit_process(&mut self, status: u8) -> Step {
        self.end_process(self.get_current_process_id(), i32::from(status) << 8);
        Step::Exit
    }

    fn end_process(&mut self, id: ProcessId, wait_status: i32) {
        if id == LAUNCHER_PROCESS {
            // It has aborted, and no other thread can end the real process.
            // SAFETY: `_exit` has no precondition.
            unsafe { libc::_exit(128 + libc::WTERMSIG(wait_status)) };
        }
        let process = self.processes.get_process(id);
        process.wait_status = Some(wait_status);
        for object in std::mem::take(&mut process.pid_descriptors) {
            self.notify_watchers(object);
        }
        self.discard_program(id, &[]);
        if id == FIRST_PROCESS {
            self.end_simulation(match libc::WIFEXITED(wait_status) {
                true => Ok(libc::WEXITSTATUS(wait_status) as u8),
                false => Err(anyhow!("the simulation ended by signal {wait_status}")),
            });
        }
    }

    /// Leaves only the launcher, which returns `result`.
    pub(super) fn end_simulation(&mut self, result: Result<u8>) {
        self.processes.result.get_or_insert(result);
        self.processes.launches.clear();
        self.scheduler.threads.retain(|id, _| *id == LAUNCHER_THREAD);
        self.scheduler.schedule_thread(LAUNCHER_THREAD, clock::get_time());
    }

    pub(super) fn send_signal(&mut self, id: ProcessId, signal: i32) -> Step {
        let Some(process) = self.processes.by_id.get_mut(&id) else {
            return Step::fail(libc::ESRCH);
        };
        match (signal, process.sigterm_waiter) {
            _ if signal == 0 || process.wait_status.is_some() => {}
            (libc::SIGSTOP, _) => _ = process.paused_threads.get_or_insert_default(),
            (libc::SIGCONT, _) => {
                for thread in process.paused_threads.take().unwrap_or_default() {
                    let time = clock::get_time() + self.draw_scheduling_delay(id);
                    self.scheduler.schedule_thread(thread, time);
                }
            }
            (libc::SIGTERM, Some(waiter)) => self.wake_thread(waiter),
            _ => self.end_process(id, signal),
        }
        let is_alive = self.scheduler.threads.contains_key(&self.scheduler.current_thread);
        if is_alive { Step::Return(0) } else { Step::Exit }
    }

    pub(super) fn wait_for_sigterm(&mut self, attempt: Attempt) -> Step {
        self.get_current_process().sigterm_waiter = Some(self.scheduler.current_thread);
        if attempt.has_waited { Step::Return(0) } else { Step::Wait(None) }
    }

    pub(super) fn handle_wait4(&mut self, call: Call) -> Step {
        let id = call.get_integer(0);
        let Some(process) = self.processes.by_id.get_mut(&id) else {
            return Step::fail(libc::ECHILD);
        };
        if let Some(status) = process.wait_status {
            call.get_address(1).write(status);
            return Step::Return(id.into());
        }
        if call.get_integer(2) & libc::WNOHANG != 0 {
            return Step::Return(0);
        }
        process.waiters.push(self.scheduler.current_thread);
        Step::Wait(None)
    }

    pub(super) fn open_pid_descriptor(&mut self, id: ProcessId) -> Step {
        let Some(process) = self.processes.by_id.get_mut(&id) else {
            return Step::fail(libc::ESRCH);
        };
        let object = self.descriptors.create_object(ObjectKind::Process(id));
        process.pid_descriptors.push(object);
        Step::Return(self.open_object(object).into())
    }

    pub(super) fn change_directory(&mut self, call: Call) -> Step {
        let result = call.forward();
        self.processes.directory = std::env::current_dir().unwrap_or_default();
        self.get_current_process().directory = self.processes.directory.clone();
        Step::Return(result)
    }
}

/// Reads a null-terminated array of strings.
fn read_strings(array: Address) -> Vec<CString> {
    let items = (0..).map_while(|index| array.get_item::<Address>(index).read::<Address>());
    items.take_while(|item| !item.is_null()).map(|item| item.get_string().to_owned()).collect()
}
