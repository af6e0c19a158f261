//! Tests of whole simulated clusters, with one module for each subject.
//!
//! Tests named `rule_N_…` and `case_N_…` cover the numbered rules and fault cases of
//! `docs/design/protocol.md`. Many of the others reproduce a bug that a random run once found.
//! `journal/simulator-bugs.md` describes those.

mod account_tables;
mod adaptive_timeout;
mod archive;
mod archive_trust;
mod basics;
mod bounded_queues;
mod branches;
mod checkpoints;
mod clocks;
mod cold_start;
mod congestion;
mod damaged_start;
mod denials;
mod disk_faults;
mod duplicates;
mod evaluation;
mod failover;
mod fast_clocks;
mod feeds;
mod fixtures;
mod flow_control;
mod full_disks;
mod hold_gate;
mod id_window;
mod late_posts;
mod leadership;
mod limits;
mod lost_entries;
mod offline_tools;
mod old_reads;
mod operator_steps;
mod own_raise;
mod placement;
mod pruning;
mod readiness;
mod receipts;
mod recompute;
mod recovery;
mod relays;
mod repair;
mod restore;
mod restore_losses;
mod restore_slips;
mod restored_files;
mod retries;
mod rules;
mod scrub;
mod sealing;
mod seeds;
mod settlement;
mod sites;
mod slow_links;
mod slow_writes;
mod splicing;
mod startup;
mod state_transfer;
mod statement_index;
mod status_timings;
mod stores;
mod superblock;
mod superseded;
mod view_change;
