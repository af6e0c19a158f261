//! `mendlog member replace`. Each step is skipped if the cluster shows it to be done, so the command
//! can be run again after any failure.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use mendlog_client::api::{ChangeMembersRequest, GetStatusResponse as Status, Replacement, Role};
use mendlog_client::{Control, ReceiptQuery};
use mendlog_receipt::{KeyName, Origin, Receipt};
use tokio::time::{Instant, sleep};

use super::session::{Session, find, has_vacant_seat, is_seated, is_serving, refused, unfinished};
use super::{add_standby, list, remove_standby};
use crate::commands::receipt::ReplicaKey;
use crate::commands::start::peers;
use crate::connect::Cluster;
use crate::error::{Context, Exit, Result};
use crate::output::{Format, replace_file};

/// How often a standby's progress is reported.
const PROGRESS_PERIOD: Duration = Duration::from_secs(5);

/// How long a member that has just retired may take to be heard in its new place.
const RETIRING_WAIT: Duration = Duration::from_secs(2);

/// The pause before a receipt is fetched again for more signatures.
const SIGNING_PAUSE: Duration = Duration::from_millis(100);

/// Retire members, and give their seats to standbys
///
/// Members that are down go first, two at a time, and then the others one by one. A primary hands
/// over before it leaves. A retired member goes on as a standby until it is removed, and never votes
/// again. --addresses must include the successors. It is safe to run this again.
///
/// OLD=NEW@HOST:PORT replaces a dead machine in one step: it adds NEW at that peer address, waits
/// until it has been started and has caught up, and removes OLD if that is silent.
#[derive(clap::Args)]
#[command(after_help = "\
Each successor signs receipts with a key of its own. Give the banks the saved proofs, with
which `mendlog receipt add-keys` extends their lists.

Examples:
  mendlog member replace 4=6 5=7 --proofs /srv/keys
  mendlog member replace 4=6@ledger-6:7500 --wait 1h --proofs /srv/keys")]
pub struct Args {
    /// The member that leaves, and the standby that takes its seat, with its peer address if it has yet
    /// to be added
    #[arg(value_name = "OLD=NEW[@HOST:PORT]", value_parser = pair, required = true)]
    pairs: Vec<Pair>,
    /// Go on although one more failure meanwhile would stop the cluster, as it always would with three seats
    #[arg(long)]
    force: bool,
    /// How long to wait for each successor to hold the whole ledger
    #[arg(long, value_name = "TIME", default_value = "1m", value_parser = humantime::parse_duration)]
    wait: Duration,
    /// Where to save the proof of each successor's receipt key, as member-N.tlog-proof
    #[arg(long, value_name = "DIR", default_value = ".")]
    proofs: PathBuf,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// One argument of the command.
#[derive(Clone)]
struct Pair {
    members: Replacement,
    /// Where the successor listens for its peers, if the command is to add it.
    address: Option<String>,
}

fn pair(text: &str) -> Result<Pair, &'static str> {
    let (numbers, address) = text.split_once('@').unzip();
    let (old, new) = numbers
        .unwrap_or(text)
        .split_once('=')
        .ok_or("give two members' numbers, such as 4=6 or 4=6@ledger-6:7500")?;
    Ok(Pair {
        members: Replacement {
            leaver: peers::member(old)?.0.into(),
            successor: peers::member(new)?.0.into(),
            ..Default::default()
        },
        address: address.map(peers::address).transpose()?,
    })
}

