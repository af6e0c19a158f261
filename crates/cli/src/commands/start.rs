//! `mendlog start`: runs one replica until it receives a signal to stop.

mod address_file;
mod first_start;
mod known_cas;
mod name_file;
pub mod peers;
mod settings_notes;
mod store_directories;

use std::io::ErrorKind;
use std::os::unix::ffi::OsStringExt;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::Bucket;
use mendlog_base::Level;
use mendlog_replica::{ArchiveConfig, Cluster, Config, Machine, StopReason, WatermarkFile};
use mendlog_server::{
    ARCHIVE_URLS_FILE, ArchiveUrl, IfAbsent, KeyPlace, Options, ReceiptKeyFile, ScratchDirectory,
    Security, Server, StartError, TlsFiles, WATERMARK_PATH_FILE,
};

use crate::archive::{ArchiveFlags, find_foreign_store, open_bucket};
use crate::data::{self, Member};
use crate::denials_file;
use crate::error::{Error, Exit, Result};
use crate::founding_file::FoundingFile;
use crate::logging::Logging;
use crate::own_machine;
use crate::signals;
use crate::state_directory::StateDirectory;
use crate::tuning::TuningFlags;
use crate::watermark_file::WatermarkWriter;
use first_start::{Candidate, FirstStart};
use name_file::NameFile;
use peers::{PeerFlags, address};

/// Run one replica in the foreground, until SIGTERM or SIGINT
///
/// On an empty or absent directory it rebuilds from its peers. It founds a cluster only on disks
/// that `format` has prepared, or after `mendlog found`.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog start --data /var/lib/mendlog --cluster harrowgate --replica 0 \\
      --peers a:7500,b:7500,c:7500,d:7500,e:7500,f:7500 --listen 0.0.0.0:7400 \\
      --tls-ca ca.pem --tls-cert replica-0.pem --tls-key replica-0.key --http 127.0.0.1:7600 \\
      --archive s3://harrowgate-ledger
  mendlog start --config /etc/mendlog/replica.toml")]
