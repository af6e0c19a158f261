//! Finds members among `--addresses`, and sees a change through whichever of them is the primary.

use std::fmt::Display;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_client::api::{ChangeMembersRequest, GetStatusResponse as Status, MemberStatus, Role};
use mendlog_client::{Client, Control, Error as ClientError, Options, Outcome, Replica};
use tokio::time::{Instant, sleep, timeout};

use crate::connect::Cluster;
use crate::error::{Error, Exit, Result};

/// How often a member is asked whether a step is complete.
const PERIOD: Duration = Duration::from_millis(25);

/// How long a change that the primary has accepted is awaited, before it is asked for again.
const COMMIT_WAIT: Duration = Duration::from_secs(1);

/// How long a refused replacement is tried again. The primary may not have noticed yet that a leaver
/// is down, or a standby may have lagged for a moment.
const REFUSAL_WAIT: Duration = Duration::from_secs(2);

/// A command's connections to the members.
pub struct Session {
    replicas: Vec<Replica>,
    options: Options,
}

impl Session {
    /// Fails unless some member answers.
    pub async fn open(cluster: &Cluster) -> Result<Self> {
        let replicas = cluster.replicas()?;
        let asked = replicas.iter().map(|it| Box::pin(it.status()));
        drop(futures::future::select_ok(asked).await?);
        Ok(Self {
            replicas,
            options: cluster.options()?,
        })
    }

    /// How long each step may take.
    pub fn patience(&self) -> Duration {
        self.options.deadline
    }

    /// The first member whose status passes `is_wanted` in time. A silent one delays no other.
    pub async fn first(
        &self,
        patience: Duration,
        is_wanted: impl Fn(&Status) -> bool,
    ) -> Option<(&Replica, Status)> {
        let watch = async |replica| loop {
            match Replica::status(replica).await {
                Ok(status) if is_wanted(&status) => return (replica, status),
                _ => sleep(PERIOD).await,
            }
        };
        let mut watches: FuturesUnordered<_> = self.replicas.iter().map(watch).collect();
        timeout(patience, watches.next()).await.ok()?
    }

    /// The primary and its status.
    pub async fn primary(&self) -> Result<(&Replica, Status)> {
        let found = self
            .first(self.patience(), |it| it.role == Role::Primary)
            .await;
        found.ok_or_else(|| unfinished("none of --addresses is the primary"))
    }

    /// Asks for a change until the primary's status shows it, and returns that status.
    pub async fn change(
        &self,
        request: &ChangeMembersRequest,
        is_done: impl Fn(&Status) -> bool,
    ) -> Result<Status> {
        let deadline = Instant::now() + self.patience();
        let mut refusal = None;
        let mut refused_since = None;
        loop {
            let (primary, status) = self.primary().await?;
            // A request is also refused if an earlier one has just taken effect.
            if is_done(&status) {
                return Ok(status);
            }
            match refusal.take() {
                Some(ClientError::Precondition(why)) => {
                    let since = refused_since.get_or_insert_with(Instant::now);
                    if request.replace.is_empty() || since.elapsed() >= REFUSAL_WAIT {
                        return Err(refused(why));
                    }
                }
                None | Some(ClientError::Unavailable(_)) if Instant::now() < deadline => {}
                None => return Err(unfinished("the change has not taken effect, but may yet")),
                Some(ClientError::Unavailable(why)) => return Err(unfinished(why)),
                Some(error) => return Err(error.into()),
            }
            let is_leaver = |member| request.replace.iter().any(|it| it.leaver == member);
            if is_leaver(status.member) {
                // The newest member is the least likely to be leaving next.
                let stayers = status
                    .members
                    .iter()
                    .filter(|it| is_serving(&status, it.member) && !is_leaver(it.member));
                let heir = stayers
                    .max_by_key(|it| it.member)
                    .map(|it| it.replica as u8);
                refusal = primary.hand_over(heir).await.err();
            } else {
                refusal = primary.change_members(request).await.err();
            }
            let has_news =
                |it: &Status| it.role == Role::Primary && (is_done(it) || it.view > status.view);
            self.first(
                if refusal.is_some() {
                    PERIOD
                } else {
                    COMMIT_WAIT
                },
                has_news,
            )
            .await;
        }
    }

    /// A client of every member.
    pub fn client(&self) -> Result<Client> {
        Ok(Client::new(
            self.replicas.iter().map(Replica::address),
            self.options.clone(),
        )?)
    }

    /// Logs a control, and returns its position.
    pub async fn control(&self, control: Control) -> Result<u64> {
        let doing = super::super::controls::describe(&control);
        let receipts = self.client()?.apply_controls(vec![control]).await?;
        let receipt = receipts.iter().next().expect("each control has a receipt");
        match receipt.outcome {
            Outcome::Accepted => Ok(receipt.position),
            outcome => Err(refused(format!("did not set {doing}: {outcome}"))),
        }
    }
}

/// What a status says about a member, if it is one.
pub fn find(status: &Status, member: u32) -> Option<&MemberStatus> {
    status.members.iter().find(|it| it.member == member)
}

/// Whether a status gives a member a seat.
pub fn is_seated(status: &Status, member: u32) -> bool {
    find(status, member).is_some_and(|it| it.replica < status.replicas)
}

/// Whether a status shows that a replacement is under way.
pub fn has_vacant_seat(status: &Status) -> bool {
    (0..status.replicas).any(|seat| status.members.iter().all(|it| it.replica != seat))
}

/// Whether a status shows a member to be in touch and caught up in a seat.
pub fn is_serving(status: &Status, member: u32) -> bool {
    find(status, member).is_some_and(|it| {
        it.replica < status.replicas
            && it.in_touch
            && matches!(role(status, it), Some(Role::Primary | Role::Backup))
    })
}

/// A member's role, according to a status.
pub fn role(status: &Status, member: &MemberStatus) -> Option<Role> {
    if member.member == status.member {
        return status.role.as_known();
    }
    status
        .peers
        .iter()
        .find(|it| it.replica == member.replica)?
        .role
        .as_known()
}

/// The error for a step that is not allowed, and has changed nothing.
pub fn refused(why: impl Display) -> Error {
    Error::new(why).exit(Exit::Refused)
}

/// The error for a step that has not ended in time.
pub fn unfinished(why: impl Display) -> Error {
    Error::new(why)
        .help("give --addresses every member, and see `mendlog member list`; it is safe to run this again")
        .exit(Exit::NoAnswer)
}
