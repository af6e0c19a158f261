//! A whole cluster on this machine, as child processes, for `dev` and `demo`.

use std::fs::{self, File};
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::{Duration, Instant};

use futures::future::{join_all, select_all};
use mendlog_client::api::{GetStatusResponse, Role};
use mendlog_client::{Client, Options, Replica};
use mendlog_server::ArchiveUrl;
use rustix::process::{Pid, Signal, kill_process, set_parent_process_death_signal};
use tokio::process::{Child, Command};

use crate::data::{GeometryName, Member};
use crate::error::{Context, Error, Result};

const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_EVERY: Duration = Duration::from_millis(20);

/// Where one replica listens.
#[derive(Clone, Copy)]
pub struct Ports {
    pub clients: SocketAddr,
    pub peers: SocketAddr,
    pub http: SocketAddr,
}

pub struct LocalCluster {
    name: &'static str,
    root: PathBuf,
    ports: Vec<Ports>,
    replicas: Vec<Replica>,
    children: Vec<Option<Child>>,
    /// The URLs that the replicas are given with `--archive`.
    pub archive: Vec<String>,
}

impl LocalCluster {
    pub fn new(name: &'static str, root: PathBuf, ports: Vec<Ports>) -> Result<Self> {
        let replica = |ports: &Ports| Replica::new(&ports.clients.to_string(), &Options::default());
        let replicas = ports.iter().map(replica).collect::<Result<_, _>>()?;
        Ok(Self {
            archive: Vec::new(),
            name,
            root,
            children: ports.iter().map(|_| None).collect(),
            ports,
            replicas,
        })
    }

    pub fn replicas(&self) -> &[Replica] {
        &self.replicas
    }

    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(
            self.replicas.iter().map(Replica::address),
            Options::default(),
        )?)
    }

    pub fn console(&self, replica: usize) -> String {
        format!("http://{}/", self.ports[replica].http)
    }

    pub fn data(&self, replica: usize) -> PathBuf {
        self.root.join(format!("replica-{replica}"))
    }

    /// Has the replicas archive to a directory beside their own.
    pub fn archive_locally(&mut self) -> Result {
        let directory = std::path::absolute(self.root.join("archive"))?;
        self.archive = vec![ArchiveUrl::spell_directory(&directory)];
        Ok(())
    }

    pub fn log(&self, replica: usize) -> PathBuf {
        self.data(replica).with_extension("log")
    }

    pub fn process(&self, replica: usize) -> Option<u32> {
        self.children[replica].as_ref()?.id()
    }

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

    pub async fn start_all(&mut self) -> Result {
        (0..self.ports.len()).try_for_each(|replica| self.start(replica))?;
        self.settle().await.map(drop)
    }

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
        command.args([
            "--cluster",
            self.name,
            "--replica",
            &replica.to_string(),
            "--insecure",
        ]);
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
        // These may be set for some real cluster.
        for name in [
            "CONFIG",
            "ARCHIVE",
            "TLS_CA",
            "TLS_CERT",
            "TLS_KEY",
            "DENY_LIST",
        ] {
            command.env_remove(format!("MENDLOG_{name}"));
        }
        // In a group of its own, it does not hear the Ctrl-C that is meant for us.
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

    /// Waits until the archive has all that is committed now, and gives the position that it has.
    pub async fn until_archived(&mut self) -> Result<u64> {
        let committed = self.settle().await?.commit_position;
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let uploaded = self.settle().await?.archive.uploaded_position;
            if uploaded >= committed {
                return Ok(uploaded);
            }
        }
        Err(Error::new(format!(
            "the archive did not catch up within {PATIENCE:?}"
        )))
    }

    /// Runs `mendlog restore`, to make every replica's directory anew.
    pub async fn restore(&self) -> Result {
        let mut command = Command::new(std::env::current_exe()?);
        // These may be set for some real cluster.
        for (name, _) in
            std::env::vars_os().filter(|it| it.0.to_string_lossy().starts_with("MENDLOG_"))
        {
            command.env_remove(name);
        }
        command.args([
            "restore",
            "--yes",
            "--archive",
            &self.archive.join(","),
            "--data",
        ]);
        command.args((0..self.ports.len()).map(|replica| self.data(replica)));
        let output = command
            .stdin(Stdio::null())
            .kill_on_drop(true)
            .output()
            .await?;
        if output.status.success() {
            return Ok(());
        }
        Err(Error::new(format!(
            "the restore failed:\n{}",
            String::from_utf8_lossy(&output.stderr).trim_end()
        )))
    }

    /// SIGKILL.
    pub async fn kill(&mut self, replica: usize) -> Result {
        if let Some(mut child) = self.children[replica].take() {
            child.kill().await?;
        }
        Ok(())
    }

    pub async fn stop_all(&mut self) {
        let stop = async |mut child: Child| {
            if let Some(process) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
                kill_process(process, Signal::TERM).ok();
            }
            // One that somebody has frozen is killed as it is dropped.
            tokio::time::timeout(Duration::from_secs(5), child.wait())
                .await
                .ok();
        };
        join_all(self.children.iter_mut().filter_map(Option::take).map(stop)).await;
    }

    /// Waits for a replica to end by no doing of ours, and says which.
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

    /// Waits until all that are running are whole and follow one primary, and gives that one's
    /// status.
    pub async fn settle(&mut self) -> Result<GetStatusResponse> {
        let began = Instant::now();
        while began.elapsed() < PATIENCE {
            let primary = self.settled().await;
            // Even if it is, the answers may have come from whoever has taken our ports.
            if let Ok(replica) = tokio::time::timeout(LOOK_EVERY, self.next_exit()).await {
                return Err(self.last_words(replica));
            }
            if let Some(primary) = primary.filter(|_| began.elapsed() > 5 * LOOK_EVERY) {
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
            "the cluster did not settle within {PATIENCE:?}{why}"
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

    /// Why a replica has stopped, from the end of its log.
    fn last_words(&self, replica: usize) -> Error {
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
