//! `mendlog demo`: runs six replica processes under load, injects faults, and checks that no
//! payment is lost.
//!
//! Faults are injected from outside the replicas, as a failing disk or power supply would cause
//! them. Every claim that the demo prints has been read back from the replicas or their files.

mod banks;
mod corruption;

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use mendlog_client::{AccountId, Control, Transfer};
use tokio::net::TcpSocket;
use tokio::time::sleep;

use crate::error::{Context, Error, Result};
use crate::local::{LocalCluster, Ports};
use crate::output::print;
use crate::signals;
use banks::{Banks, Payments};
use corruption::Corruption;

const REPLICAS: usize = 6;

/// The pause between steps, which gives time to read each step and for payments to accumulate.
const STEP_PAUSE: Duration = Duration::from_secs(1);

/// Watch six replicas take payments while their disks are damaged and their primary is killed
///
/// It runs in a temporary directory, on free ports, and checks every acknowledged payment. It ends
/// by destroying all six disks, restoring them from the archive, and checking again.
#[derive(clap::Args)]
pub struct Args {}

/// Runs `mendlog demo`.
pub async fn run(_: Args) -> Result {
    let stop = signals::stop()?;
    let root = tempfile::Builder::new()
        .prefix("mendlog-demo-")
        .tempdir()
        .context("cannot make a directory")?;
    let (ports, _reservations) = reserve_ports()?;
    let mut cluster = LocalCluster::new("demo", root.path().into(), ports)?;
    let result = tokio::select! {
        () = stop => Ok(()),
        result = perform(&mut cluster) => result,
    };
    for replica in 0..REPLICAS {
        cluster.kill(replica).await?;
    }
    result.map_err(|error| {
        error.help(format!(
            "the replicas' data and logs are kept in {}",
            root.keep().display()
        ))
    })
}

/// Picks free ports for every replica, and returns sockets that keep them reserved.
///
/// The sockets are bound and not listening, so a replica can still bind the same port. Without them
/// any outgoing connection on the machine could take a port while its replica is stopped.
fn reserve_ports() -> Result<(Vec<Ports>, Vec<TcpSocket>)> {
    let mut sockets = Vec::new();
    let mut reserve = || {
        let socket = TcpSocket::new_v4()?;
        socket.set_reuseaddr(true)?;
        socket.bind((Ipv4Addr::LOCALHOST, 0).into())?;
        let address = socket.local_addr();
        sockets.push(socket);
        address
    };
    let mut ports = Vec::new();
    for _ in 0..REPLICAS {
        ports.push(Ports {
            clients: reserve()?,
            peers: reserve()?,
            http: reserve()?,
        });
    }
    Ok((ports, sockets))
}

fn step(title: &str) -> Result {
    print(format!("\n{title}"))
}

fn detail(line: String) -> Result {
    print(format!("   {line}"))
}

async fn perform(cluster: &mut LocalCluster) -> Result {
    let began = Instant::now();
    print("1. Start six replicas, each a process with a directory of its own")?;
    cluster.archive_locally()?;
    cluster.format()?;
    cluster.start_all().await?;
    let primary = cluster.settle().await?.replica as usize;
    detail(format!("replica {primary} is the primary"))?;
    // Print the address of a backup's console, because the demo will kill the primary.
    detail(format!(
        "watch on the console, at {}",
        cluster.console((primary + REPLICAS - 1) % REPLICAS)
    ))?;

    step("2. Open accounts, and keep paying through every fault")?;
    let banks = Banks::open(cluster.client()?).await?;
    sleep(2 * STEP_PAUSE).await;
    detail(format!(
        "{} payments acknowledged so far, each on at least four disks",
        banks.acknowledged()
    ))?;

    flip_bits(cluster, &banks).await?;
    misdirect_a_write(cluster, &banks).await?;
    kill_the_primary(cluster, &banks).await?;

    step("6. Stop paying, and check")?;
    let payments = banks.close().await?;
    let checked = payments.check().await?;
    detail(format!(
        "all {checked} acknowledged payments are at their positions, and every balance agrees"
    ))?;
    compare_hashes(cluster).await?;
    destroy_and_restore(cluster, &payments).await?;
    print(format!(
        "\nNothing was lost, in {:.0?}. For a cluster of your own, run `mendlog dev`.",
        began.elapsed()
    ))
}

