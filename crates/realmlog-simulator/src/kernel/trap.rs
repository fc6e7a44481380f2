//! Diverts this process's system calls and clock reads to the simulated kernel, irrevocably.

use std::ffi::c_void;
use std::io;
use std::sync::atomic::Ordering;

use anyhow::{Context, Result, ensure};
use libc::*;

use super::machine::{self, Call};
use super::{IS_IN_KERNEL, clock, run_system_call};

const HWCAP2_FSGSBASE: u64 = 2;
const PAGE_BYTES: usize = 4096;
/// Offsets in `seccomp_data`.
const NUMBER_OFFSET: u32 = 0;
const INSTRUCTION_POINTER_OFFSET: u32 = 8;

/// These calls neither block nor return anything that varies between runs, other than addresses.
#[rustfmt::skip]
const REAL_CALLS: &[i64] = &[
    SYS_rt_sigreturn, SYS_pread64, SYS_preadv, SYS_madvise, SYS_mmap, SYS_munmap, SYS_mprotect,
    SYS_mremap, SYS_brk, SYS_lseek, SYS_fallocate, SYS_fadvise64, SYS_sync_file_range,
    SYS_copy_file_range, SYS_sendfile, SYS_flock, SYS_rename, SYS_renameat, SYS_renameat2, SYS_link,
    SYS_linkat, SYS_unlink, SYS_unlinkat, SYS_rmdir, SYS_chmod, SYS_fchmod, SYS_fchmodat,
    SYS_access, SYS_faccessat, SYS_faccessat2, SYS_readlink, SYS_readlinkat, SYS_getcwd, SYS_getuid,
    SYS_geteuid, SYS_getgid, SYS_getegid, SYS_uname, SYS_symlink, SYS_symlinkat,
];

/// Must be called while the process has one thread, after the kernel exists.
pub(super) fn install_traps() -> Result<()> {
    // SAFETY: it only reads the auxiliary vector.
    let capabilities = unsafe { getauxval(AT_HWCAP2) };
    ensure!(capabilities & HWCAP2_FSGSBASE != 0, "the simulation needs FSGSBASE and Linux 5.9");
    patch_vdso().context("cannot replace the clock functions of the vDSO")?;
    install_handler(SIGSYS, handle_trap as *const (), SA_SIGINFO | SA_NODEFER)?;
    install_filter().context("cannot install a seccomp filter")
}

pub(super) fn install_handler(signal: i32, handler: *const (), flags: i32) -> io::Result<()> {
    // SAFETY: an all-zero `sigaction` is valid, and each caller's handler matches its flags.
    check_result(unsafe {
        let action =
            sigaction { sa_sigaction: handler as _, sa_flags: flags, ..std::mem::zeroed() };
        sigaction(signal, &action, std::ptr::null_mut())
    })
}

/// Runs on the trapped thread's stack, where it stays suspended while other threads run.
extern "C" fn handle_trap(_: i32, _: *mut siginfo_t, context: &mut ucontext_t) {
    let registers = &mut context.uc_mcontext.gregs;
    let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9]
        .map(|register| registers[register as usize] as u64);
    // SAFETY: the thread was making this call on the real kernel.
    let call = unsafe { Call::new(registers[REG_RAX as usize], &arguments) };
    registers[REG_RAX as usize] = if IS_IN_KERNEL.load(Ordering::SeqCst) {
        call.forward()
    } else {
        run_system_call(|kernel, attempt| kernel.dispatch_call(call, attempt, registers))
    };
}

fn patch_vdso() -> io::Result<()> {
    let patches = [
        (c"__vdso_clock_gettime", machine::assemble_jump(clock::read_clock as *const ())),
        (c"__vdso_gettimeofday", machine::assemble_system_call(SYS_gettimeofday)),
        (c"__vdso_time", machine::assemble_system_call(SYS_time)),
        (c"__vdso_getrandom", machine::assemble_system_call(SYS_getrandom)),
    ];
    // SAFETY: it only looks up a mapped library.
    let vdso = unsafe { dlopen(c"linux-vdso.so.1".as_ptr(), RTLD_NOW | RTLD_NOLOAD) };
    if vdso.is_null() {
        // Every clock read is then a system call.
        return Ok(());
    }
    // SAFETY: no other thread exists, the mapping is private, and functions are 16-byte aligned,
    // so no patch reaches the next one.
    unsafe {
        let start = getauxval(AT_SYSINFO_EHDR) as *mut c_void;
        let header = &*start.cast::<Elf64_Ehdr>();
        let length = header.e_shoff as usize + usize::from(header.e_shnum * header.e_shentsize);
        // The kernel refuses to split this mapping.
        let protection = PROT_READ | PROT_WRITE | PROT_EXEC;
        check_result(mprotect(start, length.next_multiple_of(PAGE_BYTES), protection))?;
        for (name, code) in patches {
            let function = dlsym(vdso, name.as_ptr()).cast::<u8>();
            if !function.is_null() {
                function.copy_from_nonoverlapping(code.as_ptr(), code.len());
            }
        }
    }
    Ok(())
}

fn install_filter() -> io::Result<()> {
    let instruction = |code: u32, k, jt, jf| sock_filter { code: code as u16, jt, jf, k };
    let load = |offset| instruction(BPF_LD | BPF_W | BPF_ABS, offset, 0, 0);
    let skip_unless_equal = |value, count| instruction(BPF_JMP | BPF_JEQ, value, 0, count);
    let allow = instruction(BPF_RET, SECCOMP_RET_ALLOW, 0, 0);
    let trap = instruction(BPF_RET, SECCOMP_RET_TRAP, 0, 0);

    let mut program = vec![load(NUMBER_OFFSET)];
    for number in REAL_CALLS {
        program.extend([skip_unless_equal(*number as u32, 1), allow]);
    }
    let exempt_address = machine::get_exempt_address();
    program.extend([
        load(INSTRUCTION_POINTER_OFFSET),
        skip_unless_equal(exempt_address as u32, 3),
        load(INSTRUCTION_POINTER_OFFSET + 4),
        skip_unless_equal((exempt_address >> 32) as u32, 1),
        allow,
        trap,
    ]);
    let program = sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
    // SAFETY: `program` outlives the calls, and the handler for its traps is installed.
    unsafe {
        check_result(prctl(PR_SET_NO_NEW_PRIVS, 1, 0, 0, 0))?;
        let flags = SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        check_result(syscall(SYS_seccomp, SECCOMP_SET_MODE_FILTER, flags, &program) as i32)
    }
}

fn check_result(result: i32) -> io::Result<()> {
    if result < 0 { Err(io::Error::last_os_error()) } else { Ok(()) }
}
