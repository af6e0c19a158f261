//! The handlers of the API's `ReplicaService`: this replica's status, its state hash, and scrubbing
//! on demand.

#![allow(
    refining_impl_trait,
    reason = "naming the messages is clearer than the generated bounds"
)]

use std::cmp::Reverse;
use std::net::SocketAddr;
use std::sync::Arc;

use connectrpc::{ConnectError, RequestContext, Response, ServiceRequest, ServiceResult};
use mendlog_api as api;
use mendlog_ledger::Credentials;
use mendlog_ledger::{Loading, LoadingPhase};
use mendlog_replica::{
    ArchiveStatus, BucketHealth, BucketStatus, Call, Decision, PeerStatus, Rejection, Reply, Role,
    StateTransferProgress, Status, Unavailability, WaitKind, WireVersion,
};

use super::dispatch::Dispatcher;
use super::{CallerContext, Right, Shared, encode, members};
use crate::Enrolment;
use crate::status_cache::StatusCache;

/// One client thread's instance of `ReplicaService`.
pub struct Replica {
    /// The state that the client threads share, including the replica's configuration.
    pub shared: Arc<Shared>,
    /// The thread's channel to the driver.
    pub dispatcher: Arc<Dispatcher>,
    /// The thread's source of the replica's status.
    pub status: StatusCache,
}

impl Replica {
    /// Whether a caller must be shown no figures, since this replica cannot rule out that the log denies
    /// it. An operator is shown them even so, or nobody could bring a stopped cluster back.
    fn may_be_denied(&self, caller_context: &CallerContext, status: &Status) -> bool {
        let credentials = Credentials {
            holder: caller_context.holder,
            certificate: caller_context.certificate,
        };
        let logged = self.shared.replica.denials().denials;
        !Right::Operate.is_held_by(credentials.holder)
            && (!status.has_fresh_denials || logged.covers(credentials))
    }

    async fn call(&self, context: &RequestContext, call: Call) -> Result<Reply, ConnectError> {
        let caller_context = CallerContext::of(context)?;
        self.dispatcher
            .call(caller_context, call)
            .await
            .map_err(encode::refusal)
    }
}

impl api::ReplicaService for Replica {
    async fn get_status(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetStatusRequest>,
    ) -> ServiceResult<api::GetStatusResponse> {
        super::decode::check_known(request.view())?;
        let mut fresh = Arc::unwrap_or_clone(self.status.fresh().await);
        let mut denied = Vec::new();
        let caller_context = CallerContext::of(&context)?;
        let may_be_denied = self.may_be_denied(caller_context, &fresh);
        let may_watch = Right::Watch.is_held_by(caller_context.holder) && !may_be_denied;
        if !may_watch {
            redact(&mut fresh);
        } else {
            denied = self.shared.security.denied();
            // Keep the answer within the size that clients accept.
            denied.truncate(mendlog_ledger::MAX_ITEMS);
            let unusable = self.shared.security.problem();
            let unusable =
                unusable.map(|why| format!("{why}; what it could not read is not in force, so fix it now, and before this replica restarts"));
            fresh.warnings.extend(unusable);
            fresh.warnings.extend(self.shared.security.unfitness());
            if let Some(denial) = self.shared.security.own_denial() {
                fresh.trouble = format!("writes are refused: {denial}");
            }
            fresh.warnings.extend(self.shared.directory.warning());
            fresh.notices.extend(self.shared.directory.notice());
        }
        let mut response = status(&self.shared, fresh);
        if may_be_denied {
            return Response::ok(bare(response));
        }
        response.denied = denied;
        if let Some(address) = caller_context.accepted_at.filter(|_| may_watch) {
            response.accepted_at =
                SocketAddr::new(address.ip().to_canonical(), address.port()).to_string();
        }
        for member in response.members.iter_mut().filter(|_| !may_watch) {
            member.peer_address.clear();
        }
        Response::ok(response)
    }

