//! Memory hints for the processor and the kernel. They affect only speed, never results.

mod cache;
mod pages;

pub use cache::{Burst, prefetch};
pub use pages::{HUGE_PAGE, prefer_huge_pages, warm_forever, will_write};