pub struct Args {
    #[command(flatten)]
    member: Member,
    #[command(flatten)]
    peers: PeerFlags,
    /// Where to listen for peers [default: this replica's item of --peers, or --peer-address]
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_PEER_LISTEN", value_parser = address)]
    peer_listen: Option<String>,
    /// Where to listen for clients
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_LISTEN", value_parser = address)]
    listen: String,
    /// Where to serve /metrics, /livez, /readyz and the console, to anyone who can reach it
    #[arg(long, value_name = "HOST:PORT", env = "MENDLOG_HTTP", value_parser = address)]
    http: Option<String>,
    /// Show each bank's own traffic in /metrics on --http, although that port asks for no
    /// certificate. Without this flag, that page shows only sums over all banks. With TLS it never
    /// shows a cap or headroom
    #[arg(long, env = "MENDLOG_BANK_METRICS", value_parser = clap::builder::BoolishValueParser::new())]
    bank_metrics: bool,
    #[command(flatten)]
    archive: ArchiveFlags,
    /// A third anchor: a small bucket that holds no data, in none of the stores' sites. With it, one lost
    /// store leaves a majority of the anchors, for a start or a restore. It needs two stores, and has the same form of URL
    #[arg(
        long,
        value_name = "URL",
        env = "MENDLOG_ANCHOR",
        hide_env_values = true
    )]
    anchor: Option<String>,
    /// Run with TLS although no --archive is given. Nothing can then show that a start of the whole
    /// cluster is on old disks, and the disks fill up
    #[arg(long, env = "MENDLOG_ALLOW_NO_ARCHIVE", value_parser = clap::builder::BoolishValueParser::new())]
    allow_no_archive: bool,
    /// A file, not on the data disk, that names this replica's ledger. The replica writes it when it
    /// first serves, and then refuses any other ledger [default with TLS: --tls-key, with the
    /// extension .founding]
    #[arg(long, value_name = "FILE", env = "MENDLOG_FOUNDING_FILE")]
    founding_file: Option<PathBuf>,
    /// How long archived history also stays on this disk, unless room is short
    #[arg(long, value_name = "TIME", env = "MENDLOG_KEEP", default_value = "24h")]
    #[arg(value_parser = humantime::parse_duration)]
    keep: Duration,
    /// Delete archived history from this disk even if --archive gives only one store, which then has
    /// the only copy. --insecure implies it
    #[arg(long, env = "MENDLOG_PRUNE_WITH_ONE_STORE", value_parser = clap::builder::BoolishValueParser::new())]
    prune_with_one_store: bool,
    /// Lead when this replica is fit and not much farther from the rest than another. Give it to the
    /// replicas of the site where you want the primary
    #[arg(long, env = "MENDLOG_PREFER_PRIMARY", value_parser = clap::builder::BoolishValueParser::new())]
    prefer_primary: bool,
    /// Only for `mendlog dev`, which has no rolling restart: take an empty first store to be new
    #[arg(long, hide = true)]
    always_starts_cold: bool,
    /// Sign receipts with this Ed25519 key, as made by `openssl genpkey -algorithm ed25519`. Each
    /// replica needs its own [default: a key that the replica makes beside --founding-file, or
    /// with --insecure, in --data]
    #[arg(long, value_name = "FILE", env = "MENDLOG_RECEIPT_KEY")]
    receipt_key: Option<PathBuf>,
    /// Offer no level above this one, so that the ledger stays at it or is founded at it
    /// [default: the newest level]
    #[arg(long, value_name = "LEVEL", env = "MENDLOG_MAX_LEVEL", value_parser = level)]
    max_level: Option<Level>,
    #[command(flatten)]
    first_start: FirstStart,
    #[command(flatten)]
    security: SecurityFlags,
    #[command(flatten)]
    tuning: TuningFlags,
    #[command(flatten)]
    logging: Logging,
}

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Security (the files are read again every second)")]
struct SecurityFlags {
    /// The certificates of the CAs that issue those of replicas, banks and the operator
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_CA")]
    tls_ca: Option<PathBuf>,
    /// This replica's certificate, followed by any intermediate ones
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_CERT")]
    tls_cert: Option<PathBuf>,
    /// This replica's private key
    #[arg(long, value_name = "FILE", env = "MENDLOG_TLS_KEY")]
    tls_key: Option<PathBuf>,
    /// A file of callers to refuse despite a valid certificate, one per line: bank-17, or
    /// serial=HEX for one certificate. Its entries go into the log, and stay denied until
    /// `mendlog access allow`
    #[arg(long, value_name = "FILE", env = "MENDLOG_DENY_LIST")]
    deny_list: Option<PathBuf>,
    /// Refuse a --tls-ca that has none of the CAs which this replica last trusted, even after a restart.
    /// `mendlog init` sets it
    #[arg(long, env = "MENDLOG_KEEP_CA", value_parser = clap::builder::BoolishValueParser::new())]
    keep_ca: bool,
    /// Turn TLS and authorization off: anyone who can reach a port can move anyone's money
    #[arg(long, env = "MENDLOG_INSECURE", value_parser = clap::builder::BoolishValueParser::new())]
    insecure: bool,
}

/// Why a replica has stopped without an error.
enum Ending {
    Signalled,
    /// The machine may now format its disk, which takes a new process.
    Enrolled,
}

/// Runs `mendlog start`.
pub async fn run(args: Args) -> Result {
    let log = args.logging.start();
    match run_replica(args).await? {
        Ending::Signalled => Ok(()),
        Ending::Enrolled => {
            drop(log);
            let mut again = Command::new(std::env::current_exe()?);
            let failure = again.args(std::env::args_os().skip(1)).exec();
            Err(Error::from(failure).during("cannot start again, to format the disk"))
        }
    }
}

