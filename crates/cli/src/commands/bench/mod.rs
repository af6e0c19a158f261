//! `mendlog bench`: measures a running cluster, and checks its answers while doing so.
//!
//! With `--rate` the load is an open loop: requests arrive as a Poisson process, and each is timed
//! from when it was *due*. This avoids coordinated omission, since a stall counts against every
//! request that should have been sent during it. A request that gets no answer counts as having
//! waited its whole deadline.
//!
//! `workload` generates the transfers, `driver` sends them, `expected_balances` checks the results,
//! `tally` collects the measurements, and `report` prints them. `followers` read their feeds
//! meanwhile.

mod driver;
mod expected_balances;
mod followers;
mod readers;
mod report;
mod sizes;
mod tally;
mod workload;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use clap::value_parser;
use mendlog_client::{AccountId, Options};
use rand::seq::SliceRandom;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};

use self::expected_balances::ExpectedBalances;
use self::followers::Followers;
use self::report::Report;
use self::sizes::Sizes;
use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};
use crate::output::Format;

/// Measure a running cluster, and check every answer
#[derive(clap::Args)]
#[command(after_help = "\
It opens accounts of its own, in the test currency XTS, and what it writes stays in the log for good:
do not point it at a ledger that matters. With TLS it needs the operator's certificate.

Examples:
  mendlog bench --rate 20000
  mendlog bench --rate 150000 --clients 900 --accounts 40000000 --duration 60s --holds 0.3
  mendlog bench --batch 8000 --clients 8                  # the highest rate
  mendlog bench --rate 60000 --interval 100ms --json      # with a timeline to plot
  mendlog bench --rate 150000 --clients 900 --followers 900 --bank-certs certs
  mendlog bench --rate 20000 --followers 100 --holds 1 --payee-posts")]
pub struct Args {
    /// Transfers a second to offer, whether or not the cluster keeps up [default: as fast as it
    /// answers]
    #[arg(long, value_parser = value_parser!(u64).range(1..))]
    rate: Option<u64>,
    /// How long to measure
    #[arg(long, value_name = "TIME", default_value = "10s", value_parser = parse_span)]
    duration: Duration,
    /// Transfers in each request, or several sizes with their shares of the requests, such as
    /// 1:70,50:30
    #[arg(long, default_value = "1")]
    batch: Sizes,
    /// Clients, each with a connection of its own
    #[arg(long, default_value_t = 64, value_parser = value_parser!(u16).range(1..))]
    clients: u16,
    /// Without --rate: requests that each client keeps in flight
    #[arg(long, default_value_t = 1, conflicts_with = "rate")]
    #[arg(value_parser = value_parser!(u16).range(1..=10_000))]
    in_flight: u16,
    /// Let each client merge requests that wait together, as the Rust client does by default
    #[arg(long)]
    merge: bool,
    /// Give transfers random (version 4) IDs with no date, instead of version 7 IDs
    #[arg(long)]
    random_ids: bool,
    /// Give transfers random IDs that are named by their date, as a bank sends UETRs
    #[arg(long, conflicts_with = "random_ids")]
    uetrs: bool,
    /// Accounts to open and use
    #[arg(long, default_value_t = 100_000, value_parser = value_parser!(u32).range(2..))]
    accounts: u32,
    /// The first account's number. Give an earlier run's to use its accounts again [default:
    /// random]
    #[arg(long, value_name = "ACCOUNT", value_parser = value_parser!(u64).range(1..1 << 63))]
    first_account: Option<u64>,
    /// How unevenly accounts are used, as the exponent of Zipf's law; 0 is evenly
    #[arg(long, value_name = "EXPONENT", default_value_t = 0.9, value_parser = up_to(3.0))]
    account_skew: f64,
    /// With --rate: how unevenly clients send, as the exponent of Zipf's law; 0 is evenly
    #[arg(long, value_name = "EXPONENT", default_value_t = 1.0, value_parser = up_to(3.0))]
    client_skew: f64,
    /// The share of payments, from 0 to 1, that are a hold and then its post or void
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, value_parser = up_to(1.0))]
    holds: f64,
    /// Give every transfer an attachment of this many bytes
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u16).range(..=4096))]
    attachment_bytes: u16,
    /// How many banks own the accounts [default: as many as --followers, or 1]
    #[arg(long, value_parser = value_parser!(u32).range(1..=1_000_000))]
    banks: Option<u32>,
    /// The first bank's number
    #[arg(long, value_name = "BANK", default_value_t = 1, value_parser = value_parser!(u32).range(1..1 << 31))]
    first_bank: u32,
    /// Send and follow as the banks themselves, with bank-N.pem and bank-N.key from here [default:
    /// as the operator]
    #[arg(long, value_name = "DIR", requires = "tls_ca")]
    bank_certs: Option<PathBuf>,
    /// Follow this many banks' feeds, check that each has exactly its own entries, and measure
    /// their lag
    #[arg(long, value_name = "N", default_value_t = 0, value_parser = value_parser!(u32).range(..=100_000))]
    followers: u32,
    /// The followers stay away for this long at the start, and then all catch up together.
    /// With several times, the followers take them in turn
    #[arg(long, value_name = "TIME,...", requires = "followers", value_delimiter = ',', value_parser = parse_span)]
    followers_away: Vec<Duration>,
    /// The payee posts each of the --holds when its feed shows it. These posts are in addition to
    /// --rate
    #[arg(long, requires_all = ["followers", "holds"])]
    payee_posts: bool,
    /// Callers that each read a random account's last entry, as fast as they are answered
    #[arg(long, value_name = "N", default_value_t = 0)]
    readers: u16,
    /// Where the --followers and the --readers connect, such as to standbys [default: --addresses]
    #[arg(long, value_name = "HOST:PORT,...", value_delimiter = ',')]
    read_addresses: Vec<String>,
    /// Threads that make the load [default: half the cores, and at most 8]
    #[arg(long, value_parser = value_parser!(u16).range(1..))]
    threads: Option<u16>,
    /// The length of each interval of the timeline that --json prints
    #[arg(long, value_name = "TIME", default_value = "1s", value_parser = parse_span)]
    interval: Duration,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

