//! Decodes an ordinary `CreateTransfersRequest` straight from its bytes, in a fraction of the time
//! that the protobuf library takes.
//!
//! This only finds the fields, and leaves the API's rules to [`decode`]. It gives up at anything
//! unusual or wrong, and the library then decodes the message and explains any error.

use mendlog_api as api;
use mendlog_base::varint;
use mendlog_ledger::{Annex, Reference, RequestBuilder};

use super::decode::{self, Origin, Transfers};

/// The value of a protobuf field.
#[derive(Clone, Copy)]
enum Value<'a> {
    Number(u64),
    Bytes(&'a [u8]),
}

use Value::{Bytes, Number};

/// Returns what [`decode::transfers`] would for this message, or `None` if it must be asked.
pub fn transfers(origin: Origin, message: &[u8]) -> Option<Transfers> {
    let mut heading = api::CreateTransfersRequestView::default();
    let mut count = 0;
    let mut rest = message;
    while !rest.is_empty() {
        match take_field(&mut rest)? {
            (3, Bytes(_)) => count += 1,
            (1, Bytes(text)) => heading.client_id = str::from_utf8(text).ok()?,
            (2, Number(number)) => heading.request_number = number,
            (4, Number(flag)) => heading.long_references = flag != 0,
            (5, Number(number)) => heading.incarnation = Some(number),
            (15, Bytes(id)) => heading.binary_client_id = id,
            _ => return None,
        }
    }

    let id = decode::transfers_id(origin, &heading).ok()?;
    let mut request = RequestBuilder::new(id, count).ok()?;
    let mut rest = message;
    while !rest.is_empty() {
        if let (3, Bytes(transfer)) = take_field(&mut rest)? {
            push_transfer(transfer, &mut request)?;
        }
    }
    Transfers::new(origin, &heading, request.finish()).ok()
}

#[inline(always)]
fn push_transfer(mut bytes: &[u8], request: &mut RequestBuilder) -> Option<()> {
    let mut view = api::TransferView::default();
    // Text IDs are parsed here, which saves checking that they are UTF-8.
    let mut id = None;
    let mut hold_id = None;
    while !bytes.is_empty() {
        match take_field(&mut bytes)? {
            (1, Bytes(text)) => id = Some(api::id::parse_ascii(text)?.to_be_bytes()),
            (2, Number(kind)) => view.kind = i32::try_from(kind).ok()?.into(),
            (3, Number(account)) => view.debit_account = account,
            (4, Number(account)) => view.credit_account = account,
            (5, Number(amount)) => view.amount = amount,
            (6, Bytes(text)) => hold_id = Some(api::id::parse_ascii(text)?.to_be_bytes()),
            (7, Number(seconds)) => view.timeout_seconds = seconds.try_into().ok()?,
            (8, Number(flag)) => view.linked = flag != 0,
            (9, Bytes(text)) if text.len() <= Reference::MAX_LENGTH => {
                view.reference = str::from_utf8(text).ok()?;
            }
            (10, Number(date)) => view.created_at = date,
            (12, Bytes(text)) => view.reason = str::from_utf8(text).ok()?,
            (13, Number(flag)) => view.named_by_date = flag != 0,
            (14, Number(flag)) => view.firm = flag != 0,
            (15, Bytes(attachment)) => view.attachment = attachment,
            (170, Bytes(id)) => view.binary_id = id,
            (171, Bytes(id)) => view.binary_hold_id = id,
            _ => return None,
        }
    }
    view.binary_id = only_form(&id, view.binary_id)?;
    view.binary_hold_id = only_form(&hold_id, view.binary_hold_id)?;
    let annex = Annex::new(view.reference, view.attachment);
    request.push(&decode::transfer(&view).ok()?, annex).ok()
}

