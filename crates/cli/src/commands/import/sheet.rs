//! Parses and validates a whole CSV file, so that every malformed line is reported before any money
//! moves.

use std::collections::HashMap;

use mendlog_client::{Account, MAX_ITEMS, MAX_REQUEST_SIZE, Transfer, TransferKind, Uuid};
use mendlog_ledger::MAX_TIMEOUT_SECONDS;

use super::derived_id::{DerivedId, Ids};
use super::records::{Fault, Records};
use super::table::{
    AMOUNT, Columns, Form, Header, NUMBER, Row, UUID, check_amount_is_whole, malformed, text_of,
};
use crate::error::{Error, Result};
use crate::once::Item;
use crate::times::parse_time;

const FORM: Form = Form {
    kinds: &[TRANSFER_COLUMNS, ACCOUNT_COLUMNS],
    done: "imported",
};
/// The columns of a file of accounts.
pub const ACCOUNT_COLUMNS: Columns = Columns {
    needed: &["id", "bank", "currency"],
    optional: &["overdraft_limit"],
};
const TRANSFER_COLUMNS: Columns = Columns {
    needed: &["from", "to", "amount"],
    optional: &[
        "id",
        "reference",
        "linked",
        "kind",
        "timeout_seconds",
        "hold_id",
        "created_at",
        "named_by_date",
    ],
};

/// The parsed contents of a CSV file.
pub enum Sheet {
    /// Accounts to open.
    Accounts(Lines<Account>),
    /// Transfers to make, and for each one how its ID was derived, unless its line gives the ID.
    Transfers(Lines<Transfer>, Vec<Option<DerivedId>>),
}

/// The items of a file, in order.
pub struct Lines<T> {
    /// One item per line.
    pub items: Vec<T>,
    /// The line number of each item, as an editor shows it.
    pub numbers: Vec<u64>,
}

impl Sheet {
    /// Reads a file. Its header says whether it holds accounts or transfers. `name` is used to
    /// derive IDs for transfers that have none.
    pub fn read(bytes: &[u8], name: Option<&str>) -> Result<Self> {
        // Every file of a script whose variable is unset would share this name, and a later one would be called paid.
        if name == Some("") {
            return Err(malformed("nothing was imported, because --name is empty")
                .help("if an earlier release began this file under an empty name, finish it with that release, since a new name would pay its lines again")
                .help("otherwise name this import, as in --name payroll-2027-01"));
        }
        let text = text_of(bytes)?;
        let (header, records) = FORM.open(&text)?;
        if header.columns == ACCOUNT_COLUMNS {
            return Lines::read(records, &header, account).map(Self::Accounts);
        }
        if name.is_none() && header.index_of("id").is_none() {
            return Err(malformed(
                "the file has no id column, so a second run could pay its lines again",
            )
            .help("add a column of UUIDs, or name this import, as in --name payroll-2027-01"));
        }
        let has_commas = records.delimiter() == ',';
        let mut ids = name.map(Ids::new);
        let mut derived = Vec::new();
        let lines = Lines::read(records, &header, |row| {
            if has_commas {
                check_amount_is_whole(row, |it| transfer(it, Some(&mut Ids::new(""))).is_ok())?;
            }
            let (transfer, id) = transfer(row, ids.as_mut())?;
            derived.push(id);
            Ok(transfer)
        })?;
        if let Some(number) = lines.row_of_totals() {
            let fault = "its accounts and its amount are the sums of the lines above".to_owned();
            return Err(report(&[(number, fault)])
                .help("take out a row of totals; if it really is a payment, move it up"));
        }
        if let Some(number) = lines.oversized_chain() {
            let fault = "its chain is too large for one request: that may have 1,600,000 bytes, at 125 for each transfer plus its reference";
            return Err(report(&[(number, fault.to_owned())])
                .help("shorten the references, or split the chain"));
        }
        Ok(Self::Transfers(lines, derived))
    }
}