async fn run_replica(args: Args) -> Result<Ending> {
    let new_stores = args.new_stores()?;
    let mut options = args.options(&new_stores)?;
    args.require_archive()?;
    let founding_file = args.founding_file()?;
    options.config.expected_founding = founding_file.as_ref().and_then(FoundingFile::expected);
    let open_state = |it: &FoundingFile| StateDirectory::open(it.path(), args.member.id());
    let state = founding_file.as_ref().map(open_state).transpose()?;
    let name = options.peers.get(args.member.id());
    let name = name.expect("the book has this member");
    let name_file = state.as_ref().map(|it| NameFile::new(it, &name));
    if let Some((state, name_file)) = state.as_ref().zip(name_file.as_ref()) {
        options.config.machine = Some(Machine {
            id: state.machine_id(),
            sealed: own_machine::latest_seal(state, options.config.expected_founding)?,
            renamed_since: name_file.renamed_since(options.config.expected_founding),
        });
    }
    let watermark_path = state.as_ref().map(|it| it.member_file("watermark"));
    let watermark_file = watermark_path
        .clone()
        .map(WatermarkWriter::open)
        .transpose()?;
    if let Some(file) = &watermark_file {
        options.config.watermark = WatermarkFile::Kept(file.get());
    }
    let address_file = state.as_ref().map(|it| it.sibling("peers"));
    let book = options.peers.clone();
    if let Some(path) = &address_file {
        book.learn(&address_file::read(path));
    }
    let denials_file = state.as_ref().map(|it| it.member_file("denials"));
    let denied = denials_file
        .as_deref()
        .map(denials_file::read)
        .unwrap_or_default();
    let security = options.security.clone();
    security.remember_denied(&denied);
    let ca_file = state.as_ref().filter(|_| args.security.keep_ca);
    if let Some(path) = ca_file.map(|it| it.member_file("cas")) {
        if options.config.expected_founding.is_some() {
            known_cas::check(&path, &security)?;
        }
        tokio::spawn(known_cas::keep(path, security.clone()));
    }

    let cluster = options.config.cluster.clone();
    let buckets = options.config.archive.buckets.clone();
    let mut stop = std::pin::pin!(signals::stop()?);

    let start = async {
        let first_start = &args.first_start;
        let due = first_start.format_if_due(&args.member, state.as_ref(), &options.config);
        let candidate = due.await?;
        let started = Server::start(options, candidate.clone()).await;
        let server = started.map_err(|error| explain(&args, &cluster, error))?;
        Ok::<_, Error>((server, candidate))
    };
    let (server, candidate) = tokio::select! {
        started = start => started?,
        () = &mut stop => return Ok(Ending::Signalled),
    };
    let version = crate::VERSION;
    let listen = server.address();
    let replica = args.member.replica;
    let http = args.http;
    let tls = !args.security.insecure;
    let boot_id = server.boot_id();
    let io = server.io().to_string();
    tracing::info!(cluster = cluster.name, replica, %listen, http, tls, version, boot_id, io, "started");

    store_directories::create(new_stores);
    let urls = args.archive.note().map(String::into_bytes);
    let watermark_path = watermark_path.map(|it| it.into_os_string().into_vec());
    for (name, contents) in [
        (ARCHIVE_URLS_FILE, urls),
        (WATERMARK_PATH_FILE, watermark_path),
    ] {
        if let Some(contents) = contents {
            let path = args.member.data.join(name);
            tokio::spawn(settings_notes::keep(path, contents, server.handle()));
        }
    }
    if let Some(former) = founding_file.as_ref().and_then(FoundingFile::expected) {
        let forget = denials_file::forget_after_a_plan(former, server.handle(), security.clone());
        tokio::spawn(forget);
    }
    if let Some(file) = founding_file {
        tokio::spawn(file.keep(server.handle()));
    }
    if let Some(file) = name_file {
        tokio::spawn(file.keep(server.handle()));
    }
    if let Some(path) = address_file {
        tokio::spawn(address_file::keep(path, book));
    }
    if let Some(path) = denials_file {
        tokio::spawn(denials_file::keep(path, denied, security));
    }
    let replica = server.handle();
    let keeper = (watermark_file.clone()).map(|it| tokio::spawn(it.keep(server.handle())));
    let result = serve(server, &args.member, &buckets, &candidate, stop).await;
    if let Some((file, keeper)) = watermark_file.zip(keeper) {
        keeper.abort();
        file.finish(&replica).await;
    }
    result
}

/// Waits until the replica is told to stop, or must.
async fn serve(
    server: Server,
    member: &Member,
    buckets: &[Arc<dyn Bucket>],
    candidate: &Arc<Candidate>,
    stop: impl Future<Output = ()>,
) -> Result<Ending> {
    tokio::select! {
        () = stop => {}
        () = candidate.enrolled() => return Ok(Ending::Enrolled),
        error = find_foreign_store(buckets, server.handle()) => return Err(error),
        () = server.directory_replaced() => {
            server.retire().await;
            let data = member.data.display();
            let error = Error::new(format!("{data} has been replaced by another directory, as when a disk is mounted there"));
            return Err(error.help("start the replica again, and it will use that directory; systemd does so by itself"));
        }
        reason = server.stopped() => {
            let error = Error::new(format!("cannot use {}: {reason}", member.data.display()));
            // The service manager does not restart a process that exits with this code.
            let exit = if matches!(reason, StopReason::Removed | StopReason::OtherMachine { .. } | StopReason::NoMachine | StopReason::Unbound | StopReason::Sealed(_)) { Exit::Usage } else { error.code() };
            return Err(error.help(reason.advice()).exit(exit));
        }
    }
    server.retire().await;
    tracing::info!("stopped");
    Ok(Ending::Signalled)
}