/// Runs `mendlog member replace`.
pub async fn run(args: Args) -> Result {
    let writable = crate::output::create_directory(&args.proofs, 0o777)
        .and_then(|()| tempfile::tempfile_in(&args.proofs));
    writable.context(format!(
        "cannot write in --proofs {}",
        args.proofs.display()
    ))?;
    let session = Session::open(&args.cluster).await?;
    check(&session.primary().await?.1, &args.pairs)?;
    add_successors(&session, &args.pairs).await?;
    let (_, before) = session.primary().await?;
    let mut left: Vec<_> = args.pairs.iter().map(|it| it.members.clone()).collect();
    save_missing_proofs(&session, &before, &left, &args.proofs).await;
    while !left.is_empty() {
        let step = next_step(&session.primary().await?.1, &mut left);
        let successors: Vec<_> = step.iter().map(|it| it.successor).collect();
        for &successor in &successors {
            let is_new = |it: &Pair| it.members.successor == successor && it.address.is_some();
            let start_wait = args.pairs.iter().any(is_new).then_some(args.wait);
            await_whole(
                &session,
                successor,
                args.wait,
                start_wait.unwrap_or_default(),
            )
            .await?;
        }
        for pair in &step {
            log_address(&session, pair).await?;
        }
        let request = ChangeMembersRequest {
            replace: step,
            force: args.force,
            ..Default::default()
        };
        session
            .change(&request, |status| {
                request
                    .replace
                    .iter()
                    .all(|it| is_done(&before, status, it))
            })
            .await?;
        for Replacement {
            leaver, successor, ..
        } in request.replace
        {
            let votes = |it: &Status| it.role == Role::Primary && is_serving(it, successor);
            if session
                .first(session.patience().max(args.wait), votes)
                .await
                .is_none()
            {
                return Err(unfinished(format!(
                    "member {successor} has its seat, but has not caught up in it"
                )));
            }
            match seat_of(&before, leaver) {
                Some(_) => eprintln!("Member {successor} now votes in place of member {leaver}."),
                None => eprintln!("Member {successor} votes. Member {leaver} had already left."),
            }
        }
        for &successor in &successors {
            let saved = save_proof(&session, successor, &args.proofs).await;
            saved.map_err(|error| {
                error.during(format!(
                    "member {successor} has its seat, but the proof of its key is not saved"
                ))
            })?;
        }
    }
    for pair in args.pairs.iter().filter(|it| it.address.is_some()) {
        remove_if_silent(&session, pair.members.leaver).await?;
    }
    list::print(&session.primary().await?.1, &[], args.format)
}

/// Removes a retired member, unless it is running.
async fn remove_if_silent(session: &Session, member: u32) -> Result {
    let is_settled =
        |it: &Status| it.role == Role::Primary && find(it, member).is_none_or(|it| it.in_touch);
    if session.first(RETIRING_WAIT, is_settled).await.is_none() {
        remove_standby(session, member).await?;
    }
    Ok(())
}

/// Adds the successors that are given with addresses, in order of their numbers.
async fn add_successors(session: &Session, pairs: &[Pair]) -> Result {
    let new = pairs.iter().filter_map(|it| {
        Some((
            it.members.successor,
            (it.address.as_ref()?, it.members.leaver),
        ))
    });
    for (member, (address, leaver)) in new.collect::<BTreeMap<_, _>>() {
        let (_, status) = session.primary().await?;
        if find(&status, member).is_none_or(|it| !it.in_touch) && !is_seated(&status, member) {
            add_standby(session, member, address, Some(leaver)).await?;
            eprintln!(
                "Start member {member} on an empty directory, with --replica {member} --peer-address {address}."
            );
        }
    }
    Ok(())
}

/// Proves the keys of earlier successors whose replacements were interrupted. Their signatures may be
/// needed on the next proof, and count only if their keys were logged first.
async fn save_missing_proofs(
    session: &Session,
    status: &Status,
    pairs: &[Replacement],
    directory: &Path,
) {
    let is_named = |member| {
        pairs
            .iter()
            .any(|it| [it.leaver, it.successor].contains(&member))
    };
    let unproved = status
        .members
        .iter()
        .filter(|it| it.member != it.replica && it.key_position == 0);
    for member in unproved.map(|it| it.member) {
        // A failure must not keep a dead member from being replaced.
        if is_serving(status, member)
            && !is_named(member)
            && save_proof(session, member, directory).await.is_err()
        {
            eprintln!(
                "warning: the proof of member {member}'s key is not saved; run its replacement again"
            );
        }
    }
}

/// The seat that a member has, or that a founder had. A status does not say which seat any other
/// member once had.
fn seat_of(status: &Status, member: u32) -> Option<u32> {
    let places = find(status, member).map(|it| it.replica).into_iter();
    places.chain([member]).find(|&it| it < status.replicas)
}

/// Whether the leaver has retired, and the successor has the seat that the leaver had `before`.
fn is_done(before: &Status, now: &Status, pair: &Replacement) -> bool {
    let has_followed = |seat| seat_of(now, pair.successor) == Some(seat);
    find(now, pair.leaver).is_none_or(|it| it.retired)
        && pair.successor >= now.replicas
        && is_seated(now, pair.successor)
        && seat_of(before, pair.leaver).is_none_or(has_followed)
}

