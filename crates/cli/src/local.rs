//! Runs a whole cluster on this machine as child processes, for `dev` and `demo`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::future::{join_all, select_all};
use mendlog_client::api::{GetStatusResponse, Role};
use mendlog_client::{AccountId, Client, Options, Replica, Tls};
use mendlog_replica::WaitKind;
use mendlog_server::ArchiveUrl;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use crate::data::{GeometryName, Member};
use crate::error::{Context, Error, Result};

/// How long the cluster has to become healthy, or its archive to catch up.
const SETTLE_TIMEOUT: Duration = Duration::from_secs(60);
/// How long a start may wait for a store or for the operator before it is given up.
const WAIT_PATIENCE: Duration = Duration::from_secs(20);
/// How long one read may take while a start is awaited.
const READ_TIMEOUT: Duration = Duration::from_secs(1);
/// How often the replicas' status is polled while waiting for the cluster or its archive.
const POLL_PERIOD: Duration = Duration::from_millis(20);

/// The three addresses on which one replica listens.
#[derive(Clone, Copy)]
pub struct Ports {
    /// The address for clients.
    pub clients: SocketAddr,
    /// The address for peers.
    pub peers: SocketAddr,
    /// The address for metrics and the console.
    pub http: SocketAddr,
}

/// The replicas of a local cluster, each of which may be running or stopped.
pub struct LocalCluster {
    name: &'static str,
    root: PathBuf,
    ports: Vec<Ports>,
    replicas: Vec<Replica>,
    children: Vec<Option<Child>>,
    /// The directory of the certificates. `None` if the cluster runs without TLS.
    certs: Option<PathBuf>,
    /// The options of the operator's clients.
    options: Options,
    /// The URLs that the replicas are given with `--archive`.
    pub archive: Vec<String>,
}

impl LocalCluster {
    /// A cluster under the directory `root`, with one replica for each item of `ports`. Nothing is
    /// started.
    pub fn new(name: &'static str, root: PathBuf, ports: Vec<Ports>) -> Result<Self> {
        let replica = |ports: &Ports| Replica::new(&ports.clients.to_string(), &Options::default());
        let replicas = ports.iter().map(replica).collect::<Result<_, _>>()?;
        Ok(Self {
            archive: Vec::new(),
            certs: None,
            options: Options::default(),
            name,
            root,
            children: ports.iter().map(|_| None).collect(),
            ports,
            replicas,
        })
    }

    /// Makes the cluster use TLS, with the files that `mendlog certs` has put in `certs`.
    pub fn use_tls(&mut self, certs: PathBuf) -> Result {
        self.options.tls = Some(tls_of(&certs, "operator")?);
        for replica in &mut self.replicas {
            *replica = Replica::new(replica.address(), &self.options)?;
        }
        self.certs = Some(certs);
        Ok(())
    }

    /// One client for each replica, for calls such as status that concern a single replica.
    pub fn replicas(&self) -> &[Replica] {
        &self.replicas
    }

