//! The x86-64 code: real system calls, context switches and access to a caller's memory.

use std::arch::{asm, global_asm, naked_asm};
use std::ffi::CStr;

global_asm!(
    ".pushsection .text.realmlog_real_system_call,\"ax\",@progbits",
    ".globl realmlog_real_system_call, realmlog_real_system_call_end",
    ".hidden realmlog_real_system_call, realmlog_real_system_call_end",
    "realmlog_real_system_call:",
    "mov rax, rdi",
    "mov r11, rsi",
    "mov rdi, [r11]",
    "mov rsi, [r11 + 8]",
    "mov rdx, [r11 + 16]",
    "mov r10, [r11 + 24]",
    "mov r8, [r11 + 32]",
    "mov r9, [r11 + 40]",
    "syscall",
    "realmlog_real_system_call_end:",
    "ret",
    ".popsection",
);

unsafe extern "C" {
    fn realmlog_real_system_call(number: i64, arguments: &[u64; 6]) -> i64;
    fn realmlog_real_system_call_end();
}

/// Returns the instruction pointer from which the seccomp filter lets every call pass.
pub(super) fn get_exempt_address() -> u64 {
    realmlog_real_system_call_end as *const () as u64
}

/// A system call with the arguments of the Linux ABI.
#[derive(Clone, Copy)]
pub(super) struct Call {
    pub number: i64,
    /// Each address among them is valid for the access that the call's manual page describes.
    arguments: [u64; 6],
}

impl Call {
    /// # Safety
    /// The call must be one that is safe to make on the real kernel.
    pub unsafe fn new(number: i64, arguments: &[u64]) -> Self {
        Self { number, arguments: std::array::from_fn(|index| *arguments.get(index).unwrap_or(&0)) }
    }

    /// Makes the call on the real kernel.
    pub fn forward(&self) -> i64 {
        // SAFETY: guaranteed by the caller of `new`.
        unsafe { realmlog_real_system_call(self.number, &self.arguments) }
    }

    /// Replaces an argument that is no address.
    pub fn with_integer(mut self, index: usize, value: i32) -> Self {
        self.arguments[index] = value as u64;
        self
    }

    pub fn get_integer(&self, index: usize) -> i32 {
        self.arguments[index] as i32
    }

    pub fn get_size(&self, index: usize) -> usize {
        self.arguments[index] as usize
    }

    pub fn get_address(&self, index: usize) -> Address {
        Address(self.arguments[index])
    }
}

/// An address that a caller passed to a system call. The kernel accesses it only with the type and
/// length that the call defines, and only while the caller waits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(transparent)]
pub(super) struct Address(u64);

impl Address {
    pub fn is_null(self) -> bool {
        self.0 == 0
    }

    /// Returns the address of the item at `index` in an array of `T`.
    pub fn get_item<T>(self, index: usize) -> Self {
        Self(self.0 + (index * size_of::<T>()) as u64)
    }

    /// Returns nothing for a null address.
    pub fn read<T: Copy>(self) -> Option<T> {
        // SAFETY: see `Address`.
        (!self.is_null()).then(|| unsafe { (self.0 as *const T).read_unaligned() })
    }

    /// Does nothing for a null address.
    pub fn write<T: Copy>(self, value: T) {
        if !self.is_null() {
            // SAFETY: see `Address`.
            unsafe { (self.0 as *mut T).write_unaligned(value) }
        }
    }

    pub fn get_bytes<'a>(self, length: usize) -> &'a [u8] {
        if self.is_null() {
            return &[];
        }
        // SAFETY: see `Address`.
        unsafe { std::slice::from_raw_parts(self.0 as *const u8, length) }
    }

    pub fn write_bytes(self, bytes: &[u8]) {
        if !self.is_null() {
            // SAFETY: see `Address`. `bytes` is the kernel's own memory.
            unsafe { (self.0 as *mut u8).copy_from_nonoverlapping(bytes.as_ptr(), bytes.len()) }
        }
    }

