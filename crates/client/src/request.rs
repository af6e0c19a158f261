//! A write request with its client ID and number. A request is immutable, which makes resending it
//! safe: the cluster runs each one at most once.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use mendlog_api as api;

use uuid::Uuid;

use crate::transfer::{IdForm, id_from_either, id_to_wire};
use crate::{Account, Change, Control, Proposal, Receipts, Transfer};

/// Assigns a client's request numbers. The client ID is random, so an ID and number are never
/// reused, even after a crash.
pub(crate) struct Numbering {
    pub client_id: Uuid,
    next: AtomicU64,
    /// The incarnation that requests of transfers name.
    pub incarnation: Option<u64>,
}

impl Numbering {
    /// A new client ID, with numbers starting at 1.
    pub fn new(incarnation: Option<u64>) -> Self {
        Self {
            incarnation,
            client_id: Uuid::new_v4(),
            next: AtomicU64::new(1),
        }
    }

    /// Numbers from 1, for a client ID that the caller has chosen.
    pub fn of(client_id: Uuid) -> Self {
        Self {
            client_id,
            ..Self::new(None)
        }
    }

    /// Makes the next request from `items`.
    pub fn request(&self, items: Items) -> Arc<Request> {
        Arc::new(Request {
            client_id: self.client_id,
            number: self.next.fetch_add(1, Relaxed),
            incarnation: self.incarnation,
            items,
        })
    }

    /// Whether `request` can be sent on this client's stream. It must contain transfers, and have
    /// this client's ID.
    pub fn streams(&self, request: &Request) -> bool {
        request.client_id == self.client_id && matches!(request.items, Items::Transfers(_))
    }
}

/// One caller's items within a request, and the ledger's answer to them.
pub(crate) struct Answered {
    pub request: Arc<Request>,
    pub items: Range<usize>,
    pub receipts: Receipts,
}

/// What a request writes.
pub(crate) enum Items {
    Accounts(Vec<Account>),
    Transfers(Vec<Transfer>),
    Controls(Vec<Control>),
    Proposal(Change),
    Approval(Box<Proposal>),
}

/// A numbered write request.
pub(crate) struct Request {
    pub client_id: Uuid,
    pub number: u64,
    pub incarnation: Option<u64>,
    pub items: Items,
}

impl Request {
    /// The number of items.
    pub fn len(&self) -> usize {
        match &self.items {
            Items::Accounts(accounts) | Items::Proposal(Change::Accounts(accounts)) => {
                accounts.len()
            }
            Items::Transfers(transfers) | Items::Proposal(Change::Transfers(transfers)) => {
                transfers.len()
            }
            Items::Controls(controls) | Items::Proposal(Change::Controls(controls)) => {
                controls.len()
            }
            Items::Approval(proposal) => proposal.count as usize,
        }
    }

    /// The request's transfers. `None` if it holds accounts or controls.
    pub fn transfers(&self) -> Option<&[Transfer]> {
        match &self.items {
            Items::Transfers(transfers) => Some(transfers),
            _ => None,
        }
    }

    /// Whether a transfer has a field that was added after level 3.
    pub fn has_newer_field(&self) -> bool {
        let (Items::Transfers(transfers) | Items::Proposal(Change::Transfers(transfers))) =
            &self.items
        else {
            return false;
        };
        transfers.iter().any(|it| {
            let flags = [
                it.named_by_date,
                it.firm,
                it.id_checked,
                it.funding,
                it.despite_freeze,
                it.loaded,
            ];
            flags.contains(&true) || it.up_to.is_some() || !it.attachment.is_empty()
        })
    }

    /// Decodes the answer to this request. `None` if it makes no sense, or is another request's.
    pub fn receipts(&self, wire: &api::WriteResponseView) -> Option<Receipts> {
        let client_id = id_from_either(wire.client_id, wire.binary_client_id)?;
        if (client_id, wire.request_number) != (self.client_id, self.number) {
            return None;
        }
        Receipts::from_wire(wire, self.len(), self.transfers().is_some())
    }

    /// Encodes a request of transfers. Panics for any other kind.
    pub fn transfers_to_wire(&self, form: IdForm) -> api::CreateTransfersRequest {
        let Items::Transfers(transfers) = &self.items else {
            unreachable!("only transfers are streamed");
        };
        let (client_id, binary_client_id) = form.encode(self.client_id);
        api::CreateTransfersRequest {
            client_id,
            binary_client_id,
            request_number: self.number,
            transfers: transfers.iter().map(|it| it.to_wire_as(form)).collect(),
            long_references: true,
            incarnation: self.incarnation,
            ..Default::default()
        }
    }

    pub fn controls_to_wire(&self, controls: &[Control]) -> api::ApplyControlsRequest {
        api::ApplyControlsRequest {
            client_id: id_to_wire(self.client_id),
            request_number: self.number,
            controls: controls.iter().map(Control::to_wire).collect(),
            ..Default::default()
        }
    }

    pub fn accounts_to_wire(&self, accounts: &[Account]) -> api::CreateAccountsRequest {
        api::CreateAccountsRequest {
            client_id: id_to_wire(self.client_id),
            request_number: self.number,
            accounts: accounts.iter().map(Account::to_wire).collect(),
            ..Default::default()
        }
    }
}
