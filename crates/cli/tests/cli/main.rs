//! Tests of the `mendlog` binary, against real processes, sockets and files.

mod api;
mod attacks;
mod bench;
mod certificates;
mod cluster;
mod curl;
mod directories;
mod faults;
mod feeds;
mod foundings;
mod idempotency;
mod import;
mod limits;
mod load;
mod local;
mod mistakes;
mod operating;
mod payments;
mod permissions;
mod power_cuts;
mod readme;
mod recover;
mod simulate;
mod tls;
mod transfer_ids;
mod volatile_storage;
