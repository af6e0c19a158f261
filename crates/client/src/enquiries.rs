//! The [`Client`]'s reads of holds, of a bank's accounts, and of the log's position at a time.

use std::time::SystemTime;

use mendlog_api as api;
use serde::Serialize;
use uuid::Uuid;

use crate::entry::ANSWER_ATTACHMENTS;
use crate::link::Failure;
use crate::transfer::{id_from_wire, nanos_since_1970};
use crate::{AccountId, AccountState, Client, Entry, Result, Transfer, TransferKind};

/// The most items in a page of accounts or open holds, and the most holds in one look-up.
pub const MAX_LIST_ITEMS: u32 = 1000;

/// What has become of a hold.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum HoldState {
    /// The hold's amount is still reserved. A hold can stay open for a few seconds after its
    /// deadline.
    Open,
    /// A post has moved some or all of the hold's amount, and released the rest.
    Posted,
    /// A void has released the hold.
    Voided,
    /// The hold has expired, and the cluster has released it.
    Expired,
}

/// An accepted hold, and its state.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct Hold {
    /// The log position of the entry that placed the hold.
    pub position: u64,
    /// The hold's transfer ID, which is unique among its sender's IDs.
    pub id: Uuid,
    /// The bank that placed the hold. `None` for the operator.
    pub sender_bank: Option<u32>,
    /// The account on which the amount is reserved.
    pub debit: AccountId,
    /// The account that is credited if the hold is posted.
    pub credit: AccountId,
    /// The reserved amount, in the currency's minor units.
    pub amount: u64,
    /// The hold's reference, which its post or void is given too.
    #[serde(skip_serializing_if = "String::is_empty")]
    pub reference: String,
    /// Whether a list left `reference` empty because only the archive has it, and was out of reach.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub reference_unavailable: bool,
    /// When the hold times out, in nanoseconds since 1970.
    pub deadline: u64,
    /// Whether the hold is [firm](crate::Transfer::firm_hold).
    pub firm: bool,
    /// Whether the hold is open, and if not, how it was closed.
    pub state: HoldState,
    /// The post, void or expiry that closed the hold. `None` while it is open.
    pub closed_by: Option<Entry>,
}

impl Hold {
    /// The transfer that settles all of this hold.
    pub fn post(&self) -> Transfer {
        Transfer {
            kind: TransferKind::Post { hold_id: self.id },
            reference: self.reference.clone(),
            ..Transfer::new(self.debit, self.credit, self.amount)
        }
    }

    /// The transfer that releases this hold.
    pub fn void(&self) -> Transfer {
        Transfer {
            kind: TransferKind::Void { hold_id: self.id },
            ..self.post()
        }
    }

    fn from_wire(wire: &api::HoldView) -> Option<Self> {
        let state = match wire.state.as_known()? {
            api::HoldState::Unspecified => return None,
            api::HoldState::Open => HoldState::Open,
            api::HoldState::Posted => HoldState::Posted,
            api::HoldState::Voided => HoldState::Voided,
            api::HoldState::Expired => HoldState::Expired,
        };
        let closed_by = match state {
            HoldState::Open => None,
            _ => Some(Entry::from_wire(&wire.closed_by)?),
        };
        Some(Self {
            position: wire.position,
            id: id_from_wire(wire.id)?,
            sender_bank: Some(wire.sender_bank).filter(|&bank| bank != 0),
            debit: AccountId(wire.debit_account),
            credit: AccountId(wire.credit_account),
            amount: wire.amount,
            reference: wire.reference.unwrap_or_default().to_owned(),
            reference_unavailable: wire.reference_unavailable,
            deadline: wire.deadline,
            firm: wire.firm,
            state,
            closed_by,
        })
    }

    fn all_from_wire(wire: &[api::HoldView]) -> Result<Vec<Self>, Failure> {
        let holds: Option<_> = wire.iter().map(Self::from_wire).collect();
        holds.ok_or_else(Failure::bad_answer)
    }
}

impl Client {
    /// Returns the current state of the hold at a log position. [`pay`](Self::pay), a feed and
    /// [`transfer`](Self::transfer) all report a hold's position. Returns `None` unless the entry
    /// at `position` is an accepted hold that names one of the caller's accounts.
    pub async fn hold(&self, position: u64) -> Result<Option<Hold>> {
        Ok(self.holds(&[position]).await?.pop())
    }

    /// Like [`hold`](Self::hold), for from 1 to 1,000 positions. Returns the holds that it finds,
    /// in the order requested.
    pub async fn holds(&self, positions: &[u64]) -> Result<Vec<Hold>> {
        let mut holds = self.get_holds(positions).await?;
        let is_partial = |it: &Entry| it.omitted_attachment.is_some();
        let partial = holds
            .iter_mut()
            .filter(|it| it.closed_by.as_ref().is_some_and(is_partial));
        for holds in Vec::from_iter(partial).chunks_mut(ANSWER_ATTACHMENTS) {
            let positions = Vec::from_iter(holds.iter().map(|it| it.position));
            for (hold, whole) in holds.iter_mut().zip(self.get_holds(&positions).await?) {
                **hold = whole;
            }
        }
        Ok(holds)
    }

