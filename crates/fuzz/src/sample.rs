//! Valid sample requests and queries, which the fuzz targets then corrupt or run.

use mendlog_base::{Hash, Position};
use mendlog_ledger::{
    AccountId, BankId, Caller, ClientId, Operation, Reason, Reference, Request, RequestId,
    Transfer, TransferId, TransferKind,
};
use mendlog_sim::{account, transfer};
use mendlog_state::Query;
use mendlog_store::{BLOCK_SIZE, LedgerId};

/// The ledger ID of the sample blocks.
pub const LEDGER: LedgerId = LedgerId(7);

/// Builds the `nth` sample request. The first opens accounts. Each later one makes a payment,
/// places holds, and tries to post one hold and void another from the previous request.
pub fn request(nth: u64) -> Request {
    let caller = if nth.is_multiple_of(2) {
        Caller::Operator
    } else {
        Caller::Bank(BankId(1))
    };
    let id = RequestId {
        caller,
        client: ClientId(u128::from(nth % 5 + 1)),
        number: nth + 1,
    };
    let hold = |item| transfer_id(nth.saturating_sub(1), item);
    let kinds = [
        TransferKind::Immediate,
        TransferKind::Hold {
            timeout_seconds: 60,
        },
        TransferKind::Hold {
            timeout_seconds: 60,
        },
        TransferKind::Hold { timeout_seconds: 1 },
        TransferKind::Post { hold: hold(1) },
        TransferKind::Void {
            hold: hold(2),
            reason: Reason::NONE,
        },
    ];
    let pay = |(kind, item)| {
        let id = transfer_id(nth, item);
        let reference = Reference::new("rent").expect("it is short");
        Operation::Transfer(Transfer {
            id,
            kind,
            linked: item == 0,
            reference,
            ..transfer(1, 2 + nth % 8 / 4, 10)
        })
    };
    let operations: Vec<Operation> = match nth {
        0 => (1..=4).map(account).map(Operation::Account).collect(),
        _ => kinds.into_iter().zip(0..).map(pay).collect(),
    };
    Request::new(id, &operations).expect("it is well-formed")
}

fn transfer_id(request: u64, item: u64) -> TransferId {
    TransferId(u128::from(request * 8 + item + 1))
}

/// Queries of several kinds about the accounts and transfers in the sample requests.
pub fn queries() -> [Query; 10] {
    [
        Query::Positions(None),
        Query::Cycle {
            number: Some(1),
            bank: None,
        },
        Query::Returnable(Position(5)),
        Query::Accounts((1..=5).map(AccountId).collect()),
        Query::Transfers(
            (0..20)
                .map(|request| transfer_id(request, request % 6))
                .collect(),
        ),
        Query::Statement {
            account: AccountId(1),
            before: None,
            limit: 100,
        },
        Query::Statement {
            account: AccountId(2),
            before: Some(Position(20)),
            limit: 100,
        },
        Query::Log {
            after: Position(0),
            limit: 1000,
        },
        Query::Log {
            after: Position(20),
            limit: 1000,
        },
        Query::Log {
            after: Position(50),
            limit: 1000,
        },
    ]
}

/// Recomputes an edited block's hash, so that it passes verification.
pub fn rehash(block: &mut [u8]) {
    if let Some(block) = block.get_mut(..BLOCK_SIZE) {
        block[..Hash::SIZE].fill(0);
        let hash = Hash::of(block);
        block[..Hash::SIZE].copy_from_slice(&hash.0);
    }
}