    /// A client of the whole cluster.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(
            self.replicas.iter().map(Replica::address),
            self.options.clone(),
        )?)
    }

    /// The URL of a replica's console.
    pub fn console(&self, replica: usize) -> String {
        format!("http://{}/", self.ports[replica].http)
    }

    /// A replica's data directory.
    pub fn data(&self, replica: usize) -> PathBuf {
        self.root.join(format!("replica-{replica}"))
    }

    /// Makes the replicas archive to a directory next to their data directories.
    pub fn archive_locally(&mut self) -> Result {
        let directory = std::path::absolute(self.root.join("archive"))?;
        self.archive = vec![ArchiveUrl::spell_directory(&directory)];
        Ok(())
    }

    /// Where `mendlog dev --tls` keeps the certificates, and so where the founding files are.
    pub fn certs_directory(&self) -> PathBuf {
        self.root.join("certs")
    }

    fn founding_file(&self, replica: usize) -> PathBuf {
        let name = format!("replica-{replica}.founding");
        self.certs_directory().join(name)
    }

    /// Lets the replicas start on other ports than last time, if they have founding files.
    pub fn forget_peer_names(&self) -> Result {
        for replica in 0..self.ports.len() {
            let founding_file = self.founding_file(replica);
            let path = founding_file.with_added_extension(format!("name-{replica}"));
            if path.exists() {
                fs::remove_file(&path).context(format!("cannot delete {}", path.display()))?;
            }
        }
        Ok(())
    }

    /// The file that receives a replica's log output.
    pub fn log(&self, replica: usize) -> PathBuf {
        self.data(replica).with_extension("log")
    }

    /// A replica's process ID, if it is running.
    pub fn process(&self, replica: usize) -> Option<u32> {
        self.children[replica].as_ref()?.id()
    }

    /// Formats every replica's data directory.
    pub fn format(&self) -> Result {
        (0..self.ports.len()).try_for_each(|replica| {
            let member = Member {
                data: self.data(replica),
                cluster: self.name.into(),
                replica: replica as u8,
                geometry: GeometryName::from_environment(),
            };
            member.format(&member.cluster(self.ports.len(), "--replicas")?, None)
        })
    }

    /// Starts every replica, and waits until the cluster is healthy.
    pub async fn start_all(&mut self) -> Result {
        (0..self.ports.len()).try_for_each(|replica| self.start(replica))?;
        let began = Instant::now();
        // A view forms before a cold start has been cleared, so only an answer shows that it serves.
        let client = self.client()?;
        loop {
            let primary = self.settle().await?;
            let read = tokio::time::timeout(READ_TIMEOUT, client.account(AccountId(1))).await;
            let is_late = began.elapsed() > WAIT_PATIENCE;
            // Any other trouble, such as a lost entry, is there to be looked at.
            if matches!(read, Ok(Ok(_))) || is_late && primary.wait.kind.is_empty() {
                return Ok(());
            } else if is_late && primary.wait.kind != WaitKind::Time.label() {
                let why = format!("the cluster does not serve: {}", primary.trouble);
                return Err(Error::new(why).help("or give --data another directory"));
            }
        }
    }

    /// Waits until every replica shows its role to callers who are not the operator. A replica hides it from them
    /// until it has heard that its denials are up to date, which can be a gossip period after it begins to serve.
    pub async fn until_banks_see_roles(&self) -> Result {
        let Some(certs) = &self.certs else {
            return Ok(());
        };
        let options = Options {
            tls: Some(tls_of(certs, "monitor")?),
            ..self.options.clone()
        };
        let began = Instant::now();
        for replica in &self.replicas {
            let replica = Replica::new(replica.address(), &options)?;
            // An error ends the wait, since the user may have denied this certificate.
            let is_hidden = |it: GetStatusResponse| it.role == Role::ROLE_RECOVERING;
            while began.elapsed() < WAIT_PATIENCE && replica.status().await.is_ok_and(is_hidden) {
                tokio::time::sleep(POLL_PERIOD).await;
            }
        }
        Ok(())
    }

    /// Starts one replica's process.
    pub fn start(&mut self, replica: usize) -> Result {
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.log(replica));
        let log = log.context(format!("cannot open {}", self.log(replica).display()))?;
        let peers: Vec<_> = self
            .ports
            .iter()
            .map(|ports| ports.peers.to_string())
            .collect();
        let mut command = Command::new(std::env::current_exe()?);
        command.arg("start").arg("--data").arg(self.data(replica));
        command.args(["--cluster", self.name, "--replica", &replica.to_string()]);
        if let Some(certs) = &self.certs {
            let own = certs.join(format!("replica-{replica}"));
            command.arg("--tls-ca").arg(certs.join("ca.pem"));
            command.arg("--tls-cert").arg(own.with_extension("pem"));
            command.arg("--tls-key").arg(own.with_extension("key"));
        } else {
            command.arg("--insecure");
            // A cluster that has once run with TLS knows its members by their founding files.
            let founding_file = self.founding_file(replica);
            if founding_file.exists() {
                command.arg("--founding-file").arg(founding_file);
            }
        }
        command.args([
            "--peers",
            &peers.join(","),
            "--peer-listen",
            &peers[replica],
        ]);
        command.args([
            "--listen",
            self.replicas[replica].address(),
            "--http",
            &self.ports[replica].http.to_string(),
        ]);
        command.args(self.archive.iter().flat_map(|url| ["--archive", url]));
        command.arg("--always-starts-cold");
        command.envs(crate::settings::from_file());
        // Remove the configuration file, archive and security settings that the user's environment
        // may have for a real cluster. The replica inherits all other settings.
        for name in [
            "CONFIG",
            "ARCHIVE",
            "ANCHOR",
            "TLS_CA",
            "TLS_CERT",
            "TLS_KEY",
            "DENY_LIST",
            "INSECURE",
            "FOUNDING_FILE",
        ] {
            command.env_remove(format!("MENDLOG_{name}"));
        }
        command.env("MENDLOG_ALLOW_NO_ARCHIVE", "true");
        // Use a separate process group, so that a Ctrl-C in the terminal reaches only this process.
        command
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .stderr(log)
            .process_group(0)
            .kill_on_drop(true);
        // SAFETY: between fork and exec this makes one system call, and neither allocates nor
        // locks.
        unsafe { command.pre_exec(|| Ok(set_parent_process_death_signal(Some(Signal::KILL))?)) };
        self.children[replica] = Some(command.spawn().context("cannot start a replica")?);
        Ok(())
    }

    /// Waits until the archive has everything that is committed now. Returns the archived position.
    pub async fn until_archived(&mut self) -> Result<u64> {
        let committed = self.settle().await?.commit_position;
        let began = Instant::now();
        while began.elapsed() < SETTLE_TIMEOUT {
            let uploaded = self.settle().await?.archive.uploaded_position;
            if uploaded >= committed {
                return Ok(uploaded);
            }
        }
        Err(Error::new(format!(
            "the archive did not catch up within {SETTLE_TIMEOUT:?}"
        )))
    }

    /// Runs `mendlog restore` to recreate every replica's data directory.
    pub async fn restore(&self) -> Result {
        let plan = self.run_restore(&["--json"]).await?;
        let plan: serde_json::Value =
            serde_json::from_slice(&plan).context("cannot read the restore's plan")?;
        let token = plan["token"].as_str().unwrap_or_default();
        let stopped = self.children.iter().enumerate().filter(|it| it.1.is_none());
        let gone = Vec::from_iter(stopped.map(|it| it.0.to_string())).join(",");
        self.run_restore(&["--confirm", token, "--gone", &gone])
            .await
            .map(drop)
    }

    /// Runs `mendlog restore` with these further flags, and returns what it prints.
    async fn run_restore(&self, flags: &[&str]) -> Result<Vec<u8>> {
        let mut command = Command::new(std::env::current_exe()?);
        // Remove the environment variables that the user may have set for a real cluster.
        for (name, _) in
            std::env::vars_os().filter(|it| it.0.to_string_lossy().starts_with("MENDLOG_"))
        {
            command.env_remove(name);
        }
        command
            .arg("restore")
            .args(flags)
            .args(["--archive", &self.archive.join(","), "--data"]);
        command.args((0..self.ports.len()).map(|replica| self.data(replica)));
        let output = command
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await?;
        if output.status.success() {
            return Ok(output.stdout);
        }
        Err(Error::new(format!(
            "the restore failed:\n{}",
            String::from_utf8_lossy(&output.stderr).trim_end()
        )))
    }

    /// Kills a replica with SIGKILL.
    pub async fn kill(&mut self, replica: usize) -> Result {
        if let Some(mut child) = self.children[replica].take() {
            child.kill().await?;
        }
        Ok(())
    }

    /// Stops every replica with SIGTERM, and kills any that has not exited after five seconds.
    pub async fn stop_all(&mut self) {
        let stop = async |mut child: Child| {
            if let Some(process) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                kill_process(process, Signal::TERM).ok();
            }
            // A replica that does not exit in time, such as a frozen one, is killed when `child` is
            // dropped.
            tokio::time::timeout(Duration::from_secs(5), child.wait())
                .await
                .ok();
        };
        join_all(self.children.iter_mut().filter_map(Option::take).map(stop)).await;
    }

    /// Waits until a replica exits without having been stopped from here, and returns its number.
    pub async fn next_exit(&mut self) -> usize {
        let exits = self.children.iter_mut().map(|child| {
            Box::pin(async move {
                let Some(child) = child else {
                    return std::future::pending().await;
                };
                child.wait().await.ok();
            })
        });
        let (_, replica, _) = select_all(exits).await;
        self.children[replica] = None;
        replica
    }

    /// Waits until all running replicas are serving in one view, with no damaged or missing blocks.
    /// Returns the primary's status.
    pub async fn settle(&mut self) -> Result<GetStatusResponse> {
        let began = Instant::now();
        while began.elapsed() < SETTLE_TIMEOUT {
            let primary = self.settled().await;
            // Watch for an exit even if the cluster looks healthy. A replica exits if it cannot
            // bind its ports, and in that case the healthy status came from another process that
            // holds those ports.
            if let Ok(replica) = tokio::time::timeout(POLL_PERIOD, self.next_exit()).await {
                return Err(self.exit_error(replica));
            }
            if let Some(primary) = primary.filter(|_| began.elapsed() > 5 * POLL_PERIOD) {
                return Ok(primary);
            }
        }
        let statuses = join_all(self.replicas.iter().map(Replica::status)).await;
        let trouble = statuses
            .into_iter()
            .flatten()
            .map(|status| status.trouble)
            .find(|it| !it.is_empty());
        let why = trouble
            .map(|trouble| format!(": {trouble}"))
            .unwrap_or_default();
        Err(Error::new(format!(
            "the cluster did not settle within {SETTLE_TIMEOUT:?}{why}"
        ))
        .help(format!("the replicas' logs are in {}", self.root.display())))
    }

    async fn settled(&self) -> Option<GetStatusResponse> {
        let running = self
            .replicas
            .iter()
            .zip(&self.children)
            .filter(|(_, child)| child.is_some());
        let statuses = join_all(running.map(|(replica, _)| replica.status())).await;
        let statuses: Vec<_> = statuses.into_iter().collect::<Result<_, _>>().ok()?;
        if statuses
            .iter()
            .any(|it| it.wait.kind == WaitKind::Time.label())
        {
            accept_time(&self.replicas).await;
        }
        let primary = statuses
            .iter()
            .find(|status| status.role == Role::ROLE_PRIMARY)?;
        let whole = |status: &GetStatusResponse| {
            (status.replica == primary.replica || status.role == Role::ROLE_BACKUP)
                && (status.view, status.damaged_blocks, status.missing_blocks)
                    == (primary.view, 0, 0)
        };
        statuses.iter().all(whole).then(|| primary.clone())
    }

    /// The error with which a replica stopped, taken from the end of its log.
    fn exit_error(&self, replica: usize) -> Error {
        let log = fs::read_to_string(self.log(replica)).unwrap_or_default();
        let error = log
            .lines()
            .rev()
            .take(3)
            .find_map(|line| line.strip_prefix("error: "));
        let advice = log
            .lines()
            .rev()
            .map_while(|line| line.strip_prefix("help: "));
        let error = Error::new(format!(
            "replica {replica} stopped: {}",
            error.unwrap_or("it gave no reason")
        ));
        advice
            .fold(error, Error::help)
            .help(format!("its log is {}", self.log(replica).display()))
    }
}

/// The TLS settings of a client whose certificate is in the directory `certs`.
fn tls_of(certs: &Path, holder: &str) -> Result<Tls> {
    Ok(Tls::from_files(
        certs.join("ca.pem"),
        certs.join(format!("{holder}.pem")),
        certs.join(format!("{holder}.key")),
    )?)
}

/// Ends any wait for a leap of the clocks. Local replicas share the user's own clock, so there is
/// nobody better to ask.
pub async fn accept_time(replicas: &[Replica]) {
    let kind = WaitKind::Time.label();
    join_all(replicas.iter().map(|it| it.end_wait(kind, ""))).await;
}
