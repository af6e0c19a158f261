//! The ledger's tests. They use its public interface alone.

mod against_model;
mod clients;
mod debts;
mod encoding;
mod expiry;
mod firm;
mod id_window;
mod limits;
mod model;
mod recent_holds;
mod rules;
mod scheme;
mod snapshots;
mod stores;
mod sweeps;
mod transfer_ids;
mod world;
