//! Tests of the encoding and validation of operations and requests.

use mendlog_ledger::*;

use crate::world::*;

const ID: RequestId = RequestId {
    caller: Caller::Bank(BankId(7)),
    client: ClientId(1),
    number: 1,
};

fn encode(operation: Operation) -> Vec<u8> {
    let mut bytes = Vec::new();
    operation.encode(&mut bytes);
    bytes
}

fn transfers(transfers: &[Transfer]) -> Vec<Operation> {
    transfers.iter().copied().map(Operation::Transfer).collect()
}

fn one_of_each() -> Vec<Operation> {
    let held = hold(1, u64::MAX, 300, 2_592_000);
    let reference = Reference::new(&("é".repeat(17) + "!")).unwrap();
    let original = Original {
        id: held.id,
        position: mendlog_base::Position(7),
        time: mendlog_base::Timestamp(8),
        amount: MAX_AMOUNT,
        mac: 9,
    };
    let longest = Transfer {
        reference,
        created_at: Some(mendlog_base::Timestamp(u64::MAX)),
        id_checked: true,
        ..return_of(held, original, MAX_AMOUNT)
    };
    let mut all = transfers(&[
        pay(1, 2, 1),
        linked(held),
        longest,
        Transfer {
            amount: 0,
            terms: Terms {
                up_to: MAX_AMOUNT.try_into().ok(),
                despite_freeze: true,
            },
            ..longest
        },
        Transfer {
            named_by_date: true,
            id_checked: false,
            loaded: false,
            created_at: Some(mendlog_base::Timestamp(1_000_000_000)),
            ..longest
        },
        void(held),
        expire(held),
        post(held, MAX_AMOUNT),
        Transfer {
            kind: TransferKind::Void {
                hold: held.id,
                reason: Reason::new("X1").unwrap(),
            },
            ..void(held)
        },
    ]);
    all.push(Operation::Account(account(1, MAX_AMOUNT)));
    let account = AccountId(1);
    let bank = BankId(900);
    let controls = [
        Control::FreezeAccount {
            account,
            debits: true,
            credits: false,
        },
        Control::CloseAccount(account),
        Control::SetOverdraftLimit {
            account,
            limit: 300,
        },
        Control::SetBankStatus {
            bank,
            status: BankStatus::Releasing,
        },
        Control::SetNetDebitCap {
            bank,
            currency: Currency(*b"GBP"),
            cap: Some(300),
        },
        Control::CloseCycle { cycle: 300 },
        Control::SettleCycle(Settlement {
            cycle: 300,
            bank: Some(BankId(7)),
            currency: Some(Currency(*b"GBP")),
        }),
        Control::SettleCycle(Settlement {
            cycle: 1,
            bank: None,
            currency: None,
        }),
        Control::SetAccountRange {
            bank: BankId(7),
            range: AccountRange::from_ends(300, u64::MAX),
        },
        Control::SetAccountRange {
            bank: BankId(7),
            range: None,
        },
    ];
    all.extend(controls.map(Operation::Control));
    all
}

#[test]
fn the_bytes_are_as_documented() {
    let id = TransferId(0xab);
    let reference = Reference::new("rent").unwrap();
    let held = Transfer {
        id,
        reference,
        ..linked(hold(1, 2, 300, 60))
    };
    let id = &id.0.to_be_bytes()[..];
    let attributes = &b"\x01\0\0\0\0\0\0\0\x02\0\0\0\0\0\0\0\xac\x02"[..];
    assert_eq!(
        encode(Operation::Transfer(held)),
        [&[9], id, attributes, &[60], b"rent"].concat()
    );

    let expiry = Transfer {
        reference: Reference::EMPTY,
        ..expire(held)
    };
    assert_eq!(
        encode(Operation::Transfer(expiry)),
        [&[4], attributes, id].concat()
    );
    assert_eq!(
        encode(Operation::Account(account(3, 100))),
        b"\x05\x03\0\0\0\0\0\0\0GBP\x03\x64"
    );
}

#[test]
fn a_plain_transfer_is_short_and_none_is_longer_than_the_limit() {
    assert_eq!(
        encode(Operation::Transfer(pay(u64::MAX, 1, 1_000_000))).len(),
        36
    );
    assert_eq!(
        one_of_each().into_iter().map(|it| encode(it).len()).max(),
        Some(Operation::MAX_SIZE)
    );
}

#[test]
fn each_operation_has_one_encoding_and_other_bytes_are_refused() {
    for operation in one_of_each() {
        let good = encode(operation);
        assert_eq!(Operation::decode(&good), Some(operation));
        for (offset, byte) in
            (0..=good.len()).flat_map(|offset| (0..=u8::MAX).map(move |byte| (offset, byte)))
        {
            let (before, after) = good.split_at(offset);
            let changed = [before, &[byte], after.get(1..).unwrap_or_default()].concat();
            for bytes in [changed, [before, &[byte], after].concat(), before.to_vec()] {
                assert!(
                    Operation::decode(&bytes).is_none_or(|other| encode(other) == bytes),
                    "{bytes:?}"
                );
            }
        }
    }
}

