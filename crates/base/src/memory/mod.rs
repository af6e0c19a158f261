//! Hints about memory, which change nothing but speed.

mod cache;
mod pages;

pub use cache::{Burst, prefetch};
pub use pages::{HUGE_PAGE, prefer_huge_pages, warm_forever, will_write};
