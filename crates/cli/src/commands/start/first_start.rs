//! Lets a new machine format its own disk, once, so that one command serves for the first start and
//! for every later one. See `docs/design/start-up.md`.
//!
//! The machine first runs as an empty replica. Once [`mendlog found`](crate::commands::found) has left
//! its permission in the state directory, and the stores agree, the process starts again and formats.

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use mendlog_archive::{Bucket, NotEnrolled};
use mendlog_ledger::MAX_UNSETTLED_CYCLES;
use mendlog_replica::Config;
use mendlog_server::{Enrolment, Founder};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::task::spawn_blocking;

use crate::commands::format::FoundingFlags;
use crate::data::Member;
use crate::error::Result;
use crate::output::{flush_name, replace_file};
use crate::state_directory::StateDirectory;

/// The pause between attempts to enrol, while a store or another machine is awaited.
const RETRY_PERIOD: Duration = Duration::from_millis(250);

/// The flags with which `start` founds a cluster.
#[derive(clap::Args)]
#[command(next_help_heading = "Founding a cluster (these change no ledger that exists)")]
pub struct FirstStart {
    /// Found the ledger with this limit of unsettled cycles, as `mendlog limits set --default
    /// --unsettled-cycles` would set it. Above 0, a closed cycle counts against the caps until it is
    /// settled. `mendlog init` sets 30
    #[arg(
        long,
        value_name = "N",
        env = "MENDLOG_FIRST_UNSETTLED_CYCLES",
        default_value_t = 0
    )]
    #[arg(value_parser = clap::value_parser!(u8).range(..=MAX_UNSETTLED_CYCLES as i64))]
    pub first_unsettled_cycles: u8,
    #[command(flatten)]
    founding: FoundingFlags,
}

/// A machine's part in founding a cluster, while its replica runs.
pub struct Candidate {
    /// `None` if it will not format its disk in this process.
    applicant: Option<Applicant>,
    enrolment: Mutex<Enrolment>,
    allowed: Notify,
}

/// A machine that has never had a disk.
struct Applicant {
    founder: mendlog_archive::Founder,
    buckets: Vec<Arc<dyn Bucket>>,
    permit: PathBuf,
}

impl FirstStart {
    /// Formats the data directory if this is one of a new cluster's machines, and nothing is left to
    /// wait for. Otherwise the replica starts on the directory as it is.
    pub async fn format_if_due(
        &self,
        member: &Member,
        state: Option<&StateDirectory>,
        config: &Config,
    ) -> Result<Arc<Candidate>> {
        let refused = |why: &str| Ok(Candidate::settled(Enrolment::Refused(why.into())));
        let Some(state) = state.filter(|_| !config.archive.buckets.is_empty()) else {
            return refused("it lacks an archive or a founding file, so it needs `mendlog format`");
        };
        if config.expected_founding.is_some() {
            return refused("its founding file says that it has served a ledger");
        }
        if member.replica >= config.cluster.replicas {
            return refused("it is not a founding member");
        }
        // The founding file is written a moment after the first answer. This marker precedes it.
        let marker = state.member_file("formatted");
        let has_had_a_disk = marker.try_exists()?;
        let is_blank = match member.is_blank() {
            Ok(is_blank) => is_blank,
            // Opening the disk will report this, or wait until it passes.
            Err(error) => return refused(error.message()),
        };
        if is_blank {
            if has_had_a_disk {
                let why = format!("{} says that it has had one", marker.display());
                return Ok(Candidate::settled(refuse(why)));
            }
            let archive = &config.archive;
            let buckets = archive.buckets.iter().chain(&archive.anchor);
            let candidate = Candidate::waiting(Applicant {
                founder: mendlog_archive::Founder {
                    seat: member.id(),
                    seats: config.cluster.replicas,
                    machine: state.machine_id(),
                },
                buckets: buckets.cloned().collect(),
                permit: state.founding_permit(),
            });
            if !candidate.try_to_enrol().await {
                return Ok(candidate);
            }
            self.founding.format(member, &config.cluster)?;
            tracing::info!("formatted {} for a new cluster", member.data.display());
        }
        if !has_had_a_disk && state.founding_permit().try_exists()? {
            replace_file(&marker, "", 0o644)?;
        }
        Ok(Candidate::settled(Enrolment::Done))
    }
}

