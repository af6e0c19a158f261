//! Whole clusters, in scripted stories and in random runs.

mod found;
mod harness;
mod reviewed;
mod seeds;
