//! The index: from a [`Key`] to the position that first used it, exactly, at any age.
//!
//! IDs are random, so nearly every search is for something absent, and must end without touching the
//! disk. The keys of each chapter of the log gather in a [`Memtable`], and are then written out in order
//! as a [`Run`]. A run keeps under two bytes a key in memory: a filter that turns away nearly every key
//! that it lacks, and fences that name the one leaf where any other would be. Runs are merged on a
//! [`schedule`] that depends only on the number of chapters, so that there are few to ask and every
//! replica has the same ones. `docs/format.md` has the bytes, and `journal/id-index.md` the reasons.

mod build;
mod filter;
mod key;
mod layout;
mod memtable;
mod ribbon;
mod run;
pub mod schedule;
mod search;
#[cfg(test)]
mod tests;

pub use key::Key;
pub use memtable::Memtable;
pub use run::Run;
pub use search::look_up;

/// Starts to bring a value into the processor's cache.
#[inline]
fn prefetch<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: every x86-64 processor has SSE, and a prefetch changes nothing that a program can see.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(
            std::ptr::from_ref(value).cast(),
        );
    }
    let _ = value;
}