impl Candidate {
    fn settled(enrolment: Enrolment) -> Arc<Self> {
        Arc::new(Self {
            applicant: None,
            enrolment: Mutex::new(enrolment),
            allowed: Notify::new(),
        })
    }

    fn waiting(applicant: Applicant) -> Arc<Self> {
        Arc::new(Self {
            applicant: Some(applicant),
            enrolment: Mutex::new(Enrolment::Waiting("it is asking its stores".into())),
            allowed: Notify::new(),
        })
    }

    /// Completes once the machine may format its disk, which it can only do at a start.
    pub async fn enrolled(self: &Arc<Self>) {
        if !self.applicant.as_ref().is_some_and(Applicant::is_allowed) {
            self.allowed.notified().await;
        }
        while matches!(self.enrolment(), Enrolment::Waiting(_)) {
            tokio::time::sleep(RETRY_PERIOD).await;
            if self.try_to_enrol().await {
                return;
            }
        }
        std::future::pending().await
    }

    fn enrolment(&self) -> Enrolment {
        self.enrolment.lock().clone()
    }

    /// Returns whether the machine may format its disk now.
    async fn try_to_enrol(self: &Arc<Self>) -> bool {
        let candidate = self.clone();
        let attempt = spawn_blocking(move || candidate.applicant.as_ref()?.enrol());
        let obstacle = match attempt.await.ok().flatten() {
            None => return false,
            Some(Ok(())) => return true,
            Some(Err(obstacle)) => obstacle,
        };
        let waiting = Enrolment::Waiting(obstacle.to_string());
        if obstacle.is_final() {
            *self.enrolment.lock() = refuse(obstacle.to_string());
        } else if self.enrolment() != waiting {
            tracing::warn!("waiting to found the cluster: {obstacle}");
            *self.enrolment.lock() = waiting;
        }
        false
    }
}

impl Founder for Candidate {
    fn allow(&self, machine: &str) -> Enrolment {
        let Some(applicant) = &self.applicant else {
            return self.enrolment();
        };
        let own = applicant.founder.machine;
        if machine != own.to_string() {
            return Enrolment::Refused(format!("it is machine {own}, and not {machine}"));
        }
        if matches!(self.enrolment(), Enrolment::Waiting(_))
            && !applicant.is_allowed()
            && let Err(error) = replace_file(&applicant.permit, &applicant.stores(), 0o644)
        {
            return Enrolment::Refused(error.message().into());
        }
        self.allowed.notify_one();
        self.enrolment()
    }
}

impl Applicant {
    /// Claims the seat in the stores, if the operator has allowed that.
    fn enrol(&self) -> Option<Result<(), NotEnrolled>> {
        let buckets = Vec::from_iter(self.buckets.iter().map(|it| &**it));
        let enrolled = self.is_allowed().then(|| self.founder.enrol(&buckets))?;
        if enrolled.as_ref().is_err_and(NotEnrolled::is_final) {
            // Otherwise a later start would found a ledger, if these stores had been emptied.
            let removed =
                std::fs::remove_file(&self.permit).and_then(|()| flush_name(&self.permit));
            if let Err(error) = removed {
                tracing::warn!("cannot remove {}: {error}", self.permit.display());
            }
        }
        Some(enrolled)
    }

    /// Whether the operator has allowed a founding with these very stores. The permission that `init`
    /// gives a trial names none.
    fn is_allowed(&self) -> bool {
        mendlog_text::read(&self.permit).is_ok_and(|it| it.is_empty() || it == self.stores())
    }

    fn stores(&self) -> String {
        String::from_iter(self.buckets.iter().map(|it| format!("{}\n", it.name())))
    }
}

fn refuse(why: String) -> Enrolment {
    tracing::warn!(
        "this machine's disk is empty, and is not formatted, since {why}. It can only rebuild from its peers. \
         See \"If the cluster is not founded\" in docs/deploying.md"
    );
    Enrolment::Refused(why)
}
