//! The part of the script that uses what level 4 adds. It has two banks of its own, so that the other
//! accounts have the same balances at every level.

use std::time::Duration;

use mendlog_base::Position;
use mendlog_ledger::{
    AccountId, Annex, Author, BankId, CertificateSerial, Control, Holder, Name, Operation, Outcome,
    Reason, Reference, Request, Step, Subject, Transfer, TransferId, TransferKind,
};

use super::{Script, from_operator, request, transfer};

pub const PAYER: BankId = BankId(6);
pub const PAYEE: BankId = BankId(7);
/// The ID of a firm hold that the script leaves open. It has the first attachment in the log.
pub const OPEN_FIRM_HOLD: u128 = 20;
pub const LONG_REFERENCE: &str = "Überweisung für Möbel, März – Nr. 7";

/// An attachment that does not fit in one block.
pub fn attachment() -> Vec<u8> {
    (1..=u8::MAX).cycle().take(4096).collect()
}

/// A transfer of 10 from the payer's account to the payee's.
pub fn payment(id: u128, kind: TransferKind) -> Transfer {
    Transfer {
        debit: AccountId(6),
        credit: AccountId(7),
        reference: Reference::new("").unwrap(),
        ..transfer(id, kind)
    }
}

fn name(text: &str) -> Name {
    Name::new(text.as_bytes()).unwrap()
}

/// Those whom the script denies access.
pub fn denied() -> [Subject; 5] {
    [
        Subject::Bank(BankId(5)),
        Subject::Certificate(CertificateSerial([4; 20])),
        Subject::Holder(Holder::Auditor(Some(name("carol")))),
        Subject::Holder(Holder::Monitor(None)),
        Subject::Holder(Holder::BankReader(PAYER)),
    ]
}

/// The step that approves the proposal at this position.
pub fn approval(proposal: Position) -> Step {
    Step::Approves {
        proposal,
        proposer: name("alice"),
    }
}

/// A request that needs two operators.
pub fn raise_overdraft(number: u64, step: Step) -> Request {
    let control = Control::SetOverdraftLimit {
        account: AccountId(6),
        limit: 3000,
    };
    by_two(number, control, step)
}

/// One step of a control under the two-person rule. Alice proposes, and Bob takes any other step.
pub fn by_two(number: u64, control: Control, step: Step) -> Request {
    let (operator, serial) = match step {
        Step::Proposes => ("alice", 1),
        _ => ("bob", 2),
    };
    let author = Author {
        certificate: CertificateSerial([serial; 20]),
        name: Some(name(operator)),
        step,
    };
    let request = from_operator(number, &[Operation::Control(control)]);
    request.with_author(author).unwrap()
}

impl Script {
    /// Funds an account, and places four firm holds. They are left open, posted, rejected and left to expire.
    pub(super) fn hold_firmly(&mut self) {
        self.open_accounts([PAYER.0, PAYEE.0]);
        self.operate(&[Operation::Transfer(payment(19, TransferKind::Funding))]);
        self.control(&[Control::SetReceiving {
            bank: PAYEE,
            firm_only: Some(true),
            signed_off: None,
        }]);

        let now = self.host.now.wall;
        let firm = |id, timeout_seconds| Transfer {
            created_at: Some(now),
            ..payment(id, TransferKind::FirmHold { timeout_seconds })
        };
        let uuid_v7 = u128::from(now.0 / 1_000_000) << 80 | 7 << 76 | 2 << 62;
        let note = Transfer {
            amount: 0,
            ..payment(uuid_v7, TransferKind::Note)
        };
        assert!(note.id.date().is_some());
        let placed = [
            firm(OPEN_FIRM_HOLD, 86_400),
            firm(21, 60),
            firm(22, 60),
            firm(23, 1),
            note,
        ];
        let attachment = attachment();
        let mut annexes = [Annex::NONE; 5];
        annexes[0] = Annex::new(LONG_REFERENCE, &attachment);
        annexes[4] = Annex::new("", b"a note");
        let post = TransferKind::Post {
            hold: TransferId(21),
        };
        let void = TransferKind::Void {
            hold: TransferId(22),
            reason: Reason::new("AC04").unwrap(),
        };
        let closed = [payment(24, post), payment(25, void)];
        for request in [
            request(PAYER, 1, &placed, annexes),
            request(PAYEE, 1, &closed, []),
        ] {
            let accepted = vec![Outcome::Accepted; request.count()];
            assert_eq!(*self.host.write(request).outcomes, *accepted);
        }
        self.host.run_for(Duration::from_secs(3));
    }

    /// Denies a holder of each kind, and brings in the two-person rule. Of three proposals, one is then
    /// approved, one is withdrawn and one is left open.
    pub(super) fn use_roles(&mut self) {
        self.control(&denied().map(|subject| Control::SetAccess {
            subject,
            is_allowed: false,
        }));
        self.control(&[Control::RequireApproval { is_required: true }]);
        let [approved, withdrawn, _] =
            [(); 3].map(|()| self.take_step(Step::Proposes, Outcome::Proposed));
        self.take_step(approval(approved), Outcome::Accepted);
        self.control(&[Control::WithdrawProposal(withdrawn)]);
    }

    pub(super) fn take_step(&mut self, step: Step, expected: Outcome) -> Position {
        self.requests += 1;
        let receipt = self.host.write(raise_overdraft(self.requests, step));
        assert_eq!(*receipt.outcomes, [expected]);
        receipt.first
    }
}
