//! Tests of the `mendlog` binary, against real processes, sockets and files.

mod cluster;
mod faults;
mod load;
mod local;
mod mistakes;
