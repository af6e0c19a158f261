//! `mendlog member list`.

use mendlog_client::api::{GetStatusResponse as Status, MemberStatus, Role};
use serde::Serialize;

use super::session::role;
use crate::commands::status::{Report, ask, best_informed, place};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::{Format, table};

/// Show each member's place and progress
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog member list
  mendlog member list --json | jq -r .peers")]
pub struct Args {
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

#[derive(Serialize)]
struct Listing {
    serial: u32,
    next_member: u32,
    /// The value of `--peers` for a replica that is started now. It is `None` while a seat is vacant.
    peers: Option<String>,
    members: Vec<Row>,
}

#[derive(Serialize)]
struct Row {
    member: u32,
    replica: u32,
    place: &'static str,
    state: &'static str,
    /// The share of the ledger that it has fetched, while it says so.
    progress: Option<f64>,
    entries_behind: Option<u64>,
    peer_address: String,
    /// The ID of the only machine that counts as this member, if the log has one.
    machine: Option<String>,
    key_position: Option<u64>,
}

/// Runs `mendlog member list`.
pub async fn run(args: Args) -> Result {
    let reports = ask(&args.cluster.replicas()?).await;
    let Some(status) = best_informed(&reports) else {
        let said: Vec<_> = reports
            .iter()
            .filter_map(|it| it.error.as_deref())
            .collect();
        return Err(Error::new(format!(
            "no member answered with a list: {}",
            said.join("; ")
        ))
        .hint(reports.iter().map(|it| it.cause))
        .exit(Exit::NoAnswer));
    };
    print(status, &reports, args.format)
}

/// Prints the members that `status` lists, with any progress that their own `reports` give.
pub fn print(status: &Status, reports: &[Report], format: Format) -> Result {
    let peer = |seat| {
        let holder = status
            .members
            .iter()
            .find(|it| it.replica == seat && !it.peer_address.is_empty())?;
        Some(match holder.member {
            member if member == seat => holder.peer_address.clone(),
            member => format!("{member}={}", holder.peer_address),
        })
    };
    let peers: Option<Vec<_>> = (0..status.replicas).map(peer).collect();
    let listing = Listing {
        serial: status.members_serial,
        next_member: status.next_member,
        peers: peers.map(|it| it.join(",")),
        members: status
            .members
            .iter()
            .map(|it| Row::new(status, it, reports))
            .collect(),
    };
    format.print_one(&listing, || {
        let headings = [
            ">MEMBER",
            ">REPLICA",
            "PLACE",
            "STATE",
            ">BEHIND",
            "PEER ADDRESS",
            "MACHINE",
        ];
        let mut lines = vec![table(headings, listing.members.iter().map(Row::cells))];
        lines.extend(listing.peers.iter().map(|it| format!("--peers {it}")));
        lines.push(format!(
            "the next member's number is {}",
            listing.next_member
        ));
        lines.join("\n")
    })
}

impl Row {
    fn new(status: &Status, member: &MemberStatus, reports: &[Report]) -> Self {
        let peer = status.peers.iter().find(|it| it.replica == member.replica);
        let applied = peer.map_or(status.applied_position, |it| it.applied_position);
        let own = reports
            .iter()
            .flat_map(|it| &it.status)
            .find(|it| it.member == member.member);
        Self {
            member: member.member,
            replica: member.replica,
            place: place(status, member),
            state: match role(status, member) {
                _ if !member.in_touch => "silent",
                _ if member.whole => "whole",
                _ if member.replica >= status.replicas => "catching up",
                Some(Role::Primary) => "primary",
                Some(Role::Backup) => "backup",
                Some(Role::ChangingView) => "changing view",
                _ => "catching up",
            },
            progress: own.and_then(|it| Some(it.catch_up.as_option()?.progress)),
            entries_behind: member
                .in_touch
                .then(|| status.applied_position.saturating_sub(applied)),
            peer_address: member.peer_address.clone(),
            machine: Some(member.machine.clone()).filter(|it| !it.is_empty()),
            key_position: Some(member.key_position).filter(|&it| it > 0),
        }
    }

    fn cells(&self) -> [String; 7] {
        let progress = self
            .progress
            .map(|it| format!(", {:.0}%", (100.0 * it).floor()));
        [
            self.member.to_string(),
            self.replica.to_string(),
            self.place.into(),
            self.state.to_owned() + &progress.unwrap_or_default(),
            self.entries_behind.map_or("-".into(), |it| it.to_string()),
            self.peer_address.clone(),
            self.machine.clone().unwrap_or("-".into()),
        ]
    }
}
