//! `mendlog compare`: checks that the archive, or a drill that was restored from it, has the state of
//! the running cluster.
//!
//! The cluster keeps taking payments, so each comparison first fixes a position. `archive` replays
//! up to that of the cluster's state hash, and `drill` winds the balances back to that of the restore.

mod archive;
mod drill;

use std::path::PathBuf;
use std::time::{Duration, Instant};

use mendlog_client::api::{GetStatusResponse, Role};
use mendlog_replica::Founding;

use super::{certs, status};
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::Format;
pub use archive::ReplayFlags;

/// The pause between attempts to find a replica that is serving.
const RETRY_PERIOD: Duration = Duration::from_millis(200);

/// The holder and the life of the certificate that is issued for a drill which denies `operator`.
const DRILL_OPERATOR: &str = "operator-drill";
const DRILL_CERTIFICATE_LIFE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Check that the archive, or a drill, has the same state as the running cluster
///
/// Without --drill, it asks a backup for its state hash, and replays the archive from its newest
/// checkpoint up to the same position. That takes as much memory as a replica. With --drill, it compares
/// every account's balance at the position to which that rehearsal was restored. It changes nothing, and
/// payments may go on. It exits with 0 if they agree, with 1 if they do not, and with 5 if one does not answer.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog compare --archive s3://harrowgate-ledger
  mendlog compare --drill 127.0.0.1:7410 --drill-certs drill-certs")]
pub struct Args {
    /// Compare the running rehearsal at these addresses, instead of the archive
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    drill: Vec<String>,
    /// The directory with the rehearsal's ca.pem, operator.pem and operator.key. If the ledger denies
    /// `operator`, its ca.key issues a certificate for operator-drill [default: the certificates for the cluster]
    #[arg(long, value_name = "DIR", requires = "drill")]
    drill_certs: Option<PathBuf>,
    #[command(flatten)]
    replay: ReplayFlags,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Runs `mendlog compare`.
pub fn run(args: Args) -> Result {
    super::export::block_on(async {
        if args.drill.is_empty() {
            let agreed = args.replay.compare(&args.cluster).await?;
            return args.format.print_one(&agreed, || agreed.to_string());
        }
        let drill = connect_to_drill(&args).await?;
        drill::compare(&args.cluster, &drill, args.format).await
    })
}

/// How to reach the drill. It has the ledger's denials, and the two-person rule ends with a denial of the
/// shared name `operator`. The drill's CA then issues a certificate with another name.
async fn connect_to_drill(args: &Args) -> Result<Cluster> {
    let certs = args.drill_certs.as_deref();
    let drill = args.cluster.elsewhere(&args.drill, certs, "operator");
    let Some(certs) = certs.filter(|it| it.join("ca.key").exists()) else {
        return Ok(drill);
    };
    // A refused handshake can also look like a connection that was closed.
    if drill.replicas()?[0].status().await.is_ok() {
        return Ok(drill);
    }
    let (_, status, _) = witness(&args.cluster).await?;
    let wanted = certs::Wanted {
        holder: DRILL_OPERATOR.parse().expect("it is a holder's name"),
        hosts: Vec::new(),
        renews: true,
    };
    let issued = certs::complete(certs, &status.cluster, &[wanted], DRILL_CERTIFICATE_LIFE);
    issued.map_err(|it| {
        it.during("the drill has not answered `operator`, and no other certificate could be issued")
    })?;
    Ok(args
        .cluster
        .elsewhere(&args.drill, Some(certs), DRILL_OPERATOR))
}

/// A replica that is in a view: its place among the addresses, its status and its founding. A backup
/// is preferred, so that the work delays no payment.
async fn witness(cluster: &Cluster) -> Result<(usize, GetStatusResponse, Founding)> {
    let (replicas, began) = (cluster.replicas()?, Instant::now());
    loop {
        let reports = status::ask(&replicas).await;
        if let Some(mismatch) = status::mismatches(&reports).first() {
            return Err(Error::new(mismatch).help("give the addresses of one cluster only"));
        }
        let silence = reports.iter().find_map(|it| it.error.clone());
        let causes = Vec::from_iter(reports.iter().map(|it| it.cause));
        let statuses = reports.into_iter().enumerate();
        let best = statuses
            .filter_map(|(nth, it)| Some((nth, it.status?)))
            .filter(|(_, it)| it.role == Role::Primary || it.role == Role::Backup)
            .filter_map(|(nth, it)| Some((nth, it.founding.parse().ok()?, it)))
            .max_by_key(|(_, _, it)| {
                (
                    it.trouble.is_empty(),
                    !it.catch_up.is_set(),
                    it.role == Role::Backup,
                )
            });
        if let Some((nth, founding, status)) = best {
            return Ok((nth, status, founding));
        }
        if began.elapsed() >= cluster.deadline {
            let why = silence.unwrap_or("`mendlog status` says why".into());
            return Err(Error::new(format!("no replica is serving: {why}"))
                .hint(causes)
                .exit(Exit::NoAnswer));
        }
        tokio::time::sleep(RETRY_PERIOD).await;
    }
}