impl<T: Item> Lines<T> {
    fn read(
        records: Records,
        header: &Header,
        mut parse: impl FnMut(Row) -> Result<T, Fault>,
    ) -> Result<Self> {
        let mut lines = Self {
            items: Vec::new(),
            numbers: Vec::new(),
        };
        let mut faults = Vec::new();
        let mut owners = HashMap::new();
        for record in records {
            let number = record.line;
            let item = match record.fields.and_then(|it| parse(header.row(&it)?)) {
                Ok(item) => item,
                Err(fault) => {
                    faults.push((number, fault));
                    continue;
                }
            };
            if let Some(owner) = owners.insert(item.id(), number) {
                faults.push((number, format!("its id is also on line {owner}")));
            }
            lines.items.push(item);
            lines.numbers.push(number);
        }
        if faults.is_empty() {
            faults.extend(lines.broken_chain());
        }
        if faults.is_empty() {
            Ok(lines)
        } else {
            Err(report(&faults).help("correct them, and run the same command again"))
        }
    }

    fn broken_chain(&self) -> Option<(u64, Fault)> {
        let mut length = 0;
        for (item, &number) in self.items.iter().zip(&self.numbers) {
            length = if item.is_linked() { length + 1 } else { 0 };
            if length == MAX_ITEMS {
                return Some((
                    number,
                    "its chain is longer than 10,000 transfers".to_owned(),
                ));
            }
        }
        let last = *self.numbers.last()?;
        (length > 0).then(|| (last, "the last line cannot be linked".to_owned()))
    }
}

impl Lines<Transfer> {
    /// The number of the first line at which a chain outgrows a request.
    fn oversized_chain(&self) -> Option<u64> {
        let mut size = 0;
        for (line, &number) in self.items.iter().zip(&self.numbers) {
            size += line.size();
            if size > MAX_REQUEST_SIZE {
                return Some(number);
            } else if !line.linked {
                size = 0;
            }
        }
        None
    }

    /// The number of the last line, if a spreadsheet seems to have summed every column into it.
    fn row_of_totals(&self) -> Option<u64> {
        let (last, above) = self.items.split_last()?;
        let columns: [fn(&Transfer) -> u64; 3] =
            [|it| it.debit.0, |it| it.credit.0, |it| it.amount];
        let is_totals = columns.iter().all(|column| {
            let sum: u128 = above.iter().map(|it| u128::from(column(it))).sum();
            sum == u128::from(column(last))
        });
        (is_totals && above.len() > 1).then(|| self.numbers[above.len()])
    }
}

/// The error that names the faulty lines.
pub fn report(faults: &[(u64, Fault)]) -> Error {
    FORM.report(faults)
}

/// Reads a row of a file of accounts.
pub fn account(row: Row) -> Result<Account, Fault> {
    let account = Account {
        id: row.needed("id", NUMBER)?,
        bank: row.needed("bank", NUMBER)?,
        currency: row.needed("currency", "text")?,
        overdraft_limit: row.optional("overdraft_limit", AMOUNT)?.unwrap_or(0),
    };
    account.check().map_err(|error| error.to_string())?;
    Ok(account)
}

/// Reads what a row of transfers asks for, without its ID or its date. `timeout` is a hold's.
pub fn undated_transfer(row: Row, timeout: Option<u32>) -> Result<Transfer, Fault> {
    let hold = row.optional("hold_id", UUID)?;
    let word = row.text("kind").to_lowercase();
    let kind = match (word.as_str(), timeout, hold) {
        ("" | "pay" | "fund", None, None) => TransferKind::Immediate,
        ("hold", Some(timeout_seconds), None) => TransferKind::Hold { timeout_seconds },
        ("post", None, Some(hold_id)) => TransferKind::Post { hold_id },
        ("void", None, Some(hold_id)) => TransferKind::Void { hold_id },
        _ => Err(
            "kind must be pay, fund, hold with a timeout_seconds, or post or void with a hold_id",
        )?,
    };
    Ok(Transfer {
        up_to: None,
        despite_freeze: false,
        firm: false,
        id: Uuid::nil(),
        kind,
        funding: word == "fund",
        debit: row.needed("from", NUMBER)?,
        credit: row.needed("to", NUMBER)?,
        amount: row.needed("amount", AMOUNT)?,
        linked: row.flag("linked")?,
        reference: row.text("reference").to_owned(),
        reason: String::new(),
        attachment: Vec::new(),
        created_at: None,
        named_by_date: false,
        id_checked: false,
        loaded: false,
    })
}