impl Args {
    /// Makes those checks of the settings that need none of the machine's files.
    pub fn check(&self) -> Result {
        self.member.cluster_of(self.peers.seats(), "--peers")?;
        self.peers.book(self.member.id())?;
        self.archive.urls()?;
        self.archive.third_anchor(self.anchor.as_deref())?;
        self.tuning.tuning().map(drop)
    }

    /// Refuses to run with TLS and no archive, unless the operator has said that it is meant.
    fn require_archive(&self) -> Result {
        if self.security.insecure || self.allow_no_archive || !self.archive.urls()?.is_empty() {
            return Ok(());
        }
        Err(Error::new("a replica with TLS needs an --archive")
            .help("only an archive can show that a start of the whole cluster is on old disks; see docs/archive.md")
            .help("to run without that protection, pass --allow-no-archive")
            .exit(Exit::Usage))
    }

    fn founding_file(&self) -> Result<Option<FoundingFile>> {
        let beside_key = self
            .security
            .tls_key
            .as_ref()
            .map(|key| key.with_extension("founding"));
        let path = self.founding_file.clone().or(beside_key);
        path.map(|it| FoundingFile::open(&it, &self.member.data))
            .transpose()
    }

    /// The stores whose directories this replica may create.
    fn new_stores(&self) -> Result<Vec<ArchiveUrl>> {
        let may_found = || {
            Ok(self
                .founding_file()?
                .is_some_and(|it| it.expected().is_none()))
        };
        store_directories::new_stores(self.archive.urls()?, &self.member.data, may_found)
    }

    fn archive(&self, new_stores: &[ArchiveUrl]) -> Result<ArchiveConfig> {
        let data = std::path::absolute(&self.member.data)?;
        let anchor = self.archive.third_anchor(self.anchor.as_deref())?;
        for url in self.archive.urls()?.iter().chain(&anchor) {
            if url.directory().is_some_and(|path| path.starts_with(&data)) {
                return Err(Error::new(format!(
                    "{url} is inside --data, and would be lost with it"
                ))
                .help("put the archive on another disk, which all the replicas can reach")
                .exit(Exit::Usage));
            }
        }
        let open = |url: &ArchiveUrl| match new_stores.contains(url) {
            true => open_bucket(url, IfAbsent::Create),
            false => open_bucket(url, IfAbsent::Fail),
        };
        Ok(ArchiveConfig {
            buckets: self
                .archive
                .urls()?
                .iter()
                .map(open)
                .collect::<Result<_>>()?,
            anchor: anchor
                .map(|it| open_bucket(&it, IfAbsent::Create))
                .transpose()?,
            keep: self.keep,
            scratch: Some(Arc::new(ScratchDirectory::in_data_directory(&data))),
            ..ArchiveConfig::default()
        })
    }

    fn receipt_key(&self) -> ReceiptKeyFile {
        let place = match (&self.receipt_key, &self.security.tls_key) {
            (Some(path), _) => KeyPlace::Supplied(path.clone()),
            (None, Some(tls_key)) => {
                let beside = self.founding_file.as_ref().unwrap_or(tls_key);
                KeyPlace::Managed(beside.with_extension("receipt-key"))
            }
            (None, None) => KeyPlace::DataDirectory,
        };
        ReceiptKeyFile::new(place, &self.member.data, self.environment())
    }

    /// A digest of the replicas' addresses and this replica's CA, at least one of which differs in
    /// nearly any copy of the cluster. Other trusted CAs are left out, so that replacing the CA is
    /// one change. A file that cannot be read is reported when TLS is set up.
    fn environment(&self) -> u64 {
        let files = (self.security.tls_ca.as_ref()).zip(self.security.tls_cert.as_ref());
        let ca = files.map(|(ca, cert)| TlsFiles::issuer(ca, cert));
        let peers = self.peers.list().into_bytes();
        mendlog_base::Hash::of(&[peers, ca.unwrap_or_default()].concat()).short()
    }