/// Has the primary log the roster with which a recovery began this incarnation.
async fn log_recovered_seat(session: &Session, status: &Status, seat: u32, member: u32) -> Result {
    let request = ChangeMembersRequest {
        replace: vec![Replacement {
            leaver: seat,
            successor: member,
            ..Default::default()
        }],
        ..Default::default()
    };
    let is_logged = |it: &Status| it.members_serial > status.members_serial;
    session.change(&request, is_logged).await.map(drop)
}

/// Logs where a leaving founder listens. Otherwise only `--peers` says so, and that lists no retired
/// member. For any other leaver the successor's address is logged again, since only a write shows the
/// primary of an idle cluster whose disks have failed.
async fn log_address(session: &Session, pair: &Replacement) -> Result {
    let (_, status) = session.primary().await?;
    let founder = Some(pair.leaver).filter(|&it| it < status.replicas);
    let members = founder.into_iter().chain([pair.successor]);
    let mut known = members.filter_map(|it| find(&status, it));
    if let Some(found) = known.find(|it| !it.peer_address.is_empty()) {
        let control = Control::MemberAddress {
            member: found.member,
            address: found.peer_address.clone(),
        };
        session.control(control).await?;
    }
    Ok(())
}

/// Refuses a list of which any part is impossible, before the rest is begun.
fn check(status: &Status, pairs: &[Pair]) -> Result {
    let mut named = BTreeSet::new();
    let is_new = |it: &&Pair| it.address.is_some() && it.members.successor >= status.next_member;
    let new = status.next_member..status.next_member + pairs.iter().filter(is_new).count() as u32;
    for Pair {
        members: pair,
        address,
    } in pairs
    {
        let (leaver, successor) = (pair.leaver, pair.successor);
        if let Some(twice) = [leaver, successor]
            .into_iter()
            .find(|&it| !named.insert(it))
        {
            return Err(refused(format!("member {twice} is named twice")).exit(Exit::Usage));
        }
        let has_left = !is_seated(status, leaver);
        let flaw = match find(status, successor) {
            _ if leaver >= status.next_member => format!("there is no member {leaver}"),
            None if address.is_none() => format!("there is no member {successor}"),
            None if !new.contains(&successor) => {
                format!("the next member's number is {}", new.start)
            }
            None if has_left => format!("member {leaver} has no seat"),
            None => continue,
            Some(it) if it.retired => {
                format!("member {successor} is retired, and can never have a seat again")
            }
            Some(_) if is_done(status, status, pair) => continue,
            Some(it) if it.replica < status.replicas => format!("member {successor} has a seat"),
            Some(_) if has_left && !has_vacant_seat(status) => {
                format!("member {leaver} has no seat")
            }
            Some(_) => continue,
        };
        return Err(refused(flaw).help("see `mendlog member list`"));
    }
    Ok(())
}

/// Takes the pairs that are to be replaced next. The primary goes last, so that it hands over once.
fn next_step(primary: &Status, left: &mut Vec<Replacement>) -> Vec<Replacement> {
    let is_ready = |it: &Replacement| find(primary, it.successor).is_some_and(|it| it.whole);
    let has_begun = |it: &Replacement| !is_seated(primary, it.leaver);
    left.sort_by_key(|it| {
        (
            !has_begun(it),
            is_serving(primary, it.leaver),
            it.leaver == primary.member,
            !is_ready(it),
        )
    });
    let is_urgent =
        |it: &&Replacement| !has_begun(it) && !is_serving(primary, it.leaver) && is_ready(it);
    let most = if primary.replicas >= 6 { 2 } else { 1 };
    let count = left.iter().take_while(is_urgent).count().clamp(1, most);
    left.drain(..count).collect()
}

/// Waits until a standby holds the whole ledger. One that has yet to be started gets `start_wait` to answer.
async fn await_whole(
    session: &Session,
    standby: u32,
    wait: Duration,
    start_wait: Duration,
) -> Result {
    let started = Instant::now();
    let is_whole = |it: &Status| {
        it.role == Role::Primary
            && (is_seated(it, standby) || find(it, standby).is_some_and(|it| it.whole))
    };
    loop {
        let patience = session.patience().max(start_wait);
        let Some((_, own)) = session.first(patience, |it| it.member == standby).await else {
            return Err(unfinished(format!(
                "member {standby} answers at none of --addresses"
            )));
        };
        let (_, primary) = session.primary().await?;
        if is_whole(&primary) {
            return Ok(());
        }
        let progress = match own.catch_up.as_option() {
            Some(it) => format!(
                "has fetched {:.0}% of the ledger",
                (100.0 * it.progress).floor()
            ),
            None if !own.trouble.is_empty() => format!("says: {}", own.trouble),
            None => format!(
                "is {} entries behind",
                primary
                    .applied_position
                    .saturating_sub(own.applied_position)
            ),
        };
        let Some(time_left) = wait.checked_sub(started.elapsed()) else {
            return Err(refused(format!(
                "member {standby} has not caught up, and {progress}"
            ))
            .help("run this again later, or with a longer --wait"));
        };
        eprintln!("Waiting for member {standby}, which {progress}.");
        session
            .first(time_left.min(PROGRESS_PERIOD), is_whole)
            .await;
    }
}