fn transfer(row: Row, ids: Option<&mut Ids>) -> Result<(Transfer, Option<DerivedId>), Fault> {
    let mut transfer = undated_transfer(row, row.optional("timeout_seconds", NUMBER)?)?;
    let mut derived = None;
    transfer.id = match (row.optional("id", UUID)?, ids) {
        (Some(id), _) => id,
        (None, Some(ids)) => derived.insert(ids.next(&transfer)).id(),
        (None, None) => Err("it has no id, and the import has no --name to make one from")?,
    };
    if let Some(text) = row.optional::<String>("created_at", "text")? {
        let date = parse_time(&text)
            .map_err(|rule| format!("created_at {text:?} is malformed: {rule}"))?;
        transfer = transfer.clone().with_id_and_date(transfer.id, date);
    }
    transfer.named_by_date = row.flag("named_by_date")?;
    if transfer.named_by_date && (derived.is_some() || transfer.created_at.is_none()) {
        Err("named_by_date needs the line's own id and created_at")?;
    }
    transfer.check().map_err(|error| error.to_string())?;
    if derived.is_some() && is_long_hold(&transfer) {
        Err(LONG_HOLD)?;
    }
    Ok((transfer, derived))
}

/// What is wrong with a line that [is a long hold](is_long_hold), and repeats nothing.
pub const LONG_HOLD: &str = "a hold's timeout must be from one second to 30 days";