#[test]
fn a_malformed_operation_is_refused_by_field_name_and_is_never_decoded() {
    let good = account(1, 0);
    let held = hold(1, 2, 5, 60);
    let nil = TransferId::NIL;
    let accounts = [
        (
            "id",
            Account {
                id: AccountId(0),
                ..good
            },
        ),
        (
            "bank",
            Account {
                bank: BankId(0),
                ..good
            },
        ),
        (
            "currency",
            Account {
                currency: Currency(*b"Gbp"),
                ..good
            },
        ),
        ("overdraft_limit", account(1, MAX_AMOUNT + 1)),
    ];
    let transfers = [
        ("id", Transfer { id: nil, ..held }),
        ("debit_account", pay(0, 2, 5)),
        ("credit_account", pay(1, 0, 5)),
        ("credit_account", pay(1, 1, 5)),
        ("amount", pay(1, 2, 0)),
        ("amount", post(held, MAX_AMOUNT + 1)),
        ("timeout_seconds", hold(1, 2, 5, 0)),
        ("hold_id", void(Transfer { id: nil, ..held })),
        ("kind", linked(expire(held))),
        (
            "kind",
            Transfer {
                reference: Reference::new("x").unwrap(),
                ..expire(held)
            },
        ),
    ];
    let accounts =
        accounts.map(|(field, bad)| ("accounts", field, [good, bad].map(Operation::Account)));
    let transfers =
        transfers.map(|(field, bad)| ("transfers", field, [held, bad].map(Operation::Transfer)));
    for (list, field, operations) in accounts.into_iter().chain(transfers) {
        let Invalid(message) = Request::new(ID, &operations).unwrap_err();
        assert!(
            message.starts_with(&format!("{list}[1].{field} ")),
            "{message}"
        );
        assert_eq!(Operation::decode(&encode(operations[1])), None, "{message}");
    }
}

/// It may repeat a loaded hold, so the frontend refuses it only once it knows that its ID is new.
#[test]
fn a_hold_of_over_30_days_is_marked_for_the_frontend_to_check() {
    for (seconds, is_long) in [(2_592_000, false), (2_592_001, true)] {
        let request = Request::new(ID, &[Operation::Transfer(hold(1, 2, 5, seconds))]).unwrap();
        assert_eq!(request.has_long_holds(), is_long);
        assert_eq!(request.needs_history(), is_long);
    }
}

#[test]
fn a_malformed_request_is_told_which_field_is_wrong() {
    let good = pay(1, 2, 5);
    for (words, id, operations) in [
        (
            "client_id",
            RequestId {
                client: ClientId(0),
                ..ID
            },
            transfers(&[good]),
        ),
        (
            "request_number",
            RequestId { number: 0, ..ID },
            transfers(&[good]),
        ),
        ("transfers, not 0", ID, Vec::new()),
        (
            "transfers, not 10001",
            ID,
            transfers(&vec![good; MAX_ITEMS + 1]),
        ),
        (
            "not both",
            ID,
            vec![Operation::Transfer(good), Operation::Account(account(1, 0))],
        ),
        ("transfers[0].kind", ID, transfers(&[expire(good)])),
        ("transfers[1].linked", ID, transfers(&[linked(good); 2])),
    ] {
        let Invalid(message) = Request::new(id, &operations).unwrap_err();
        assert!(message.contains(words), "{message}");
    }
    assert_eq!(
        Request::new(ID, &transfers(&vec![good; MAX_ITEMS]))
            .unwrap()
            .count(),
        MAX_ITEMS
    );
}

#[test]
fn a_request_from_a_peer_is_checked_like_one_from_a_client() {
    let operations = &one_of_each()[..4];
    let request = Request::new(ID, operations).unwrap();
    assert!(
        request
            .items()
            .eq(operations.iter().map(|&operation| encode(operation)))
    );
    assert_eq!(
        request.size(),
        request.items().map(|item| 1 + item.len()).sum()
    );
    let good = borsh::to_vec(&request).unwrap();
    assert_eq!(borsh::from_slice::<Request>(&good).unwrap(), request);

    for (offset, byte) in
        (0..good.len()).flat_map(|offset| (0..=u8::MAX).map(move |byte| (offset, byte)))
    {
        let mut bytes = good.clone();
        bytes[offset] = byte;
        if let Ok(forwarded) = borsh::from_slice::<Request>(&bytes) {
            assert_eq!(
                Request::new(forwarded.id(), &Vec::from_iter(forwarded.operations())),
                Ok(forwarded)
            );
        }
    }
}

#[test]
fn outcomes_are_numbered_as_in_the_api() {
    let numbers =
        (0..=u8::MAX).filter_map(|number| Some((number, Outcome::from_number(number)? as u8)));
    let expected = (1..=12).chain(15..=30).chain(40..=42).chain([130, 190]);
    assert!(numbers.eq(expected.map(|number| (number, number))));
}
