//! Refuses a denial of certificates that would leave too few replicas connected to undo it.
//!
//! The replica that takes the call dials every voter, to see which certificate it presents now. The
//! request is then logged only if no other denial comes first, and is otherwise checked again.

use std::collections::BTreeSet;

use connectrpc::ConnectError;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use mendlog_base::MemberId;
use mendlog_ledger::{CertificateSerial, Denials, Request, Subject};
use mendlog_replica::{Call, Rejection, Reply};
use mendlog_state::Query;

use super::dispatch::Dispatcher;
use super::{CallerContext, Shared, first_answer};
use crate::config::PEER_TIMEOUT;

/// A denial after which no quorum is known to be left.
pub(super) struct NoQuorum {
    /// The voters that present one of the certificates, and that certificate.
    in_use: Vec<(MemberId, CertificateSerial)>,
    /// How many voters answered with a certificate that would still be good.
    left: usize,
    needed: usize,
}

impl NoQuorum {
    /// Whether other certificates than this one are known to have caused the refusal.
    pub fn spares(&self, serial: CertificateSerial) -> bool {
        !self.in_use.is_empty() && self.in_use.iter().all(|it| it.1 != serial)
    }
}

impl From<NoQuorum> for ConnectError {
    fn from(
        NoQuorum {
            in_use,
            left,
            needed,
        }: NoQuorum,
    ) -> Self {
        if in_use.is_empty() {
            return Self::unavailable(format!(
                "only {left} replicas showed their certificates, so the denial may leave no quorum; send the same request again"
            ));
        }
        let members = BTreeSet::from_iter(in_use.iter().map(|it| it.0.0));
        Self::failed_precondition(format!(
            "members {members:?} are using those certificates, so only {left} replicas would be known to serve, and undoing a denial \
             takes {needed}; nothing was denied; give those members new certificates first"
        ))
    }
}

/// Makes a write, unless it denies the certificates of too many voters.
pub(super) async fn write(
    shared: &Shared,
    dispatcher: &Dispatcher,
    caller_context: &CallerContext,
    request: Request,
) -> Result<Result<Reply, Rejection>, NoQuorum> {
    let serials = BTreeSet::from_iter(request.denied_certificates());
    if serials.is_empty() || shared.security.cert_stats().is_none() {
        return Ok(dispatcher.call(caller_context, Call::Write(request)).await);
    }
    loop {
        // After a linearizable read, this replica has every earlier denial and roster.
        let read = Call::Read(caller_context.caller, Query::Restores);
        if let Err(rejection) = dispatcher.call(caller_context, read).await {
            return Ok(Err(rejection));
        }
        let denials = shared.replica.denials().denials;
        if let Err(refusal) = check(shared, &denials, &serials).await {
            let answer = first_answer::look_up(dispatcher, caller_context, &request).await;
            return answer.ok_or(refusal);
        }
        let write = Call::WriteAtRevision(request.clone(), denials.revision());
        match dispatcher.call(caller_context, write).await {
            Ok(Reply::DenialsChanged) => {}
            reply => return Ok(reply),
        }
    }
}

/// Fails unless a quorum presents certificates that are neither in `denials` nor among `serials`.
async fn check(
    shared: &Shared,
    denials: &Denials,
    serials: &BTreeSet<CertificateSerial>,
) -> Result<(), NoQuorum> {
    let is_denied =
        |serial: &CertificateSerial| denials.subjects().contains(&Subject::Certificate(*serial));
    let roster = shared.replica.status().await.roster;
    if roster.seats() == 1 || serials.iter().all(is_denied) {
        return Ok(());
    }
    let voters = roster.members().filter(|&(place, _)| roster.is_seat(place));
    let ask = async |(_, member)| (member, present_serial(shared, member).await);
    let mut answers = FuturesUnordered::from_iter(voters.map(ask));
    let mut count = NoQuorum {
        in_use: Vec::new(),
        left: 0,
        needed: usize::from(roster.seats()) / 2 + 1,
    };
    while count.left < count.needed {
        match answers.next().await {
            None => return Err(count),
            Some((member, Some(serial))) if serials.contains(&serial) => {
                count.in_use.push((member, serial))
            }
            Some((_, Some(serial))) if !is_denied(&serial) => count.left += 1,
            Some(_) => {}
        }
    }
    Ok(())
}

async fn present_serial(shared: &Shared, member: MemberId) -> Option<CertificateSerial> {
    if member == shared.config.me {
        return shared.security.own_serial();
    }
    let address = shared.peers.get(member)?;
    let asked = shared.security.present_serial(&address, member);
    tokio::time::timeout(PEER_TIMEOUT, asked).await.ok()?
}