/// Logs a successor's receipt key, and saves that entry's receipt. A saved receipt of that entry is
/// kept, since the members that signed it may since have left.
async fn save_proof(session: &Session, member: u32, directory: &Path) -> Result {
    let has_key =
        |it: &Status| it.member == member && it.replica < it.replicas && !it.receipt_key.is_empty();
    let Some((replica, _)) = session.first(session.patience(), has_key).await else {
        return Err(unfinished("it has no receipt key"));
    };
    let key = ReplicaKey::fetch(replica)
        .await?
        .ok_or_else(|| unfinished("it has lost its seat"))?
        .key;
    let (_, status) = session.primary().await?;
    let path = directory.join(format!("member-{member}.tlog-proof"));
    let position = match find(&status, member).map_or(0, |it| it.key_position) {
        0 => {
            let replica = key.name.replica.into();
            let incarnation = key.name.origin.incarnation;
            let control = Control::MemberKey {
                member,
                replica,
                incarnation,
                key: key.bytes.to_vec(),
            };
            match session.control(control.clone()).await {
                Err(error) if incarnation != 0 => {
                    log_recovered_seat(session, &status, replica, member)
                        .await
                        .map_err(|_| error)?;
                    session.control(control).await?
                }
                logged => logged?,
            }
        }
        position => position,
    };

    // A bank can count only founders' signatures, and those by keys that were logged before this one.
    let known = status.members.iter().filter(|it| {
        it.replica < status.replicas
            && (it.member == it.replica || (1..position).contains(&it.key_position))
    });
    let lines: Vec<_> = known
        .map(|it| {
            format!(
                "\n— {} ",
                KeyName {
                    replica: it.replica as u8,
                    ..key.name
                }
            )
        })
        .collect();
    let (client, deadline) = (session.client()?, Instant::now() + session.patience());
    let saved = read_proof(&path)?;
    while Instant::now() < deadline {
        let proof = client
            .signed_receipt(&ReceiptQuery::position(position))
            .await?;
        let fresh: Receipt = proof.parse().context("the receipt of its key")?;
        if saved
            .as_ref()
            .is_some_and(|it| place_of(it) == place_of(&fresh))
        {
            return Ok(());
        }
        if lines.iter().filter(|&it| proof.contains(it)).count() >= key.name.quorum() {
            if let Some(other) = &saved {
                set_aside(&path, other)?;
            }
            eprintln!(
                "The proof of member {member}'s receipt key is {}.",
                path.display()
            );
            return replace_file(&path, &proof, 0o666);
        }
        sleep(SIGNING_PAUSE).await;
    }
    Err(unfinished("too few of the earlier members have signed it"))
}

/// The receipt at `path`, if there is a file and it holds one.
fn read_proof(path: &Path) -> Result<Option<Receipt>> {
    if !path.exists() {
        return Ok(None);
    }
    let text = fs::read_to_string(path).context(format!("cannot read {}", path.display()))?;
    Ok(text.parse().ok())
}

/// The log that a receipt is from, and its entry's place there.
fn place_of(receipt: &Receipt) -> (Origin, u64) {
    (receipt.signed.checkpoint.origin, receipt.index)
}

/// Renames the proof of an earlier member that had the same number. Old receipts need it, and it
/// cannot be made again.
fn set_aside(path: &Path, receipt: &Receipt) -> Result {
    let (
        Origin {
            ledger,
            incarnation,
        },
        index,
    ) = place_of(receipt);
    let aside = path.with_added_extension(format!("{ledger:016x}-{incarnation:x}-{index}"));
    fs::rename(path, &aside).context(format!("cannot rename {}", path.display()))?;
    eprintln!("An earlier proof of that name is now {}.", aside.display());
    Ok(())
}
