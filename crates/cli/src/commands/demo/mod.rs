//! `mendlog demo`: six real processes, real payments and real damage, checked at the end.
//!
//! Nothing is staged. The faults are made from outside, as a disk or a power supply would make
//! them, and each claim that is printed has been read back from the replicas or their files.

mod banks;
mod corruption;

use std::net::TcpListener;
use std::time::{Duration, Instant};

use futures::future::try_join_all;
use mendlog_client::{AccountId, Control, Transfer};
use tokio::time::sleep;

use crate::error::{Context, Error, Result};
use crate::local::{LocalCluster, Ports};
use crate::output::print;
use crate::signals;
use banks::{Banks, Payments};
use corruption::Wound;

const REPLICAS: usize = 6;

/// Time to read a step, and for payments to pile up behind it.
const BREATH: Duration = Duration::from_secs(1);

/// Watch six replicas take payments while their disks are damaged and their primary is killed
///
/// It runs in a temporary directory, on free ports, and checks every acknowledged payment. It ends
/// by destroying all six disks, restoring them from the archive, and checking again.
#[derive(clap::Args)]
pub struct Args {}

pub async fn run(_: Args) -> Result {
    let stop = signals::stop()?;
    let root = tempfile::Builder::new()
        .prefix("mendlog-demo-")
        .tempdir()
        .context("cannot make a directory")?;
    let mut cluster = LocalCluster::new("demo", root.path().into(), free_ports()?)?;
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

fn free_ports() -> Result<Vec<Ports>> {
    let listeners = (0..3 * REPLICAS)
        .map(|_| TcpListener::bind("127.0.0.1:0"))
        .collect::<Result<Vec<_>, _>>()?;
    let ports = |its: &[TcpListener]| {
        Ok(Ports {
            clients: its[0].local_addr()?,
            peers: its[1].local_addr()?,
            http: its[2].local_addr()?,
        })
    };
    listeners.chunks(3).map(ports).collect()
}

fn step(title: &str) -> Result {
    print(format!("\n{title}"))
}

fn tell(line: String) -> Result {
    print(format!("   {line}"))
}

async fn perform(cluster: &mut LocalCluster) -> Result {
    let began = Instant::now();
    print("1. Start six replicas, each a process with a directory of its own")?;
    cluster.archive_locally()?;
    cluster.format()?;
    cluster.start_all().await?;
    let primary = cluster.settle().await?.replica as usize;
    tell(format!("replica {primary} is the primary"))?;
    // The primary's own console would die with it.
    tell(format!(
        "watch on the console, at {}",
        cluster.console((primary + REPLICAS - 1) % REPLICAS)
    ))?;

    step("2. Open accounts, and keep paying through every fault")?;
    let banks = Banks::open(cluster.client()?).await?;
    sleep(2 * BREATH).await;
    tell(format!(
        "{} payments acknowledged so far, each on at least four disks",
        banks.acknowledged()
    ))?;

    flip_bits(cluster, &banks).await?;
    misdirect_a_write(cluster, &banks).await?;
    kill_the_primary(cluster, &banks).await?;

    step("6. Stop paying, and check")?;
    let payments = banks.close().await?;
    let checked = payments.check().await?;
    tell(format!(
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
    let flip = |replica| Wound::flip_bit(&cluster.data(replica), position);
    let wounds = (0..REPLICAS - 1).map(flip).collect::<Result<Vec<_>>>()?;
    for (replica, wound) in wounds.iter().enumerate() {
        mend(cluster, replica, wound).await?;
    }
    sleep(BREATH).await;
    Ok(())
}

async fn misdirect_a_write(cluster: &LocalCluster, banks: &Banks) -> Result {
    step("4. Misdirect a write: put a block, with a good checksum, where another belongs")?;
    let replica = REPLICAS - 1;
    let wound = Wound::misdirect(&cluster.data(replica), banks.settled_position(0.1)?)?;
    mend(cluster, replica, &wound).await?;
    sleep(BREATH).await;
    Ok(())
}

/// A scrub finds now what the background scrubber, or the first read, would have found later.
async fn mend(cluster: &LocalCluster, replica: usize, wound: &Wound) -> Result {
    let victim = &cluster.replicas()[replica];
    victim.scrub().await?;
    let status = victim.status().await?;
    if !wound.has_healed()? {
        return Err(Error::new(format!(
            "replica {replica} did not repair {wound}"
        )));
    }
    tell(format!(
        "replica {replica} found it in {wound}, and repaired it with {} bytes from a peer",
        status.repair_bytes
    ))
}

async fn kill_the_primary(cluster: &mut LocalCluster, banks: &Banks) -> Result {
    let old = cluster.settle().await?.replica as usize;
    step(&format!("5. Kill the primary, replica {old}, with SIGKILL"))?;
    banks.take_longest_pause();
    cluster.kill(old).await?;
    let new = cluster.settle().await?;
    sleep(BREATH).await;
    let pause = banks.take_longest_pause();
    tell(format!(
        "replica {} is the primary of view {}; payments paused for {pause:.0?}",
        new.replica, new.view
    ))?;

    cluster.start(old)?;
    cluster.settle().await?;
    tell(format!(
        "replica {old} was started again, and has caught up"
    ))?;
    sleep(BREATH).await;
    Ok(())
}

async fn destroy_and_restore(cluster: &mut LocalCluster, payments: &Payments) -> Result {
    step("7. Destroy all six disks, and restore them from the archive")?;
    let archived = cluster.until_archived().await?;
    tell(format!(
        "the archive, which here is a directory, has the log up to position {archived}"
    ))?;
    for replica in 0..REPLICAS {
        cluster.kill(replica).await?;
        std::fs::remove_dir_all(cluster.data(replica))
            .context("cannot delete a replica's directory")?;
    }
    tell("every replica has been killed, and its directory deleted".to_owned())?;

    cluster.restore().await?;
    cluster.start_all().await?;
    tell(
        "`mendlog restore` has made six new directories, and the cluster is up, closed to writes"
            .to_owned(),
    )?;
    let checked = payments.check().await?;
    tell(format!(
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
    tell(format!(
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
        // A backup hears of the last commit a moment after the client does.
        if hashes
            .iter()
            .all(|hash| hash.position == hashes[0].position)
            || began.elapsed() > 10 * BREATH
        {
            break hashes;
        }
        sleep(BREATH / 20).await;
    };
    for (replica, hash) in hashes.iter().enumerate() {
        tell(format!(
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