    async fn get_state_hash(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::GetStateHashRequest>,
    ) -> ServiceResult<api::GetStateHashResponse> {
        super::decode::check_known(request.view())?;
        let status = self.status.fresh().await;
        if self.may_be_denied(CallerContext::of(&context)?, &status) {
            return Err(encode::refusal(Rejection::Unavailable(
                Unavailability::Reloading,
            )));
        }
        let Reply::StateHash(position, hash) = self.call(&context, Call::StateHash).await? else {
            return Err(encode::mismatch());
        };
        Response::ok(api::GetStateHashResponse {
            position: position.0,
            hash: hash.to_string(),
            ..Default::default()
        })
    }

    async fn end_wait(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::EndWaitRequest>,
    ) -> ServiceResult<api::EndWaitResponse> {
        super::decode::check_known(request.view())?;
        let Some(kind) = WaitKind::from_label(request.kind) else {
            return Response::ok(api::EndWaitResponse::default());
        };
        let subject = request.subject.to_owned();
        let call = Call::EndWait(Decision { kind, subject });
        let was_waiting = match self.call(&context, call).await? {
            Reply::WaitEnded { was_waiting } => was_waiting,
            Reply::NeedsSecondOperator => {
                let how = "two with named certificates must run this same command within an hour";
                return Err(super::approvals::needs_second_operator(how));
            }
            _ => return Err(encode::mismatch()),
        };
        Response::ok(api::EndWaitResponse {
            accepted: was_waiting,
            ..Default::default()
        })
    }

    async fn hand_over(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::HandOverRequest>,
    ) -> ServiceResult<api::HandOverResponse> {
        super::decode::check_known(request.view())?;
        let wanted = request
            .replica
            .map(|it| mendlog_base::ReplicaId(it.try_into().unwrap_or(u8::MAX)));
        let Reply::HandedOver(successor) = self.call(&context, Call::HandOver(wanted)).await?
        else {
            return Err(encode::mismatch());
        };
        Response::ok(api::HandOverResponse {
            successor: successor.map(|it| it.0.into()),
            ..Default::default()
        })
    }

    async fn change_members(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ChangeMembersRequest>,
    ) -> ServiceResult<api::ChangeMembersResponse> {
        super::decode::check_known(request.view())?;
        let call = Call::ChangeMembers(members::decode(&request)?);
        super::approvals::check_consent(CallerContext::of(&context)?, &self.dispatcher).await?;
        let Reply::MembersProposed(proposed) = self.call(&context, call).await? else {
            return Err(encode::mismatch());
        };
        Response::ok(api::ChangeMembersResponse {
            serial: proposed.map_err(members::refusal)?.serial,
            ..Default::default()
        })
    }

    async fn allow_founding(
        &self,
        _context: RequestContext,
        request: ServiceRequest<'_, api::AllowFoundingRequest>,
    ) -> ServiceResult<api::AllowFoundingResponse> {
        super::decode::check_known(request.view())?;
        if self.status.fresh().await.founding.is_some() {
            return Response::ok(api::AllowFoundingResponse::default());
        }
        let founder = self.shared.founder.clone();
        let machine = request.machine.to_owned();
        let allowed = tokio::task::spawn_blocking(move || founder.allow(&machine)).await;
        let waiting_for = match allowed.map_err(|it| ConnectError::internal(it.to_string()))? {
            Enrolment::Done => None,
            Enrolment::Waiting(why) => Some(why),
            Enrolment::Refused(why) => {
                let message = format!("this machine will not format a disk, since {why}");
                return Err(ConnectError::failed_precondition(message));
            }
        };
        Response::ok(api::AllowFoundingResponse {
            waiting_for,
            ..Default::default()
        })
    }

