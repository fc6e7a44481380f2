//! Selects the implementation of a trapped system call. An unknown call ends the simulation.

use anyhow::anyhow;
use libc::*;

use super::descriptors::ObjectKind;
use super::machine::{Call, Registers};
use super::processes::LAUNCHER_PROCESS;
use super::{Attempt, Kernel, Step, clock, files};

/// Every simulated process sees two cores.
const CPU_MASK: u64 = 0b11;
/// `getpriority` returns 20 minus the nice value.
const DEFAULT_PRIORITY: i64 = 20;

impl Kernel {
    #[expect(non_upper_case_globals, reason = "libc names the system call numbers")]
    pub(super) fn dispatch_call(
        &mut self,
        call: Call,
        attempt: Attempt,
        registers: &Registers,
    ) -> Step {
        let first = call.get_integer(0);
        match call.number {
            SYS_futex => self.handle_futex(call, attempt),
            SYS_sched_yield => self.yield_thread(0),
            SYS_nanosleep | SYS_clock_nanosleep if attempt.has_waited => Step::Return(0),
            SYS_nanosleep | SYS_clock_nanosleep => sleep_thread(call, attempt),
            SYS_clock_gettime | SYS_gettimeofday | SYS_time => read_time(call),
            SYS_getrandom => self.fill_random(call.get_address(0), call.get_size(1)),

            SYS_epoll_create1 => self.open_new_object(ObjectKind::Epoll(Default::default())),
            SYS_epoll_ctl => self.handle_epoll_ctl(call),
            SYS_epoll_wait | SYS_epoll_pwait => self.handle_epoll_wait(call, attempt),
            SYS_eventfd2 => self.open_new_object(ObjectKind::Event(first as u64)),
            SYS_socket => self.create_socket(first),
            SYS_pipe2 | SYS_socketpair => {
                call.get_address(if call.number == SYS_pipe2 { 0 } else { 3 })
                    .write(self.create_pair());
                Step::Return(0)
            }
            SYS_bind | SYS_listen | SYS_connect | SYS_accept4 | SYS_shutdown | SYS_getsockname
            | SYS_getpeername | SYS_getsockopt | SYS_setsockopt => self.handle_socket_call(call),

            SYS_read | SYS_recvfrom | SYS_write | SYS_writev | SYS_sendto | SYS_sendmsg
            | SYS_fcntl | SYS_dup2 | SYS_dup3 | SYS_fstat => {
                let call = self.resolve_descriptor(call);
                match call.number {
                    SYS_read | SYS_recvfrom => self.handle_read(call),
                    SYS_fcntl => self.handle_fcntl(call),
                    SYS_dup2 | SYS_dup3 => self.handle_dup2(call),
                    SYS_fstat => self.files.handle_stat(call, call.get_address(1)),
                    _ => self.handle_write(call),
                }
            }
            SYS_close if first <= STDERR_FILENO => Step::Return(0),
            SYS_close => Step::Return(self.close_descriptor(first)),
            SYS_ioctl if call.get_size(1) == FIONBIO as usize => Step::Return(0),
            SYS_ioctl => Step::fail(ENOTTY),

            SYS_open | SYS_openat => self.open_file(call),
            SYS_pwrite64 | SYS_pwritev | SYS_ftruncate => self.files.modify_file(call),
            SYS_mkdir | SYS_mkdirat => self.files.create_directory(call),
            SYS_getdents64 => self.files.list_directory(call),
            SYS_stat | SYS_lstat => self.files.handle_stat(call, call.get_address(1)),
            SYS_newfstatat => self.files.handle_stat(call, call.get_address(2)),
            SYS_statx => self.files.handle_statx(call),
            SYS_statfs | SYS_fstatfs => files::handle_statfs(call),
            SYS_fsync | SYS_fdatasync => self.sync_file(),
            SYS_chdir => self.change_directory(call),

            SYS_clone => self.handle_clone(call, registers),
            // glibc then uses `clone`.
            SYS_clone3 => Step::fail(ENOSYS),
            SYS_execve => self.handle_execve(call),
            SYS_exit => self.exit_thread(),
            SYS_exit_group if self.get_current_process_id() == LAUNCHER_PROCESS => {
                Step::Return(call.forward())
            }
            SYS_exit_group => self.exit_process(first as u8),
            SYS_kill => self.send_signal(first, call.get_integer(1)),
            SYS_tgkill => self.send_signal(first, call.get_integer(2)),
            SYS_wait4 => self.handle_wait4(call),
            SYS_pidfd_open => self.open_pid_descriptor(first),
            SYS_getpid => Step::Return(self.get_current_process_id().into()),
            SYS_getppid => Step::Return(self.get_current_process().parent.into()),
            SYS_gettid => Step::Return(self.scheduler.current_thread.into()),
            // glibc refuses descriptors above this limit.
            SYS_prlimit64 if call.get_size(1) == RLIMIT_NOFILE as usize => {
                call.get_address(3).write([i32::MAX as u64; 2]);
                Step::Return(0)
            }
            SYS_prlimit64 => Step::Return(call.forward()),
            SYS_getpriority => Step::Return(DEFAULT_PRIORITY),
            SYS_sched_getaffinity => {
                call.get_address(2).write(CPU_MASK);
                Step::Return(size_of_val(&CPU_MASK) as i64)
            }
            // The outputs are the previous settings, and zeros mean the defaults.
            SYS_rt_sigaction => write_zeros(call, 2, 32),
            SYS_rt_sigprocmask => write_zeros(call, 2, call.get_size(3)),
            SYS_sigaltstack => write_zeros(call, 1, size_of::<stack_t>()),
            SYS_prctl
            | SYS_rseq
            | SYS_set_robust_list
            | SYS_setpgid
            | SYS_setpriority
            | SYS_sched_setaffinity
            | SYS_sched_setscheduler
            | SYS_ioprio_set => Step::Return(0),
            _ => self.refuse_call(call),
        }
    }

    pub(super) fn refuse_call(&mut self, call: Call) -> Step {
        if self.get_current_process_id() == LAUNCHER_PROCESS {
            return Step::fail(ENOSYS);
        }
        let (number, arguments) = (call.number, [0, 1, 2].map(|index| call.get_size(index)));
        self.end_simulation(Err(anyhow!(
            "the simulator does not implement system call {number} with the arguments {arguments:#x?}"
        )));
        Step::Exit
    }
}

fn write_zeros(call: Call, index: usize, length: usize) -> Step {
    call.get_address(index).write_bytes(&vec![0; length]);
    Step::Return(0)
}

fn sleep_thread(call: Call, attempt: Attempt) -> Step {
    let has_clock = call.number == SYS_clock_nanosleep;
    let absolute_clock =
        (has_clock && call.get_integer(1) & TIMER_ABSTIME != 0).then(|| call.get_integer(0));
    match call.get_address(if has_clock { 2 } else { 0 }).read() {
        Some(timeout) => {
            Step::Wait(Some(clock::compute_deadline(timeout, absolute_clock, attempt.started_at)))
        }
        None => Step::fail(EFAULT),
    }
}

fn read_time(call: Call) -> Step {
    let clock = if call.number == SYS_clock_gettime { call.get_integer(0) } else { CLOCK_REALTIME };
    let reading = clock::convert_to_reading(clock, clock::get_time());
    if call.number == SYS_time {
        call.get_address(0).write(reading.tv_sec);
        return Step::Return(reading.tv_sec);
    }
    match call.number == SYS_clock_gettime {
        true => call.get_address(1).write(reading),
        false => call.get_address(0).write([reading.tv_sec, reading.tv_nsec / 1_000]),
    }
    Step::Return(0)
}
