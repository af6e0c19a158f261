//! Hints about memory, which change nothing but speed.

use std::collections::VecDeque;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Condvar, Mutex, PoisonError};

pub const HUGE_PAGE: usize = 2 << 20;

/// Cache lines that will soon be needed.
///
/// A prefetch that misses the TLB holds the processor up until the page tables have been walked, and walks overlap
/// only if their instructions are close together. So addresses are worked out first, and fetched in one burst.
pub struct Burst {
    addresses: [*const i8; Self::SIZE],
    len: usize,
}

impl Burst {
    const SIZE: usize = 64;

    /// Starts fetching all that `gather` adds.
    #[inline(always)]
    pub fn of(gather: impl FnOnce(&mut Self)) {
        let mut burst = Self { addresses: [std::ptr::null(); _], len: 0 };
        gather(&mut burst);
        burst.fetch();
    }

    #[inline(always)]
    pub fn add<T>(&mut self, value: &T) {
        if self.len == Self::SIZE {
            self.fetch();
        }
        self.addresses[self.len] = std::ptr::from_ref(value).cast();
        self.len += 1;
    }

    #[inline(never)]
    fn fetch(&mut self) {
        self.addresses[..std::mem::take(&mut self.len)].iter().copied().for_each(prefetch_address);
    }
}

/// Starts bringing `value` into the cache, so that several misses can be waited for at once.
#[inline]
pub fn prefetch<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

#[inline(always)]
fn prefetch_address(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 processor has the instruction, and it has no effect that a program can see.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T0);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: As above, for every AArch64 processor.
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}

/// Asks for huge pages. With small ones, nearly every look-up in a large table also misses the TLB.
#[cfg(target_os = "linux")]
pub fn prefer_huge_pages<T>(memory: &mut [MaybeUninit<T>]) {
    let start = memory.as_mut_ptr().cast::<u8>();
    let skipped = start.align_offset(HUGE_PAGE);
    let length = size_of_val(memory).saturating_sub(skipped) / HUGE_PAGE * HUGE_PAGE;
    if length > 0 {
        // SAFETY: The range lies within `memory`, and this advice leaves its contents alone. A kernel without
        // huge pages refuses, which is fine.
        let _ = unsafe {
            rustix::mm::madvise(start.add(skipped).cast(), length, rustix::mm::Advice::LinuxHugepage)
        };
    }
}

#[cfg(not(target_os = "linux"))]
pub fn prefer_huge_pages<T>(_: &mut [MaybeUninit<T>]) {}

/// The addresses of huge pages that are about to be written for the first time.
static COLD: Mutex<VecDeque<usize>> = Mutex::new(VecDeque::new());
static MORE_COLD: Condvar = Condvar::new();
static WARMING: AtomicBool = AtomicBool::new(false);

/// Says that the huge pages which begin in `memory` will soon be written. Does nothing unless some thread is in
/// [`warm_forever`].
pub fn will_write<T>(memory: &[MaybeUninit<T>]) {
    if WARMING.load(Ordering::Relaxed) {
        let range = memory.as_ptr_range();
        let pages = (range.start.addr().next_multiple_of(HUGE_PAGE)..range.end.addr()).step_by(HUGE_PAGE);
        COLD.lock().unwrap_or_else(PoisonError::into_inner).extend(pages);
        MORE_COLD.notify_all();
    }
}

/// Lends this thread to having the system supply memory just before it is needed.
///
/// On a virtual machine, the first write to a huge page can take five milliseconds while the host finds memory for
/// it. A growing table would stop payments for that long, and a large ledger take three times as long to load.
pub fn warm_forever() -> ! {
    WARMING.store(true, Ordering::Relaxed);
    loop {
        let cold = COLD.lock().unwrap_or_else(PoisonError::into_inner);
        let cold = MORE_COLD.wait_while(cold, |cold| cold.is_empty());
        let page = cold.unwrap_or_else(PoisonError::into_inner).pop_front();
        page.into_iter().for_each(populate);
    }
}

#[cfg(target_os = "linux")]
fn populate(page: usize) {
    // SAFETY: This advice neither reads nor writes what is at the address, so it does no harm even if the memory
    // has been freed meanwhile, or is in use. If nothing is mapped there, or the kernel is too old, it is refused.
    let _ = unsafe {
        rustix::mm::madvise(std::ptr::without_provenance_mut(page), 1, rustix::mm::Advice::LinuxPopulateWrite)
    };
}

#[cfg(not(target_os = "linux"))]
fn populate(_: usize) {}
