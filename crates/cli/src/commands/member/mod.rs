//! `mendlog member`, which lists, adds, replaces and removes the members of a running cluster.

mod list;
mod replace;
mod session;

use mendlog_base::MemberId;
use mendlog_client::Control;
use mendlog_client::api::{ChangeMembersRequest, GetStatusResponse};

use super::start::peers;
use crate::connect::Cluster;
use crate::error::Result;
use crate::output::Format;
use session::{Session, find, has_vacant_seat, refused};

/// Add standbys, and replace members while the cluster serves
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    List(list::Args),
    Add(Add),
    Replace(replace::Args),
    Remove(Remove),
}

/// Add a standby, which holds the whole ledger and serves clients, but has no vote
///
/// Then start it on an empty directory. If it is not in touch, running this again corrects its address.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog member add 6 g:7500")]
struct Add {
    /// Its number, which must be the next one. `mendlog member list` shows that
    #[arg(value_parser = peers::member)]
    member: MemberId,
    /// Where it listens for its peers
    #[arg(value_name = "HOST:PORT", value_parser = peers::address)]
    address: String,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Remove standbys or retired members for good. Each one's process then stops
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog member remove 4 5")]
struct Remove {
    /// Their numbers
    #[arg(value_name = "MEMBER", value_parser = peers::member, required = true)]
    members: Vec<MemberId>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog member`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::List(args) => list::run(args).await,
        Action::Add(args) => add(args).await,
        Action::Replace(args) => replace::run(args).await,
        Action::Remove(args) => remove(args).await,
    }
}

async fn add(args: Add) -> Result {
    let (member, address) = (u32::from(args.member.0), args.address);
    let session = Session::open(&args.cluster).await?;
    add_standby(&session, member, &address, None).await?;
    eprintln!(
        "Start member {member} on an empty directory, with --replica {member} --peer-address {address} and the --peers below."
    );
    list::print(&session.primary().await?.1, &[], args.format)
}

/// Adds a standby, or corrects the address of one that is not in touch.
async fn add_standby(session: &Session, member: u32, address: &str, leaver: Option<u32>) -> Result {
    let (_, status) = session.primary().await?;
    if let Some(other) = status
        .members
        .iter()
        // A machine that is rebuilt in place has the address of the dead member that it replaces.
        .filter(|it| it.in_touch || Some(it.member) != leaver)
        .find(|it| it.peer_address == address && it.member != member)
    {
        return Err(refused(format!(
            "member {} is already at {address}",
            other.member
        )));
    }
    let known = find(&status, member);
    let is_taken = match known {
        Some(it) if it.retired || it.replica < status.replicas => true,
        // While a seat is vacant, any standby may be about to take it.
        Some(it) => it.peer_address != address && (it.in_touch || has_vacant_seat(&status)),
        None => member != status.next_member,
    };
    if is_taken {
        return Err(refused(format!(
            "the next member's number is {}",
            status.next_member
        ))
        .help("numbers are given in order, and never used again"));
    }
    let request = ChangeMembersRequest {
        add: Some(member),
        ..Default::default()
    };
    if mendlog_ledger::MemberAddress::new(address).is_none_or(|it| !it.is_well_formed()) {
        return Err(refused(format!(
            "{address:?} is not a host and a port, in at most 100 bytes"
        )));
    }
    session
        .control(Control::MemberAddress {
            member,
            address: address.to_owned(),
        })
        .await?;
    session
        .change(&request, |it| find(it, member).is_some())
        .await
        .map(drop)
}

async fn remove(args: Remove) -> Result {
    let session = Session::open(&args.cluster).await?;
    let (_, mut status) = session.primary().await?;
    let members = args.members.iter().map(|it| u32::from(it.0));
    for member in members.clone() {
        if member >= status.next_member {
            return Err(refused(format!("there is no member {member}")));
        } else if session::is_seated(&status, member) {
            return Err(refused(format!("member {member} has a seat"))
                .help("give it to a standby first, with `mendlog member replace`"));
        }
    }
    for member in members {
        status = remove_standby(&session, member).await?;
    }
    list::print(&status, &[], args.format)
}

/// Removes a standby or a retired member, and returns the status that shows it.
async fn remove_standby(session: &Session, member: u32) -> Result<GetStatusResponse> {
    let request = ChangeMembersRequest {
        remove: Some(member),
        ..Default::default()
    };
    session
        .change(&request, |it| find(it, member).is_none())
        .await
}
