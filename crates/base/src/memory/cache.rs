//! Software prefetching. Look-ups in the large in-memory tables nearly always miss the processor's
//! cache, and prefetching lets several misses overlap.

/// The size of a cache line, in bytes.
pub const CACHE_LINE: usize = 64;

/// An address that is only ever prefetched, and so need not be valid.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Line(*const i8);

impl Line {
    /// The cache line in which an item begins.
    #[inline(always)]
    pub fn of<T>(item: *const T) -> Self {
        Self(item.cast())
    }

    /// Starts bringing the line into the cache.
    #[inline(always)]
    pub fn fetch(self) {
        prefetch_address(self.0);
    }

    /// Fetches lines back to back, as a [`Burst`] does.
    #[inline(never)]
    pub fn fetch_all(lines: &[Self]) {
        lines.iter().for_each(|it| it.fetch());
    }
}

/// Collects addresses, and then prefetches them all together.
///
/// A prefetch that misses the TLB stalls the processor until the page tables have been walked, and
/// such walks overlap only if the instructions are close together. So the addresses are computed
/// first, and prefetched in a tight loop.
pub struct Burst {
    addresses: [*const i8; Self::SIZE],
    len: usize,
}

impl Burst {
    const SIZE: usize = 64;

    /// Calls `gather` to collect addresses, and prefetches them.
    #[inline(always)]
    pub fn of(gather: impl FnOnce(&mut Self)) {
        let mut burst = Self {
            addresses: [std::ptr::null(); _],
            len: 0,
        };
        gather(&mut burst);
        burst.fetch();
    }

    /// Adds the address of `value` to the burst. If the burst is full, the addresses collected so
    /// far are prefetched first.
    #[inline(always)]
    pub fn add<T>(&mut self, value: &T) {
        self.add_line(Line::of(value));
    }

    /// Like [`Self::add`], for any address.
    #[inline(always)]
    pub fn add_line(&mut self, line: Line) {
        if self.len == Self::SIZE {
            self.fetch();
        }
        self.addresses[self.len] = line.0;
        self.len += 1;
    }

    #[inline(never)]
    fn fetch(&mut self) {
        self.addresses[..std::mem::take(&mut self.len)]
            .iter()
            .copied()
            .for_each(prefetch_address);
    }
}

/// Brings items into the cache, and waits for them. `read` gives any small field of one.
///
/// A processor may drop prefetches when it has many misses under way. A load is never dropped, and in
/// a loop this short, as many of those overlap as the processor allows.
#[inline(never)]
pub fn load_all<T>(items: &[&T], read: impl Fn(&T) -> u16) {
    items.iter().for_each(|&item| prefetch(item));
    std::hint::black_box(items.iter().fold(0, |bits, item| bits | read(item)));
}

/// Starts bringing `value` into the cache, so that several misses can be waited for at once.
#[inline]
pub fn prefetch<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Like [`prefetch`], for every 64 bytes of a larger value.
#[inline(always)]
pub fn prefetch_all<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<i8>();
    for line in 0..size_of_val(value).div_ceil(CACHE_LINE) {
        prefetch_address(start.wrapping_add(line * CACHE_LINE));
    }
}

/// Like [`prefetch_all`], and also fetches the line of the last byte, which that misses if the value
/// begins late in its first line.
#[inline(always)]
pub fn prefetch_unaligned<T>(value: &T) {
    prefetch_all(value);
    let end = std::ptr::from_ref(value).wrapping_add(1).cast::<i8>();
    prefetch_address(end.wrapping_sub(1));
}

/// Prefetches memory some way past an item of a list that is being read in order. The processor's own
/// prefetching starts anew in each small page, and so hides little of the wait for a cold list.
#[inline(always)]
pub fn prefetch_later<T: ?Sized>(item: &T) {
    const LEAD: usize = 32 * CACHE_LINE;
    let start = std::ptr::from_ref(item).cast::<i8>().wrapping_add(LEAD);
    for line in 0..size_of_val(item).div_ceil(CACHE_LINE) {
        prefetch_address(start.wrapping_add(line * CACHE_LINE));
    }
}

/// Prefetches memory a little past the end of a list that is about to grow by one item. A write
/// that misses the cache holds up the writes after it, and the processor does not foresee a list's
/// growth when other misses come between its items.
#[inline(always)]
pub fn prefetch_beyond<T>(list: &[T]) {
    const LEAD: usize = 16 * CACHE_LINE;
    let start = list.as_ptr_range().end.cast::<i8>().wrapping_add(LEAD);
    for line in 0..size_of::<T>().div_ceil(CACHE_LINE) {
        prefetch_for_writing(start.wrapping_add(line * CACHE_LINE));
    }
}

/// Fetches into the second-level cache. The first level has room for few misses, and some processors
/// drop the prefetches beyond those. `journal/prefetching.md` has the measurements.
#[inline(always)]
fn prefetch_address(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: Every x86-64 processor has the instruction, and it has no effect that a program can
    // see.
    unsafe {
        std::arch::x86_64::_mm_prefetch(address, std::arch::x86_64::_MM_HINT_T1);
    }
    #[cfg(target_arch = "aarch64")]
    // SAFETY: Every AArch64 processor has the instruction, and it has no effect that a program can
    // see.
    unsafe {
        std::arch::asm!("prfm pldl2keep, [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
    let _ = address;
}

/// Like [`prefetch_address`], but also takes the line from any other core that has read it.
#[inline(always)]
fn prefetch_for_writing(address: *const i8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: The instruction has no effect that a program can see. The Intel processors of 2006 to
    // 2013 do not implement it, and ignore it.
    unsafe {
        std::arch::asm!("prefetchw [{}]", in(reg) address, options(nostack, readonly, preserves_flags));
    }
    #[cfg(not(target_arch = "x86_64"))]
    prefetch_address(address);
}
