//! Whole clusters, in scripted stories and in random runs.

mod harness;
mod seeds;