    fn options(&self, new_stores: &[ArchiveUrl]) -> Result<Options> {
        let cluster = self.member.cluster_of(self.peers.seats(), "--peers")?;
        let me = self.member.id();
        let peers = self.peers.book(me)?;
        let peer_listen = self.peer_listen.clone().or(peers.get(me));
        let peer_listen = peer_listen.expect("the book has this member");
        if peer_listen == self.listen && !peer_listen.ends_with(":0") {
            return Err(Error::new(format!(
                "{peer_listen} is given both for peers and for clients"
            ))
            .help("each needs a port of its own, such as 7500 in --peers and 7400 in --listen")
            .exit(Exit::Usage));
        }
        let receipt_key = Arc::new(self.receipt_key());
        Ok(Options {
            config: Config {
                cluster,
                me,
                expected_founding: None,
                watermark: Default::default(),
                machine: None,
                environment: self.environment(),
                tuning: mendlog_replica::Tuning {
                    prunes_with_one_store: self.prune_with_one_store || self.security.insecure,
                    is_without_tls: self.security.insecure,
                    is_preferred_primary: self.prefer_primary,
                    always_starts_cold: self.always_starts_cold,
                    first_unsettled_cycles: self.first_start.first_unsettled_cycles,
                    ..self.tuning.tuning()?
                },
                archive: self.archive(new_stores)?,
                key_seed: mendlog_ledger::KeySeed(rand::random()),
                uptime: None,
                hash_seed: mendlog_replica::HashSeed(rand::random()),
                receipt_key: receipt_key.clone(),
                offered: self.max_level.unwrap_or(Level::NEWEST),
            },
            data: self.member.data.clone(),
            receipt_key,
            peers,
            peer_listen,
            listen: self.listen.clone(),
            http: self.http.clone(),
            bank_metrics: self.bank_metrics,
            version: crate::VERSION,
            io: self.tuning.io(),
            client_threads: self.tuning.client_threads,
            security: self.security.open(&self.member)?,
        })
    }
}

impl SecurityFlags {
    fn open(&self, member: &Member) -> Result<Security> {
        let Self {
            tls_ca,
            tls_cert,
            tls_key,
            deny_list,
            keep_ca,
            insecure,
        } = self.clone();
        let error = match (tls_ca, tls_cert, tls_key, insecure) {
            (Some(ca), Some(cert), Some(key), false) => {
                let files = TlsFiles { ca, cert, key, deny_list, keeps_a_ca: keep_ca };
                return Security::tls(files, &member.cluster, member.id()).map_err(|error| {
                    Error::new(&error)
                        .help("`mendlog certs` issues certificates; docs/security.md has the rules")
                });
            }
            (None, None, None, true) if deny_list.is_none() => return Ok(Security::INSECURE),
            (.., true) => Error::new("--insecure cannot go with certificates or --deny-list")
                .help("drop one or the other; they may be coming from the environment or from --config"),
            (.., false) => Error::new("--tls-ca, --tls-cert and --tls-key are all needed")
                .help("`mendlog certs` makes them")
                .help("to run without TLS and authorization, on a network that you trust, pass --insecure"),
        };
        Err(error.exit(Exit::Usage))
    }
}

fn level(text: &str) -> Result<Level, String> {
    let level = text.parse().ok().map(Level);
    level
        .filter(|it| (Level::OLDEST_SERVED..=Level::NEWEST).contains(it))
        .ok_or_else(|| {
            format!(
                "this mendlog serves the levels from {} to {}",
                Level::OLDEST_SERVED,
                Level::NEWEST
            )
        })
}

fn explain(args: &Args, cluster: &Cluster, error: StartError) -> Error {
    let member = &args.member;
    match error {
        StartError::Directory(error) => data::unusable(&member.data, error),
        StartError::Open(error) => member.explain(cluster, error),
        StartError::Listen {
            whom, ref source, ..
        } => {
            let flag = match whom {
                "clients" => "--listen",
                "peers" if args.peer_listen.is_some() => "--peer-listen",
                "peers" => "this replica's item of --peers, or --peer-listen,",
                _ => "--http",
            };
            let help = match source.kind() {
                ErrorKind::AddrInUse => {
                    format!("stop whatever is using that port, or give {flag} another")
                }
                _ => format!(
                    "give {flag} an address of this machine, or 0.0.0.0:PORT for all of them"
                ),
            };
            Error::new(error).help(help)
        }
        StartError::DenyList(_) => Error::new(error)
            .help("fix --deny-list; without it, this replica cannot be sure who is denied"),
        StartError::TooFewFiles(_) => Error::new(error)
            .help("raise the hard limit, as LimitNOFILE in deploy/mendlog.service does"),
        StartError::System(error) => error.into(),
    }
}