    /// Reads holds with one call to `GetHolds`, which may leave attachments out.
    async fn get_holds(&self, positions: &[u64]) -> Result<Vec<Hold>> {
        self.read(positions.len(), |services| async move {
            let request = api::GetHoldsRequest {
                positions: positions.to_vec(),
                ..Default::default()
            };
            let answer = services.ledger.get_holds(request).await?;
            Hold::all_from_wire(&answer.view().holds)
        })
        .await
    }

    /// Reads up to `limit` (at most 1,000) of the open holds that debit a bank's accounts, soonest
    /// deadline first. For the next page, pass this page's last hold as `after`. A page with fewer
    /// than `limit` holds is the last page.
    ///
    /// A bank may ask only about itself, by passing its own number or `None`. The operator must
    /// name a bank. While the archive is down, an old hold may [lack](Hold::reference_unavailable)
    /// its reference.
    pub async fn open_holds(
        &self,
        bank: Option<u32>,
        after: Option<&Hold>,
        limit: u32,
    ) -> Result<Vec<Hold>> {
        self.list_holds(false, true, bank, after, limit).await
    }

    /// Like [`open_holds`](Self::open_holds), for the holds in a bank's favour.
    pub async fn incoming_holds(
        &self,
        bank: Option<u32>,
        after: Option<&Hold>,
        limit: u32,
    ) -> Result<Vec<Hold>> {
        self.list_holds(true, true, bank, after, limit).await
    }

    /// Like [`open_holds`](Self::open_holds) or [`incoming_holds`](Self::incoming_holds), but leaves
    /// each reference empty, and so never needs the archive.
    pub async fn holds_without_references(
        &self,
        incoming: bool,
        bank: Option<u32>,
        after: Option<&Hold>,
        limit: u32,
    ) -> Result<Vec<Hold>> {
        self.list_holds(incoming, false, bank, after, limit).await
    }

    async fn list_holds(
        &self,
        incoming: bool,
        with_references: bool,
        bank: Option<u32>,
        after: Option<&Hold>,
        limit: u32,
    ) -> Result<Vec<Hold>> {
        self.read(limit as usize, |services| async move {
            services.check_understood(|| incoming)?;
            let request = api::ListOpenHoldsRequest {
                incoming,
                with_references,
                bank,
                after_deadline: after.map_or(0, |hold| hold.deadline),
                after_position: after.map_or(0, |hold| hold.position),
                limit,
                ..Default::default()
            };
            let answer = services.ledger.list_open_holds(request).await?;
            Hold::all_from_wire(&answer.view().holds)
        })
        .await
    }

    /// Reads up to `limit` (at most 1,000) of a bank's accounts, in the order of opening. For the
    /// next page, pass this page's last account as `after`. A page with fewer than `limit` accounts
    /// is the last page.
    ///
    /// A bank may ask only about itself, by passing its own number or `None`. For the operator,
    /// `None` lists every account.
    pub async fn list_accounts(
        &self,
        bank: Option<u32>,
        after: Option<AccountId>,
        limit: u32,
    ) -> Result<Vec<AccountState>> {
        Ok(self.list_accounts_at(bank, after, limit).await?.1)
    }

    /// Like [`list_accounts`](Self::list_accounts), but also returns the log position as of which the
    /// page was read.
    pub async fn list_accounts_at(
        &self,
        bank: Option<u32>,
        after: Option<AccountId>,
        limit: u32,
    ) -> Result<(u64, Vec<AccountState>)> {
        self.read(limit as usize, |services| async move {
            let request = api::ListAccountsRequest {
                bank,
                after_account: after.map_or(0, |id| id.0),
                limit,
                ..Default::default()
            };
            let answer = services.ledger.list_accounts(request).await?;
            let accounts = answer.view().accounts.iter();
            let accounts = accounts.map(AccountState::from_wire).collect();
            Ok((answer.view().position, accounts))
        })
        .await
    }

    /// Returns the position of the last entry that was logged at or before `time`, or 0 if there is
    /// none. It waits until no more can be logged with that time, and fails with [`Error::Invalid`](crate::Error::Invalid)
    /// if the time is more than a few seconds ahead of the ledger's clock.
    pub async fn position_at(&self, time: SystemTime) -> Result<u64> {
        let (position, end) = self.position_so_far(time).await?;
        if position < end {
            return Ok(position);
        }
        Err(crate::Error::Invalid(
            "that time has not come yet, or the replica runs 0.6.0 and cannot tell: nothing later has been logged, so entries can still get it".to_owned(),
        ))
    }

    /// The last position that has been logged at or before `time` so far, and the end of the log.
    pub(crate) async fn position_so_far(&self, time: SystemTime) -> Result<(u64, u64)> {
        self.read(1, |services| async move {
            let request = api::GetLogPositionRequest {
                time: nanos_since_1970(time),
                ..Default::default()
            };
            let answer = services.ledger.get_log_position(request).await?;
            Ok((answer.view().position_at_time, answer.view().position))
        })
        .await
    }
}
