//! [`Replica`], a client for the calls that concern one particular replica: status, state hash,
//! scrub and ending a wait. No other replica can answer them, so there is no fail-over.

use std::sync::Arc;
use std::time::Duration;

use mendlog_api::{
    AllowFoundingRequest, ChangeMembersRequest, EndWaitRequest, GetStateHashResponse,
    GetStatusResponse, HandOverRequest, HandOverResponse, ScrubResponse,
};
use parking_lot::Mutex;
use tokio::time::timeout;

use crate::link::{Address, Failure, Services};
use crate::{Options, Result, Tls};

/// A client of one replica. It connects on first use, and again after a failure.
pub struct Replica {
    address: Address,
    tls: Option<Tls>,
    deadline: Duration,
    /// The connection of the last call, if that succeeded.
    kept: Mutex<Option<Arc<Services>>>,
}

impl Replica {
    /// A client of the replica whose client port is at `address`. It uses only `deadline` and `tls`
    /// from `options`.
    pub fn new(address: &str, options: &Options) -> Result<Self> {
        let tls = options.tls.clone();
        let deadline = options.deadline;
        Ok(Self {
            address: Address::parse(address)?,
            tls,
            deadline,
            kept: Mutex::new(None),
        })
    }

    /// The replica's address.
    pub fn address(&self) -> &str {
        self.address.as_str()
    }

    /// The replica's role, progress and health. It answers even without a quorum.
    pub async fn status(&self) -> Result<GetStatusResponse> {
        Ok(self.status_and_certificate().await?.0)
    }

    /// Like [`status`](Self::status). With TLS, it also returns the DER certificate of the replica
    /// that gave the status, against which its claims can be checked.
    pub async fn status_and_certificate(&self) -> Result<(GetStatusResponse, Option<Vec<u8>>)> {
        let status = self.call(|services| async move {
            let status = services.replica.get_status(Default::default()).await?;
            Ok((status.into_owned(), services.certificate.clone()))
        });
        let silent = || Failure::Silent(self.deadline).into_error(&self.address);
        timeout(self.deadline, status).await.map_err(|_| silent())?
    }

    /// The hash of the replica's ledger state. This has no deadline, and waits for as long as the
    /// replica answers pings.
    pub async fn state_hash(&self) -> Result<GetStateHashResponse> {
        self.call(|services| async move {
            Ok(services
                .replica
                .get_state_hash(Default::default())
                .await?
                .into_owned())
        })
        .await
    }

    /// Has the replica verify and repair everything that it stores. Like [`Self::state_hash`], this
    /// has no deadline.
    pub async fn scrub(&self) -> Result<ScrubResponse> {
        self.call(|services| async move {
            Ok(services
                .replica
                .scrub(Default::default())
                .await?
                .into_owned())
        })
        .await
    }

    /// Gives the replica the operator's decision on a wait, whose kind and subject are in its status.
    /// Returns false if the replica has no such wait.
    pub async fn end_wait(&self, kind: &str, subject: &str) -> Result<bool> {
        let ended = self.call(|services| async move {
            let request = EndWaitRequest {
                kind: kind.to_owned(),
                subject: subject.to_owned(),
                ..Default::default()
            };
            let response = services.replica.end_wait(request).await?;
            Ok(response.into_owned().accepted)
        });
        let silent = || Failure::Silent(self.deadline).into_error(&self.address);
        timeout(self.deadline, ended).await.map_err(|_| silent())?
    }

    /// Has this replica, if it is the primary, resign in favour of the backup `to`, or by default the
    /// best placed one.
    pub async fn hand_over(&self, to: Option<u8>) -> Result<HandOverResponse> {
        let handed = self.call(|services| async move {
            let request = HandOverRequest {
                replica: to.map(u32::from),
                ..Default::default()
            };
            Ok(services.replica.hand_over(request).await?.into_owned())
        });
        let silent = || Failure::Silent(self.deadline).into_error(&self.address);
        timeout(self.deadline, handed).await.map_err(|_| silent())?
    }

    /// Asks this replica, which must be the primary, to log a change of the cluster's members. Returns
    /// the `members_serial` that the status will have if the change commits.
    pub async fn change_members(&self, request: &ChangeMembersRequest) -> Result<u32> {
        let proposed = self.call(|services| async move {
            let response = services.replica.change_members(request.clone()).await?;
            Ok(response.into_owned().serial)
        });
        let silent = || Failure::Silent(self.deadline).into_error(&self.address);
        timeout(self.deadline, proposed)
            .await
            .map_err(|_| silent())?
    }

    /// Allows this replica's machine, whose ID is in its status, to format its disk for a new cluster.
    /// Returns what it is waiting for, or `None` once it has a disk.
    pub async fn allow_founding(&self, machine: &str) -> Result<Option<String>> {
        let allowed = self.call(|services| async move {
            let request = AllowFoundingRequest {
                machine: machine.to_owned(),
                ..Default::default()
            };
            let response = services.replica.allow_founding(request).await?;
            Ok(response.into_owned().waiting_for)
        });
        let silent = || Failure::Silent(self.deadline).into_error(&self.address);
        timeout(self.deadline, allowed)
            .await
            .map_err(|_| silent())?
    }

    async fn call<T, F>(&self, attempt: impl Fn(Arc<Services>) -> F) -> Result<T>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let keeping = async |services: Arc<Services>| {
            let answer = attempt(services.clone()).await?;
            *self.kept.lock() = Some(services);
            Ok::<_, Failure>(answer)
        };
        let kept = self.kept.lock().take();
        if let Some(services) = kept {
            match keeping(services).await {
                // The kept connection may be stale because the replica restarted, so dial again.
                Err(Failure::Unreachable(_)) => {}
                answer => return answer.map_err(|failure| failure.into_error(&self.address)),
            }
        }
        let redial = async {
            keeping(Services::dial(&self.address, self.tls.as_ref(), self.deadline).await?).await
        };
        redial
            .await
            .map_err(|failure| failure.into_error(&self.address))
    }
}
