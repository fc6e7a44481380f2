//! Moves the executable's code into huge pages of the page cache.
//!
//! Each tick runs code from thousands of pages, which the TLB has lost since the previous one. The
//! kernel maps a file in huge pages only if it has cached the file in them, which writing the file does
//! not cause. See `journal/huge-pages.md`.

use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::time::Duration;

const HUGE_PAGE_BYTES: usize = 2 << 20;
/// `libc` defines it only for glibc.
const MADV_COLLAPSE: libc::c_int = 25;
/// Keeps the reading and copying of the whole code out of the node's start.
const START_DELAY: Duration = Duration::from_secs(2);

/// Starts a thread that converts the code once. It needs Linux 6.1 and a file system that supports it.
pub fn start_code_collapse() {
    let maps = fs::read_to_string("/proc/self/maps").unwrap_or_default();
    let Some(range) = find_aligned_mapping(&maps, start_code_collapse as fn() as usize) else {
        return;
    };
    let _ = std::thread::Builder::new().name("code-pages".to_owned()).spawn(move || {
        std::thread::sleep(START_DELAY);
        if let Err(error) = collapse_pages(range) {
            tracing::debug!(%error, "cannot move the code into huge pages");
        }
    });
}

fn collapse_pages(range: Range<usize>) -> io::Result<()> {
    if fs::read_to_string("/sys/kernel/mm/transparent_hugepage/enabled")?.contains("[never]") {
        return Ok(());
    }
    // All processes of the executable share the result, and concurrent attempts make each other fail.
    let executable = File::open("/proc/self/exe")?;
    executable.try_lock()?;
    #[expect(unsafe_code, reason = "no library wraps MADV_COLLAPSE")]
    // SAFETY: this advice changes neither the content nor the permissions of any memory.
    let result = unsafe { libc::madvise(range.start as _, range.len(), MADV_COLLAPSE) };
    if result == 0 { Ok(()) } else { Err(io::Error::last_os_error()) }
}

/// Returns the mapping in `maps` that contains `address`, if its addresses and file offsets differ by
/// a multiple of [`HUGE_PAGE_BYTES`]. `build.rs` arranges that for an optimized build.
fn find_aligned_mapping(maps: &str, address: usize) -> Option<Range<usize>> {
    let parse_number = |text| usize::from_str_radix(text, 16).ok();
    maps.lines().find_map(|line| {
        let mut fields = line.split(' ');
        let (start, end) = fields.next()?.split_once('-')?;
        let range = parse_number(start)?..parse_number(end)?;
        let offset = parse_number(fields.nth(1)?)?;
        let is_aligned = range.start % HUGE_PAGE_BYTES == offset % HUGE_PAGE_BYTES;
        (is_aligned && range.contains(&address)).then_some(range)
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_aligned_mapping_of_the_address_is_selected() {
        let maps = "400000-5f3000 r--p 00000000 fe:00 7 /usr/bin/realmlog\n\
                    7f3000-c00000 r-xp 001f3000 fe:00 7 /usr/bin/realmlog\n\
                    c01000-e00000 r-xp 00000000 fe:00 8 /usr/lib/libc.so.6\n";
        assert_eq!(find_aligned_mapping(maps, 0x80_0000), Some(0x7f_3000..0xc0_0000));
        assert_eq!(find_aligned_mapping(maps, 0xd0_0000), None);
        assert_eq!(find_aligned_mapping("", 0x80_0000), None);
    }
}