async fn flip_bits(cluster: &LocalCluster, banks: &Banks) -> Result {
    let position = banks.settled_position(0.5)?;
    step(&format!(
        "3. Flip a bit in the payment at position {position}, on five of the six disks"
    ))?;
    let flip = |replica| Corruption::flip_bit(&cluster.data(replica), position);
    let corruptions = (0..REPLICAS - 1).map(flip).collect::<Result<Vec<_>>>()?;
    for (replica, corruption) in corruptions.iter().enumerate() {
        repair(cluster, replica, corruption).await?;
    }
    sleep(STEP_PAUSE).await;
    Ok(())
}

async fn misdirect_a_write(cluster: &LocalCluster, banks: &Banks) -> Result {
    step("4. Misdirect a write: put a block, with a good checksum, where another belongs")?;
    let replica = REPLICAS - 1;
    let corruption = Corruption::misdirect(&cluster.data(replica), banks.settled_position(0.1)?)?;
    repair(cluster, replica, &corruption).await?;
    sleep(STEP_PAUSE).await;
    Ok(())
}

/// Has `replica` find and repair `corruption` with a scrub. The background scrubber or the first
/// read would otherwise find it later.
async fn repair(cluster: &LocalCluster, replica: usize, corruption: &Corruption) -> Result {
    let client = &cluster.replicas()[replica];
    client.scrub().await?;
    let status = client.status().await?;
    if !corruption.is_repaired()? {
        return Err(Error::new(format!(
            "replica {replica} did not repair {corruption}"
        )));
    }
    detail(format!(
        "replica {replica} found it in {corruption}, and repaired it with {} bytes from a peer",
        status.repair_bytes
    ))
}

async fn kill_the_primary(cluster: &mut LocalCluster, banks: &Banks) -> Result {
    let old = cluster.settle().await?.replica as usize;
    step(&format!("5. Kill the primary, replica {old}, with SIGKILL"))?;
    banks.take_longest_pause();
    cluster.kill(old).await?;
    let new = cluster.settle().await?;
    sleep(STEP_PAUSE).await;
    let pause = banks.take_longest_pause();
    detail(format!(
        "replica {} is the primary of view {}; payments paused for {pause:.0?}",
        new.replica, new.view
    ))?;

    cluster.start(old)?;
    cluster.settle().await?;
    detail(format!(
        "replica {old} was started again, and has caught up"
    ))?;
    sleep(STEP_PAUSE).await;
    Ok(())
}

async fn destroy_and_restore(cluster: &mut LocalCluster, payments: &Payments) -> Result {
    step("7. Destroy all six disks, and restore them from the archive")?;
    let archived = cluster.until_archived().await?;
    detail(format!(
        "the archive, which here is a directory, has the log up to position {archived}"
    ))?;
    for replica in 0..REPLICAS {
        cluster.kill(replica).await?;
        std::fs::remove_dir_all(cluster.data(replica))
            .context("cannot delete a replica's directory")?;
    }
    detail("every replica has been killed, and its directory deleted".to_owned())?;

    cluster.restore().await?;
    cluster.start_all().await?;
    detail(
        "`mendlog restore` has made six new directories, and the cluster is up, closed to writes"
            .to_owned(),
    )?;
    let checked = payments.check().await?;
    detail(format!(
        "all {checked} payments are back at their positions, and every balance agrees"
    ))?;

    let incarnation = cluster.settle().await?.incarnation;
    let client = cluster.client()?;
    client
        .apply_controls(vec![Control::Open { incarnation }])
        .await?
        .all_accepted()?;
    let position = client
        .pay(Transfer::new(AccountId(1), AccountId(2), 1))
        .await?;
    detail(format!(
        "the ledger has been opened, and has taken a new payment at position {position}"
    ))
}

async fn compare_hashes(cluster: &mut LocalCluster) -> Result {
    let began = Instant::now();
    let hashes = loop {
        let hashes = try_join_all(
            cluster
                .replicas()
                .iter()
                .map(|replica| replica.state_hash()),
        )
        .await?;
        // Retry for a few seconds, until all replicas are at one position. A backup learns of the
        // last commit slightly after the client does.
        if hashes
            .iter()
            .all(|hash| hash.position == hashes[0].position)
            || began.elapsed() > 10 * STEP_PAUSE
        {
            break hashes;
        }
        sleep(STEP_PAUSE / 20).await;
    };
    for (replica, hash) in hashes.iter().enumerate() {
        detail(format!(
            "replica {replica} has state hash {} at position {}",
            hash.hash, hash.position
        ))?;
    }
    if hashes.iter().all(|hash| *hash == hashes[0]) {
        Ok(())
    } else {
        Err(Error::new("the state hashes differ"))
    }
}