    async fn scrub(
        &self,
        context: RequestContext,
        request: ServiceRequest<'_, api::ScrubRequest>,
    ) -> ServiceResult<api::ScrubResponse> {
        super::decode::check_known(request.view())?;
        let Reply::Scrubbed(report) = self.call(&context, Call::Scrub).await? else {
            return Err(encode::mismatch());
        };
        Response::ok(api::ScrubResponse {
            checked_blocks: report.checked,
            damaged_blocks: report.damaged,
            repaired_blocks: report.repaired,
            ..Default::default()
        })
    }
}

/// Removes what a bank may not see: the addresses of the archive's stores, and errors that may
/// quote an address or a path.
fn redact(status: &mut Status) {
    status.warnings.clear();
    status.notices.clear();
    if status.wait.take().is_some() && status.blocked.is_some() {
        status.trouble = format!("writes are refused: {}", Unavailability::Waiting);
    }
    // One address may begin with another, so the longest must go first.
    let buckets = status.archive.iter().flat_map(|it| &it.buckets);
    let mut names: Vec<&str> = buckets.map(|bucket| bucket.name.as_str()).collect();
    names.sort_by_key(|name| Reverse(name.len()));
    for name in names {
        status.trouble = status.trouble.replace(name, "a store of the archive");
    }
    if let Some(archive) = &mut status.archive {
        archive.recorded.clear();
        archive.warning = None;
    }
    for bucket in status.archive.iter_mut().flat_map(|it| &mut it.buckets) {
        bucket.name.clear();
        if let BucketHealth::Failing(outage) = &mut bucket.health {
            outage.detail.clear();
        }
    }
    if let Some(error) = &mut status.receipts.key_error {
        *error = "the key cannot be used; the operator's status says why".to_owned();
    }
}

fn loading(loading: &Loading) -> Option<api::LoadingStatus> {
    loading.is_closed().then(|| api::LoadingStatus {
        transfers: loading.count(),
        latest_time: loading.latest().0,
        interrupted: loading.phase() == LoadingPhase::Interrupted,
        unfinished: !loading.is_finished(),
        ..Default::default()
    })
}

/// Only what a client needs to choose a replica and to say why it waits, for a caller that may be denied.
fn bare(full: api::GetStatusResponse) -> api::GetStatusResponse {
    api::GetStatusResponse {
        cluster: full.cluster,
        replica: full.replica,
        member: full.member,
        replicas: full.replicas,
        founding: full.founding,
        incarnation: full.incarnation,
        restored_position: full.restored_position,
        closed: full.closed,
        receipt_key: full.receipt_key,
        role: role(Role::Recovering).into(),
        trouble: full.trouble,
        oldest_wire_version: full.oldest_wire_version,
        newest_wire_version: full.newest_wire_version,
        offered_level: full.offered_level,
        level: full.level,
        ..Default::default()
    }
}

