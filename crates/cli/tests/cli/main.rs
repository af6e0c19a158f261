//! Tests of the `mendlog` binary, against real processes, sockets and files.

mod bench;
mod cluster;
mod faults;
mod import;
mod load;
mod local;
mod mistakes;
mod payments;
mod readme;