/// The bytes of an ID, unless it came in both forms.
#[inline(always)]
fn only_form<'a>(parsed: &'a Option<[u8; 16]>, binary: &'a [u8]) -> Option<&'a [u8]> {
    match parsed {
        None => Some(binary),
        Some(parsed) => binary.is_empty().then_some(parsed),
    }
}

/// Takes a field's number and its value.
#[inline(always)]
fn take_field<'a>(bytes: &mut &'a [u8]) -> Option<(u64, Value<'a>)> {
    let tag = take_short(bytes)?;
    let value = match tag & 7 {
        0 => Number(varint::take_branchless(bytes)?),
        2 => {
            let length = take_short(bytes)?;
            Bytes(bytes.split_off(..length as usize)?)
        }
        _ => return None,
    };
    Some((tag >> 3, value))
}

/// Takes a number that has one or two bytes.
#[inline(always)]
fn take_short(bytes: &mut &[u8]) -> Option<u64> {
    let (number, rest) = match **bytes {
        [low @ ..0x80, ref rest @ ..] => (u64::from(low), rest),
        [low, high @ 1..0x80, ref rest @ ..] => {
            (u64::from(low & 0x7f) | u64::from(high) << 7, rest)
        }
        _ => return None,
    };
    *bytes = rest;
    Some(number)
}

#[cfg(test)]
mod tests {
    use buffa::{DecodeOptions, Message};
    use mendlog_ledger::{BankId, Caller};

    use super::*;

    const ORIGIN: Origin = Origin {
        caller: Caller::Bank(BankId(1)),
        may_be_outdated: true,
    };

    fn by_library(message: &[u8]) -> Option<Transfers> {
        decode::transfers(ORIGIN, &DecodeOptions::new().decode_view(message).ok()?).ok()
    }

    /// A request with every field that the quick decoder knows.
    fn request(is_binary: bool) -> api::CreateTransfersRequest {
        let text = |id| {
            if is_binary {
                String::new()
            } else {
                api::id::format(id)
            }
        };
        let binary = |id: u128| {
            if is_binary {
                id.to_be_bytes().into()
            } else {
                Vec::new()
            }
        };
        let payment = |id| api::Transfer {
            id: text(id),
            binary_id: binary(id),
            debit_account: 1 << 40,
            credit_account: 2,
            amount: 300,
            ..Default::default()
        };
        let hold = api::Transfer {
            kind: api::TransferKind::Hold.into(),
            timeout_seconds: 200,
            firm: true,
            linked: true,
            created_at: 1 << 60,
            named_by_date: true,
            reference: "é1".into(),
            attachment: vec![1, 2],
            ..payment(0xab)
        };
        let void = api::Transfer {
            kind: api::TransferKind::Void.into(),
            hold_id: text(0xab),
            binary_hold_id: binary(0xab),
            reason: "AC04".into(),
            ..payment(2)
        };
        api::CreateTransfersRequest {
            client_id: text(7),
            binary_client_id: binary(7),
            request_number: 1000,
            transfers: vec![hold, void, payment(3)],
            long_references: is_binary,
            incarnation: Some(0),
            ..Default::default()
        }
    }

    #[test]
    fn whatever_is_decoded_quickly_is_what_the_library_gives() {
        let [text, binary] = [false, true].map(|it| request(it).encode_to_vec());
        let mut both = request(true);
        both.transfers[2].id = api::id::format(3);
        for good in [&text, &binary] {
            assert!(transfers(ORIGIN, good).is_some());
        }
        // Protobuf merges messages that follow each other.
        for good in [
            [&text[..], &binary].concat(),
            both.encode_to_vec(),
            text,
            binary,
        ] {
            for place in 0..good.len() {
                let changed =
                    (0..=255).map(|byte| [&good[..place], &[byte], &good[place + 1..]].concat());
                for message in changed.chain([good[..place].to_vec()]) {
                    if let Some(quick) = transfers(ORIGIN, &message) {
                        assert!(Some(quick) == by_library(&message), "{message:?}");
                    }
                }
            }
        }
    }
}