impl Args {
    fn banks(&self) -> u32 {
        self.banks.unwrap_or(self.followers.max(1))
    }

    fn check(&self) -> Result {
        let mistake = if self.banks() > self.accounts {
            "each bank needs an account: raise --accounts, or lower --banks or --followers"
        } else if self.payee_posts && self.banks() != self.followers {
            "--payee-posts needs one follower for each bank: leave out --banks"
        } else {
            return Ok(());
        };
        Err(Error::new(mistake).exit(Exit::Usage))
    }

    /// The client options for connecting as `bank`, or as the operator without `--bank-certs`.
    fn options_of(&self, bank: u32) -> Result<Options> {
        match &self.bank_certs {
            Some(directory) => self
                .cluster
                .options_as(&directory.join(format!("bank-{bank}"))),
            None => self.cluster.options(),
        }
    }

    /// The order in which a client tries the replicas. First choices are assigned round-robin, so
    /// that runs load the replicas equally and can be compared. The rest are shuffled, or all
    /// clients of a failed replica would move to the same one.
    fn addresses_for(&self, client: usize) -> Vec<String> {
        in_turn(&self.cluster.addresses, client)
    }

    /// Like [`Self::addresses_for`], for a follower or a reader.
    fn read_addresses_for(&self, client: usize) -> Vec<String> {
        match &self.read_addresses[..] {
            [] => self.addresses_for(client),
            given => in_turn(given, client),
        }
    }
}

fn in_turn(all: &[String], client: usize) -> Vec<String> {
    let mut addresses = all.to_vec();
    addresses.rotate_left(client % all.len());
    addresses[1..].shuffle(&mut rand::rng());
    addresses
}

fn parse_span(text: &str) -> Result<Duration, String> {
    let span = humantime::parse_duration(text).map_err(|error| error.to_string())?;
    let sensible = Duration::from_millis(10)..=Duration::from_secs(7 * 24 * 3600);
    sensible
        .contains(&span)
        .then_some(span)
        .ok_or_else(|| "it must be from 10ms to 7days".to_owned())
}

fn up_to(most: f64) -> impl Fn(&str) -> Result<f64, String> + Clone {
    move |text| {
        let number = text
            .parse()
            .ok()
            .filter(|number| (0.0..=most).contains(number));
        number.ok_or_else(|| format!("it must be a number from 0 to {most}"))
    }
}

/// Runs `mendlog bench`.
pub async fn run(args: Args) -> Result {
    args.check()?;
    // Raise the limit on open files, since after a fail-over each client may be connected to every
    // replica. If that fails, connecting will report it.
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )
    .ok();
    let client = args.cluster.client()?;
    let first_incarnation = client.incarnation().await?;
    let expected = Arc::new(ExpectedBalances::open(&client, &args).await?);
    let mut followers = None;
    if args.followers > 0 {
        let log_end = client
            .statement(AccountId(expected.first_account), None, 1)
            .await?
            .position;
        followers = Some(Followers::start(&args, &expected, (first_incarnation, log_end)).await?);
    }
    // Close this client, which would otherwise sit idle for the whole run. The load threads have
    // their own clients, and a new client is made afterwards for the checks.
    drop(client);
    let readers = readers::Readers::start(&args, &expected)?;
    let mut tally = driver::run(&args, &expected)?;
    readers.finish(&mut tally).await;
    let mut feeds = None;
    if let Some(followers) = followers {
        let away = args.followers_away.iter().copied().max();
        let stall_timeout = args.cluster.deadline + away.unwrap_or_default();
        feeds = Some(followers.finish(&expected, stall_timeout, &mut tally).await);
    }

    let client = args.cluster.client()?;
    let mut checked = match tally.unknown {
        0 => expected.check(&client, first_incarnation, &mut tally).await,
        unknown => Err(Error::new(format!(
            "the outcome of {unknown} transfers could not be learned"
        ))),
    };
    // A restore may give up acknowledged transfers and end the feeds, so nothing can be concluded.
    if tally.wrong > 0
        && client
            .incarnation()
            .await
            .is_ok_and(|it| it != first_incarnation)
    {
        checked = Err(Error::new(format!(
            "the ledger was restored during the run, which may explain {} unexpected answers; the first: {}",
            std::mem::take(&mut tally.wrong),
            tally.first_wrong.take().unwrap_or_default()
        )));
    }
    if tally.too_old > 0 {
        eprintln!(
            "warning: {} transfers were refused as dated outside the ID window",
            tally.too_old
        );
    }
    let report = Report::new(&args, &expected, &tally, feeds.as_ref(), checked.is_ok());
    args.format.print_one(&report, || report.to_string())?;
    if let Some(first) = tally.first_wrong {
        return Err(Error::new(format!("{} answers were wrong; the first: {first}", tally.wrong)).help(
            "unless something else used these accounts meanwhile, this is a bug in mendlog: please report it",
        ));
    }
    checked.map_err(|error| {
        error
            .help("so the balances were not checked")
            .exit(Exit::NoAnswer)
    })
}