/// Whether a transfer is valid only as the repeat of a loaded hold.
pub fn is_long_hold(transfer: &Transfer) -> bool {
    matches!(transfer.kind, TransferKind::Hold { timeout_seconds } if timeout_seconds > MAX_TIMEOUT_SECONDS)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn ids(text: &str, name: &str) -> Vec<Uuid> {
        let Ok(Sheet::Transfers(lines, _)) = Sheet::read(text.as_bytes(), Some(name)) else {
            panic!("{text}")
        };
        lines.items.iter().map(|transfer| transfer.id).collect()
    }

    fn error_of(text: &str, name: Option<&str>) -> String {
        format!(
            "{:?}",
            Sheet::read(text.as_bytes(), name)
                .err()
                .expect("it is malformed")
        )
    }

    #[test]
    fn a_line_keeps_its_id_when_others_are_added_or_columns_move() {
        let first = ids("from,to,amount\n1,2,5\n1,2,5\n1,3,7\n", "may");
        let edited = ids(
            "\u{feff}amount,from,to\r\n9,1,4\r\n7,1,3\r\n5,1,2\r\n5,1,2\r\n",
            "may",
        );
        assert_ne!(first[0], first[1]);
        assert_eq!(edited[1..], [first[2], first[0], first[1]]);
        assert_ne!(ids("from,to,amount\n1,2,5\n", "june")[0], first[0]);
    }

    #[test]
    fn the_recipe_for_ids_is_that_of_earlier_versions() {
        assert_eq!(
            ids("from,to,amount,reference\n1,2,5,rent\n", "may")[0].to_string(),
            "c3a961e6-e832-8357-8685-5deee80fa102"
        );
    }

    /// The IDs are those that the release before level 3 gave to these lines.
    #[test]
    fn repeated_padded_quoted_linked_and_dated_lines_keep_the_ids_of_earlier_versions() {
        let text = "from,to,amount,reference,linked,created_at\r\n\
                    1,2,5,rent,,\r\n 1 , 2 ,5,\" rent \",true,2027-01-02\r\n\
                    1,2,5,\"a,\"\"b\"\"\nc\",,\r\n1,2,5,\u{a0}rent\u{a0},,\r\n";
        let ids: Vec<_> = ids(text, "may").iter().map(Uuid::to_string).collect();
        assert_eq!(
            ids,
            [
                "c3a961e6-e832-8357-8685-5deee80fa102",
                "02251909-3b63-8b66-b7cc-0d32440b5426",
                "300f7ab7-519c-8e1d-8f37-3c0884279091",
                "ccf67598-d65b-8cfb-9a95-342ec0b3f495"
            ]
        );
    }

    #[test]
    fn a_file_that_is_cut_short_or_has_a_stray_quote_is_refused() {
        let header = "from,to,amount,reference\n";
        for (lines, fault) in [
            ("1,2,5,Rent\n1,2,250000,", "no line ending"),
            ("1,2,5,\"Rent\n1,2,700,Gas\n", "line 2: it opens a quote"),
            ("1,2,5,\"Rent\n1,2,7,\"Gas\n", "line 2: it opens a quote"),
            ("1, 2, 5, \"Invoice 7\"\n", "line 2: it has quotes"),
            ("1,2,5,\"Big\" order\n", "line 2: it has quotes"),
            ("1,2,5,Invoice 7\"\n", "line 2: it has quotes"),
            ("1,2,5,\"\n1,2,7,\"\n", "line 2: it opens a quote"),
            ("1,2,5,Gas\n1,2,5,\"Rent for\n", "line 3: it opens a quote"),
        ] {
            let error = error_of(&format!("{header}{lines}"), Some("may"));
            assert!(error.contains(fault), "{lines:?}: {error}");
        }
        assert!(error_of("id,bank,currency,overdraft_limit\n1,1,GBP,10", None).contains("ending"));
        assert_eq!(ids(header, "may"), [] as [Uuid; 0]);
        assert_eq!(
            ids(&format!("{header}1,2,5,\"6\"\" pipe\" \n\n"), "may").len(),
            1
        );
    }

    #[test]
    fn every_form_with_one_meaning_gives_the_ids_of_the_clean_file() {
        let clean = "from,to,amount,reference,hold_id\n1,2,5,Zoë,\n1,3,7,Gas,\n";
        let expected = ids(clean, "may");
        for form in [
            clean.replace(',', ";"),
            clean.replace(',', "\t"),
            clean.replace(',', "\t, "),
            clean.replace('\n', "\r"),
            clean.replace('\n', ",,\r\n"),
            clean.replace('\n', "\n,,,,\n  \n"),
            clean.replace("from", "FROM").replace("hold_id", "Hold ID"),
            format!("sep=;\r\n;;\r\n{}", clean.replace(',', ";")),
        ] {
            assert_eq!(ids(&form, "may"), expected, "{form:?}");
        }
        let marked = format!("\u{feff}{clean}");
        let utf16: Vec<u8> = marked.encode_utf16().flat_map(u16::to_le_bytes).collect();
        let Ok(Sheet::Transfers(lines, _)) = Sheet::read(&utf16, Some("may")) else {
            panic!("UTF-16 is refused")
        };
        assert_eq!(lines.items[0].id, expected[0]);
    }

    #[test]
    fn a_comma_that_may_belong_to_the_amount_is_refused() {
        let header = "from,to,amount,reference";
        for text in [
            format!("{header}\n1,3,25,000\n"),
            format!("{header}\n1,3,1,250.00\n"),
            format!("{header}\n1,3,1250,50\n"),
            format!("{header},linked\n1,3,25,000,\n"),
            "amount,from,to,reference\n1,250,1,3\n".to_owned(),
        ] {
            let error = error_of(&text, Some("may"));
            assert!(error.contains("may be one number"), "{text}: {error}");
        }
        for text in [
            format!("{header}\n1,3,25,\"000\"\n"),
            format!("{header}\n1,3,2500,\"417\"\n"),
            format!("{header}\n1,3,25,0417\n"),
            format!("{header}\n1,3,25,000\n").replace(',', ";"),
            "amount,from,to,reference\n1,250,251,Rent\n".to_owned(),
        ] {
            assert_eq!(ids(&text, "may").len(), 1);
        }
    }

    #[test]
    fn an_amount_with_a_comma_and_a_unit_is_refused() {
        let file = |rest: &str| format!("from,to,amount,reference\n1,3,{rest}\n");
        for amount in [
            "25,000 GBP",
            "25,000GBP",
            "25,000.00 US dollars",
            "25,000/-",
            "25,50 €",
            "25,50€",
            "25,5\u{a0}zł",
            "25,5",
            "2,5k",
            "25,-",
            "25,-- EUR",
            "+25,000",
            "25,000F",
            "25,50F",
            "25,000x12",
            "25,000/month",
            "25,500/month",
            "25,000-GBP",
            "25,50-EUR",
            "1250,000",
            "1250,500 KWD",
            "1250,500",
            "1250,500.00",
        ] {
            let error = error_of(&file(amount), Some("may"));
            assert!(error.contains("may be one number"), "{amount}: {error}");
        }
        for reference in [
            "\"12 High Street\"",
            "2027 rent",
            "1st instalment",
            "12b",
            "02-Jan",
            "12/2027",
            "1.2.2027",
            "GBP",
        ] {
            assert_eq!(ids(&file(&format!("25,{reference}")), "may").len(), 1);
        }
    }

    #[test]
    fn a_closed_quote_is_not_called_open() {
        let file = |reference: &str| format!("from,to,amount,reference\n1,2,70,\"{reference}\"\n");
        assert_eq!(ids(&file("Inv 11, 12,\n13, 14"), "may").len(), 1);
        let error = error_of(&file("Rent\n1,2,7,Gas"), Some("may"));
        assert!(error.contains("closes only on a later line"), "{error}");
    }

    #[test]
    fn a_refusal_names_its_cause() {
        for (text, cause) in [
            ("\r\n", "the file is empty"),
            ("id,bank\n7,1\n", "no column \\\"currency"),
            ("Payroll\n\nfrom;to;amount\n", "named on line 3"),
            ("from,to,amount\n1,4001234567890123456789,5\n", "too large"),
            ("from,to,amount\n1,4.00123E+15,5\n", "lost digits"),
            ("from,to,amount,\n1,3,25,000\n", "column that has no name"),
            ("from,to,amount\n1,2,5\n1,3,7\n2,5,12\n", "row of totals"),
            ("PK\u{3}\u{4}\0", "binary file"),
        ] {
            let error = error_of(text, Some("may"));
            assert!(error.contains(cause), "{text:?}: {error}");
        }
    }

    #[test]
    fn every_bad_line_is_named_as_an_editor_counts() {
        let text = "from,to,amount,reference\r\n1,2,5,\"two\r\nlines\"\r\n\r\n1,2,5.50,\r\n1,1,5,\r\n1,2\r\n";
        let error_of = error_of(text, Some("may"));
        for expected in [
            "line 5: amount",
            "line 6: the debit and credit",
            "line 7: it has 2 fields",
        ] {
            assert!(error_of.contains(expected), "{error_of}");
        }
    }

    #[test]
    fn a_file_that_could_move_money_wrongly_is_refused() {
        let id = Uuid::new_v4();
        assert!(error_of("from,to,amount\n1,2,5\n", None).contains("no id column"));
        assert!(error_of("from,to,amount,linkd\n", Some("may")).contains("linkd"));
        assert!(
            error_of("from,to,amount,linked\n1,2,5,true\n", Some("may"))
                .contains("line 2: the last")
        );
        let twice = format!("id,from,to,amount\n{id},1,2,5\n{id},1,2,5\n");
        for ending in ["\n", "\r\n", "\r"] {
            let error = error_of(&twice.replace('\n', ending), None);
            assert!(
                error.contains("line 3: its id is also on line 2"),
                "{error}"
            );
        }
    }
}
