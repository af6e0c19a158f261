//! Memory hints for the processor and the kernel. They affect only speed, never results.

mod buffer;
mod cache;
mod huge_array;
mod pages;

pub(crate) use buffer::Buffer;
pub use cache::{
    Burst, CACHE_LINE, Line, load_all, prefetch, prefetch_all, prefetch_beyond, prefetch_later,
    prefetch_unaligned,
};
pub use huge_array::HugeArray;
pub use pages::{HUGE_PAGE, prefault_forever, prefer_huge_pages, will_write};