    pub fn get_string<'a>(self) -> &'a CStr {
        // SAFETY: see `Address`.
        unsafe { CStr::from_ptr(self.0 as *const _) }
    }
}

/// The general-purpose registers of a trapped thread, indexed by `libc::REG_*`.
pub(super) type Registers = [i64; 23];

/// A thread that is not running. Its other registers are on its stack.
pub(super) struct Context {
    stack_pointer: u64,
    /// The FS base, which addresses thread-local storage.
    thread_pointer: u64,
}

impl Context {
    /// Returns the context of the running thread, which its first switch completes.
    pub fn capture() -> Self {
        let thread_pointer;
        // SAFETY: the ABI stores the thread pointer at offset 0 of the thread's control block.
        unsafe { asm!("mov {}, fs:0", out(reg) thread_pointer, options(nostack, readonly)) };
        Self { stack_pointer: 0, thread_pointer }
    }

    /// Returns a thread that continues after the parent's `clone` with a result of 0, on `stack`.
    /// Without `thread_pointer`, it shares the parent's thread-local storage.
    pub fn create(parent: &Registers, stack: Address, thread_pointer: Option<Address>) -> Self {
        use libc::*;
        let get = |register: i32| parent[register as usize];
        let saved = [REG_R15, REG_R14, REG_R13, REG_R12, REG_RBP, REG_RBX].map(get);
        let arguments = [REG_RDI, REG_RSI, REG_RDX, REG_R10, REG_R8, REG_R9, REG_RIP].map(get);
        let frame = [&saved[..], &[start_thread as *const () as i64], &arguments].concat();
        let top = Address(stack.0 - size_of_val(&frame[..]) as u64);
        frame.iter().enumerate().for_each(|(index, word)| top.get_item::<i64>(index).write(*word));
        let thread_pointer = thread_pointer.map_or(Self::capture().thread_pointer, |tls| tls.0);
        Self { stack_pointer: top.0, thread_pointer }
    }
}

/// A planned switch from the running thread to another.
pub(super) struct Switch {
    /// Null if the running thread has ended.
    source: *mut Context,
    target: *const Context,
}

impl Switch {
    pub fn new(source: Option<*mut Context>, target: &Context) -> Self {
        Self { source: source.unwrap_or_default(), target }
    }

    /// Returns once another switch has the calling thread as its target.
    ///
    /// # Safety
    /// Neither context may have moved since `new`, and the target must be suspended.
    pub unsafe fn perform(self) {
        let mut discarded = 0;
        // SAFETY: guaranteed by the caller.
        unsafe {
            let output =
                self.source.as_mut().map_or(&mut discarded, |source| &mut source.stack_pointer);
            switch_stacks(output, (*self.target).stack_pointer, (*self.target).thread_pointer);
        }
    }
}

#[unsafe(naked)]
unsafe extern "C" fn switch_stacks(output: *mut u64, stack_pointer: u64, thread_pointer: u64) {
    naked_asm!(
        "push rbx; push rbp; push r12; push r13; push r14; push r15",
        "mov [rdi], rsp",
        "mov rsp, rsi",
        "wrfsbase rdx",
        "pop r15; pop r14; pop r13; pop r12; pop rbp; pop rbx",
        "ret",
    )
}

#[unsafe(naked)]
unsafe extern "C" fn start_thread() {
    naked_asm!("pop rdi; pop rsi; pop rdx; pop r10; pop r8; pop r9", "xor eax, eax", "ret")
}

/// Returns machine code that jumps to `function`.
pub(super) fn assemble_jump(function: *const ()) -> Vec<u8> {
    // mov rax, function; jmp rax
    [&[0x48, 0xb8], &(function as u64).to_le_bytes()[..], &[0xff, 0xe0]].concat()
}

/// Returns the machine code of a function that makes the system call `number`.
pub(super) fn assemble_system_call(number: i64) -> Vec<u8> {
    // mov eax, number; syscall; ret
    [&[0xb8], &(number as u32).to_le_bytes()[..], &[0x0f, 0x05, 0xc3]].concat()
}