fn status(shared: &Shared, status: Status) -> api::GetStatusResponse {
    let config = &shared.config;
    let disk_seconds_left = shared
        .metrics
        .disk_seconds_left(&status, config)
        .map(|left| left as u64);
    api::GetStatusResponse {
        cluster: config.cluster.name.clone(),
        replica: status.place.0.into(),
        member: config.me.0.into(),
        members: members::statuses(shared, &status),
        members_serial: status.roster.serial,
        next_member: status.roster.next_member().0.into(),
        machine: members::encode_machine(status.machine),
        replicas: config.cluster.replicas.into(),
        view: status.view.0,
        role: role(status.role).into(),
        durable_position: status.durable.0,
        commit_position: status.commit.0,
        applied_position: status.applied.0,
        checkpoint_position: status.checkpoint.0,
        damaged_blocks: status.damaged_blocks,
        missing_blocks: status.missing_blocks,
        found_damaged_blocks: status.counters.found_damaged_blocks,
        repaired_blocks: status.counters.repaired_blocks,
        repair_bytes: status.counters.repair_bytes,
        catch_up_bytes: status.counters.catch_up_bytes,
        trouble: status.trouble,
        wait: status.wait.map(wait).into(),
        warnings: status.warnings,
        notices: status.notices,
        incarnation: status.incarnation,
        restored_position: status.restored_at.unwrap_or_default().0,
        closed: status.closed,
        loading: loading(&status.loading).into(),
        archive: status.archive.map(archive).into(),
        disk_seconds_left,
        version: shared.version.to_owned(),
        receipt_key: status
            .receipts
            .key
            .map(|key| key.to_string())
            .unwrap_or_default(),
        receipt_key_error: status.receipts.key_error.unwrap_or_default(),
        first_receipt_position: status.receipts.first.unwrap_or_default().0,
        signed_position: status.receipts.signed.0,
        oldest_wire_version: WireVersion::OLDEST.0.into(),
        newest_wire_version: WireVersion::NEWEST.0.into(),
        offered_level: config.offered.0.into(),
        level: status.level.0.into(),
        required_level: status.required_level.0.into(),
        catch_up: status.catch_up.map(catch_up).into(),
        scrub_progress: status.scrub_progress,
        stored_bytes: status.stored_bytes,
        free_bytes: status.free_bytes,
        peers: status.peers.into_iter().map(peer).collect(),
        founding: status
            .founding
            .map(|founding| founding.to_string())
            .unwrap_or_default(),
        diverged_replicas: status
            .diverged_peers
            .iter()
            .map(|peer| peer.0.into())
            .collect(),
        foreign_replicas: status
            .foreign_peers
            .iter()
            .map(|peer| peer.0.into())
            .collect(),
        ..Default::default()
    }
}

fn archive(archive: ArchiveStatus) -> api::ArchiveStatus {
    let store = |bucket: BucketStatus| api::StoreStatus {
        url: bucket.name,
        health: bucket.health.label().to_owned(),
        detail: match bucket.health {
            BucketHealth::Failing(outage) => outage.detail,
            _ => String::new(),
        },
        lag_milliseconds: bucket.lag.as_millis() as u64,
        uploaded_position: bucket.uploaded.0,
        ..Default::default()
    };
    api::ArchiveStatus {
        lag_milliseconds: archive.lag.as_millis() as u64,
        uploaded_position: archive.uploaded.0,
        archived_epochs: archive.archived_epochs,
        recorded_stores: archive
            .recorded
            .iter()
            .map(super::controls::encode_store)
            .collect(),
        warning: archive.warning.unwrap_or_default(),
        stores: archive.buckets.into_iter().map(store).collect(),
        ..Default::default()
    }
}

fn wait(wait: mendlog_replica::Wait) -> api::Wait {
    api::Wait {
        kind: wait.decision.kind.label().to_owned(),
        command: wait.decision.command(),
        subject: wait.decision.subject,
        doubt: wait.doubt,
        ..Default::default()
    }
}

fn catch_up(catch_up: StateTransferProgress) -> api::CatchUp {
    let seconds_left = catch_up.time_left.map(|left| left.as_secs());
    api::CatchUp {
        progress: catch_up.progress,
        seconds_left,
        ..Default::default()
    }
}

fn peer(peer: PeerStatus) -> api::PeerStatus {
    api::PeerStatus {
        replica: peer.replica.0.into(),
        silent_milliseconds: peer.silent_for.as_millis() as u64,
        view: peer.view.0,
        role: role(peer.role).into(),
        applied_position: peer.applied.0,
        damaged_blocks: peer.damaged_blocks,
        missing_blocks: peer.missing_blocks,
        disk_full: peer.full,
        ..Default::default()
    }
}

fn role(role: Role) -> api::Role {
    match role {
        Role::Primary => api::Role::ROLE_PRIMARY,
        Role::Backup => api::Role::ROLE_BACKUP,
        Role::ChangingView => api::Role::ROLE_CHANGING_VIEW,
        Role::Recovering => api::Role::ROLE_RECOVERING,
    }
}
