//! Round trips of every combination of a snapshot's optional parts.

use mendlog_base::{Hash, ReplicaId, Roster};

use super::*;
use crate::accounts::Balances;
use crate::{
    Account, AccountId, CertificateSerial, CursorLimits, Limit, MemberAddress, Name, Restored,
    SetLimit, SnapshotLoader,
};

const BANK: BankId = BankId(1);
const POUNDS: Currency = Currency(*b"GBP");

/// Each function gives a ledger one optional part.
const PARTS: [fn(&mut Ledger); 16] = [
    |it| it.returns.key = Some(MacKey([7; 32])),
    |it| it.returns.closed_before = Timestamp(5),
    |it| it.window_shares.add(BANK, 0, 3),
    |it| {
        it.id_use.senders.get_or_default(2).undated = 4;
        it.id_use.senders.get_or_default(3).imported = 7;
        it.id_use.imported = 7;
        it.id_use.total = 11;
        it.id_use.marks = Some(Default::default());
        let hold = (crate::Caller::Bank(BANK), crate::TransferId(5));
        it.id_use.carried_holds.insert(hold, Position(2));
        it.id_use
            .debited_early
            .extend([77, 78].map(crate::AccountId));
        it.id_use.carried = Some(mendlog_base::Position(3)..=mendlog_base::Position(9));
    },
    |it| Arc::make_mut(&mut it.denials).set_access(Subject::Bank(BANK), false),
    |it| it.approvals.is_required = true,
    |it| {
        it.approvals.add(Proposal {
            position: Position(9),
            count: 1,
            time: Timestamp(8),
            proposer: Name::new(b"alice").unwrap(),
            certificate: CertificateSerial([1; 20]),
            contents: Hash([2; Hash::SIZE]),
        })
    },
    |it| {
        let roster = Roster::founders(6, 0).with_standby().unwrap();
        assert!(Arc::make_mut(&mut it.members).set_roster(roster));
    },
    |it| {
        let address = MemberAddress::new("standby:7500").unwrap();
        Arc::make_mut(&mut it.members).set_address(ReplicaId(6), address);
    },
    |it| it.set_bank_status(BANK, BankStatus::Suspended).unwrap(),
    |it| {
        let loading = Arc::make_mut(&mut it.loading);
        loading.phase = crate::LoadingPhase::Loading;
        loading.next = Some((crate::ClientId(4), 2));
        for position in [3, 4, 7] {
            loading.add(Position(position), Timestamp(position));
        }
    },
    |it| it.banks.position_mut(BANK, POUNDS).cap = Some(6),
    |it| {
        let mut amendment = it.accounts.amendment(0);
        amendment.overdraft_limit = 11;
        it.accounts.amend(0, amendment);
    },
    |it| {
        let returned = Returned {
            amount: 1,
            sender: Caller::Operator,
        };
        it.returns.insert((Timestamp(6), Position(3)), returned);
    },
    |it| {
        Arc::make_mut(&mut it.limits).set(SetLimit {
            bank: None,
            limit: Limit::OpenHolds,
            value: Some(5),
        })
    },
    |it| {
        let restored = Restored {
            incarnation: 3,
            parent: 0,
            parent_hash: Hash([4; Hash::SIZE]),
            cursors: CursorLimits::NONE,
        };
        Arc::make_mut(&mut it.restores).restore(Position(2), restored);
    },
];

fn ledger_with(parts: u32) -> Ledger {
    let mut ledger = Ledger::new(1);
    let account = Account {
        id: AccountId(1),
        bank: BANK,
        currency: POUNDS,
        overdraft_limit: 0,
    };
    assert!(ledger.add_account(account, Balances::default()));
    for (bit, add) in PARTS.iter().enumerate() {
        if parts & (1 << bit) != 0 {
            add(&mut ledger);
        }
    }
    ledger
}

fn snapshot(ledger: &mut Ledger) -> Vec<u8> {
    let scan = ledger.begin_scan(0);
    let mut bytes = Vec::new();
    assert!(ledger.scan(scan, &mut bytes, usize::MAX));
    ledger.end_scan(scan);
    bytes
}

#[test]
fn every_combination_of_a_snapshots_optional_parts_loads_unchanged() {
    let mut distinct = std::collections::BTreeSet::new();
    for parts in 0..1 << PARTS.len() {
        let written = snapshot(&mut ledger_with(parts));
        let mut loader = SnapshotLoader::new(2);
        let fed = written.chunks(1).try_for_each(|it| loader.feed(it));
        let loaded = fed.and_then(|()| loader.finish());
        let mut loaded = loaded.unwrap_or_else(|error| panic!("parts {parts:#b}: {error}"));
        assert_eq!(snapshot(&mut loaded), written, "parts {parts:#b}");
        let rest = loaded.rest().pieces().concat();
        assert_eq!(crate::parts::parse::rest(&rest, 1), Ok(()));
        assert!(crate::parts::parse::rest(&rest[..rest.len() - 1], 1).is_err());
        assert!(distinct.insert(written), "parts {parts:#b} add nothing");
    }
}
