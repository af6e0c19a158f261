//! The calls by which one operator proposes a change and another approves it.

use connectrpc::ErrorCode;
use mendlog_api as api;

use crate::request::{Items, Request};
use crate::transfer::id_to_wire;
use crate::validation::{check_all, check_transfers};
use crate::{Account, Change, Client, Control, Proposal, Proposals, Receipts, Result, Transfer};

impl Client {
    /// Logs a change, which does not run until an operator with another name [approves](Self::approve)
    /// it. Each item's outcome is [`Proposed`](crate::Outcome::Proposed), and the first one's position
    /// names the proposal. The certificate must have a name, as `operator-alice` does.
    pub async fn propose(&self, change: Change) -> Result<Receipts> {
        match &change {
            Change::Accounts(accounts) => check_all(accounts, Account::check)?,
            Change::Transfers(transfers) => check_transfers(transfers)?,
            Change::Controls(controls) => check_all(controls, Control::check)?,
        }
        self.write(Items::Proposal(change)).await
    }

    /// Runs another operator's proposal, and returns its items' receipts. As with
    /// [`submit`](Self::submit), a transfer that has run before gets its first receipt. If the proposal has
    /// already been approved, other items get `ProposalNotOpen`.
    pub async fn approve(&self, proposal: &Proposal) -> Result<Receipts> {
        self.write(Items::Approval(Box::new(proposal.clone())))
            .await
    }

    /// Reads the open proposals. Only operators and auditors may.
    pub async fn proposals(&self) -> Result<Proposals> {
        self.read(1, |services| async move {
            let answer = match services
                .ledger
                .list_proposals(api::ListProposalsRequest::default())
                .await
            {
                // The replica is of a release from before level 4, so the ledger is below that level.
                Err(error) if error.code == ErrorCode::Unimplemented => {
                    return Ok(Proposals::default());
                }
                answer => answer?,
            };
            let proposals = answer.view().proposals.iter().map(|it| Proposal {
                position: it.position,
                incarnation: it.incarnation,
                count: it.count,
                proposed_by: it.proposed_by.to_owned(),
                time: it.time,
                lapses_at: it.lapses_at,
            });
            Ok(Proposals {
                approval_required: answer.view().approval_required,
                proposals: proposals.collect(),
            })
        })
        .await
    }
}

impl Request {
    pub fn proposal_to_wire(&self, change: &Change) -> api::ProposeRequest {
        let mut wire = api::ProposeRequest {
            client_id: id_to_wire(self.client_id),
            request_number: self.number,
            ..Default::default()
        };
        match change {
            Change::Accounts(all) => wire.accounts.extend(all.iter().map(Account::to_wire)),
            Change::Transfers(all) => wire.transfers.extend(all.iter().map(Transfer::to_wire)),
            Change::Controls(all) => wire.controls.extend(all.iter().map(Control::to_wire)),
        }
        wire
    }

    pub fn approval_to_wire(&self, proposal: &Proposal) -> api::ApproveRequest {
        api::ApproveRequest {
            client_id: id_to_wire(self.client_id),
            request_number: self.number,
            position: proposal.position,
            time: proposal.time,
            ..Default::default()
        }
    }
}
