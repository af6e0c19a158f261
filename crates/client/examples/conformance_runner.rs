//! The Rust client's runner for the shared list of cases. It reads one call from each line of its
//! input, and prints the answer. See clients/conformance/README.md.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use futures::future::join_all;
use mendlog_client::{
    Account, AccountId, BankStatus, Change, Client, Control, Entry, Error, Feed, Limit, Options,
    Period, Proposal, ReceiptKeys, ReceiptQuery, Receipts, Result, Search, Sender, Tls, Transfer,
    TransferKind, Unresolved, Uuid, VerifyError,
};
use serde::Serialize;
use serde_json::{Value, json};
use tokio::runtime::Builder;

#[derive(Default)]
struct Runner {
    clients: HashMap<String, Client>,
    /// The feed that the `follow` call opened, and the entries of its last page that have not been
    /// returned yet.
    followed: Option<(Feed, VecDeque<Entry>)>,
    /// The last write whose outcome was unknown.
    proposals: Vec<Proposal>,
    unresolved: Option<Unresolved>,
}

fn main() {
    let runtime = Builder::new_current_thread().enable_all().build().unwrap();
    let mut runner = Runner::default();
    for line in std::io::stdin().lines() {
        let request: Value = serde_json::from_str(&line.unwrap()).unwrap();
        let call = runner.call(
            text(&request["client"]),
            text(&request["call"]),
            &request["with"],
        );
        let result = runtime.block_on(call);
        if let Err(Error::Unknown(write)) = &result {
            runner.unresolved = Some(write.clone());
        }
        println!("{}", result.unwrap_or_else(|error| encode(describe(error))));
    }
}

impl Runner {
    /// Makes a call, and returns its answer as JSON.
    async fn call(&mut self, name: &str, call: &str, with: &Value) -> Result<String> {
        match call {
            "connect" => drop(self.clients.insert(name.to_owned(), connect(with)?)),
            "in_incarnation" => {
                let named = self.clients[name].in_incarnation(number(with));
                self.clients.insert(name.to_owned(), named);
            }
            "close_all" => *self = Self::default(),
            "follow" => {
                let feed = feed(&self.clients[name], with).follow();
                self.followed = Some((feed, VecDeque::new()));
            }
            "verify" => {
                let refusal =
                    |error| json!({"error": "not_verified", "message": format!("{error}")});
                return Ok(encode(verify(with).unwrap_or_else(refusal)));
            }
            "take" => return self.take(number(with) as usize).await.map(encode),
            "proposals" => {
                let found = self.clients[name].proposals().await?;
                self.proposals.clone_from(&found.proposals);
                return Ok(encode(found));
            }
            "approve" => {
                let approved = self.clients[name].approve(&self.proposals[number(with) as usize]);
                return approved.await.map(receipts).map(encode);
            }
            "resolve" => {
                let write = self.unresolved.as_ref().unwrap();
                return self.clients[name]
                    .resolve(write)
                    .await
                    .map(receipts)
                    .map(encode);
            }
            // The answers to these two calls contain 128-bit sums, which a JSON `Value` cannot
            // hold, so they are encoded straight to text.
            "positions" => return self.clients[name].positions(bank(with)).await.map(encode),
            "cycle" => {
                let cycle = with["cycle"].as_u64();
                return self.clients[name]
                    .cycle(cycle, bank(with))
                    .await
                    .map(encode);
            }
            _ => {
                return call_ledger(&self.clients[name], call, with)
                    .await
                    .map(encode);
            }
        }
        Ok(encode(json!({})))
    }

    async fn take(&mut self, count: usize) -> Result<Value> {
        let (feed, entries) = self.followed.as_mut().unwrap();
        while entries.len() < count {
            entries.extend(feed.next().await?.unwrap());
        }
        Ok(json!(entries.drain(..count).collect::<Vec<_>>()))
    }
}

async fn call_ledger(client: &Client, call: &str, with: &Value) -> Result<Value> {
    let bank = bank(with);
    let limit = with["limit"].as_u64().unwrap_or(100) as u32;
    Ok(match call {
        "pay" => pay(client, with).await?,
        "post_listed" => {
            let listed = client.incoming_holds(None, None, 1).await?;
            json!({"position": client.pay(listed[0].post()).await?})
        }
        "why_not_open" => {
            let closing = transfer(client, &with["closing"]).await?;
            let why = client.why_not_open(&closing, with["position"].as_u64().unwrap());
            json!({"why": why.await?.map_or(json!("none"), |it| json!(it))})
        }
        "pay_concurrently" => {
            let results = join_all(items(with).map(|item| pay(client, item))).await;
            let answers = results.into_iter().map(|one| one.unwrap_or_else(describe));
            answers.collect()
        }
        "submit" => {
            let mut transfers = Vec::new();
            for item in items(with) {
                transfers.push(transfer(client, item).await?);
            }
            receipts(client.submit(transfers).await?)
        }
        "create_accounts" => {
            let accounts = items(with).map(account).collect();
            receipts(client.create_accounts(accounts).await?)
        }
        "apply_controls" => {
            let controls = items(with).map(control).collect();
            receipts(client.apply_controls(controls).await?)
        }
        "propose" => {
            let change = match (with.get("accounts"), with.get("controls")) {
                (Some(all), _) => Change::Accounts(items(all).map(account).collect()),
                (_, Some(all)) => Change::Controls(items(all).map(control).collect()),
                _ => Change::Transfers(items(&with["transfers"]).map(local_transfer).collect()),
            };
            receipts(client.propose(change).await?)
        }
        "accounts" => {
            let ids: Vec<_> = items(with).map(account_id).collect();
            json!(client.accounts(&ids).await?)
        }
        "transfers" => {
            let ids: Vec<_> = items(&with["ids"]).map(uuid).collect();
            json!(client.search_transfers(search(with), &ids).await?)
        }
        "statement" => {
            let account = account_id(&with["account"]);
            let before = with["before"].as_u64();
            let page = client.statement_during(account, period(with), before, limit);
            json!(page.await?)
        }
        "list_accounts" => {
            let after = with.get("after").map(account_id);
            json!(client.list_accounts(bank, after, limit).await?)
        }
        "holds" => {
            let positions: Vec<_> = items(with).map(number).collect();
            json!(client.holds(&positions).await?)
        }
        "open_holds" => {
            let after = match with["after"].as_u64() {
                Some(position) => client.hold(position).await?,
                None => None,
            };
            json!(match with["incoming"] == true {
                true => client.incoming_holds(bank, after.as_ref(), limit).await?,
                false => client.open_holds(bank, after.as_ref(), limit).await?,
            })
        }
        "last_kept_position" => json!(client.last_kept_position(number(with)).await?),
        "search_log" => {
            let search = mendlog_client::LogSearch {
                account: with["account"].as_u64().map(AccountId),
                reference: with["reference"].as_str().unwrap_or_default().into(),
                reference_contains: with["reference_contains"]
                    .as_str()
                    .unwrap_or_default()
                    .into(),
                min_amount: with["min_amount"].as_u64().unwrap_or(0),
                max_amount: with["max_amount"].as_u64(),
                accepted_only: with["accepted_only"] == true,
                after_position: with["after_position"].as_u64().unwrap_or(0),
                limit: with["limit"].as_u64().unwrap_or(0) as u32,
                ..Default::default()
            };
            json!(client.search_log(&search).await?)
        }
        "position_at" => json!(client.position_at(time(with).unwrap()).await?),
        "limits" => {
            let mut banks = json!(client.limits(bank).await?);
            for bank in banks.as_array_mut().unwrap() {
                let by_name = items(&bank["limits"]).map(|one| (text(&one["limit"]), one.clone()));
                bank["limits"] = by_name.collect();
            }
            banks
        }
        "returnable" => json!(client.returnable(number(with)).await?),
        "returnable_by_id" => json!(
            client
                .returnable_by_id(sender(with).unwrap(), uuid(&with["id"]))
                .await?
        ),
        "returns" => json!(client.returns(number(with)).await?),
        "signed_receipt" => json!(client.signed_receipt(&receipt_query(with)).await?),
        "consistency_proof" => json!(client.consistency_proof(with.as_str()).await?),
        "feed" => {
            let mut feed = feed(client, with);
            let mut entries = Vec::new();
            while let Some(page) = feed.next().await? {
                entries.extend(page);
            }
            json!({"entries": entries, "position": feed.position(), "incarnation": feed.incarnation()})
        }
        _ => panic!("this runner has no call {call}"),
    })
}

fn connect(with: &Value) -> Result<Client> {
    let tls = Tls::from_files(text(&with["ca"]), text(&with["cert"]), text(&with["key"]))?;
    let options = Options {
        deadline: Duration::from_secs_f64(with["deadline"].as_f64().unwrap()),
        in_order: true,
        tls: Some(tls),
        ..Options::default()
    };
    Client::new(items(&with["addresses"]).map(text), options)
}

async fn pay(client: &Client, with: &Value) -> Result<Value> {
    let position = client.pay(transfer(client, with).await?).await?;
    Ok(json!({"position": position}))
}

async fn transfer(client: &Client, with: &Value) -> Result<Transfer> {
    let Some(payment) = with["return"].as_u64() else {
        return Ok(local_transfer(with));
    };
    let returnable = client.returnable(payment).await?;
    let mut made = returnable.pay_back(number(&with["amount"]));
    if let TransferKind::Return { original } = &mut made.kind {
        original.seal = with["seal"].as_u64().unwrap_or(original.seal);
        original.amount = with["original_amount"].as_u64().unwrap_or(original.amount);
    }
    Ok(with_options(made, with))
}

fn local_transfer(with: &Value) -> Transfer {
    let made = if let Some(hold) = with.get("post") {
        local_transfer(hold).post(number(&with["amount"]))
    } else if let Some(hold) = with.get("void") {
        local_transfer(hold).void()
    } else if with["note"] == true {
        Transfer::note(account_id(&with["debit"]), account_id(&with["credit"]), [])
    } else {
        let debit = account_id(&with["debit"]);
        let credit = account_id(&with["credit"]);
        let amount = number(&with["amount"]);
        match with["hold_seconds"].as_u64() {
            Some(seconds) if with["firm"] == true => {
                Transfer::firm_hold(debit, credit, amount, Duration::from_secs(seconds))
            }
            Some(seconds) => Transfer::hold(debit, credit, amount, Duration::from_secs(seconds)),
            None if with["funding"] == true => Transfer::funding(debit, credit, amount),
            None => Transfer::new(debit, credit, amount),
        }
    };
    with_options(made, with)
}

fn with_options(mut made: Transfer, with: &Value) -> Transfer {
    made = match (with.get("id"), time(&with["created_at"])) {
        (Some(id), Some(date)) if with["named_by_date"] == true => {
            made.named_by_date(uuid(id), date)
        }
        (Some(id), Some(date)) => made.with_id_and_date(uuid(id), date),
        (Some(id), None) => made.with_id(uuid(id)),
        (None, _) => made,
    };
    if let Some(reference) = with["reference"].as_str() {
        made = made.with_reference(reference);
    }
    if let Some(reason) = with["reason"].as_str() {
        made = made.with_reason(reason);
    }
    if let Some(attachment) = with.get("attachment") {
        made.attachment =
            buffa::json_helpers::bytes::deserialize(attachment).expect("it is Base64");
    }
    if with["linked"] == true {
        made = made.linked();
    }
    if with["up_to"] == true {
        made = made.up_to();
    }
    if with["despite_freeze"] == true {
        made = made.despite_freeze();
    }
    made
}

fn account(with: &Value) -> Account {
    let bank = number(&with["bank"]) as u32;
    Account::new(account_id(&with["id"]), bank, text(&with["currency"]))
        .with_overdraft_limit(with["overdraft_limit"].as_u64().unwrap_or(0))
}

fn control(with: &Value) -> Control {
    let bank = bank(with);
    match text(&with["kind"]) {
        "set_limit" => Control::SetLimit {
            bank,
            limit: named(Limit::ALL, &with["limit"]),
            value: with["value"].as_u64(),
        },
        "open" => Control::Open {
            incarnation: number(&with["incarnation"]),
        },
        "freeze_account" => Control::FreezeAccount {
            account: account_id(&with["account"]),
            debits: with["debits"] == true,
            credits: with["credits"] == true,
        },
        "set_frozen" => Control::SetFrozen {
            account: account_id(&with["account"]),
            debits: with["debits"].as_bool(),
            credits: with["credits"].as_bool(),
        },
        "close_account" => Control::CloseAccount {
            account: account_id(&with["account"]),
        },
        "set_overdraft_limit" => Control::SetOverdraftLimit {
            account: account_id(&with["account"]),
            overdraft_limit: number(&with["overdraft_limit"]),
        },
        "set_bank_status" => {
            use BankStatus::{Active, Releasing, Suspended};
            Control::SetBankStatus {
                bank: bank.unwrap(),
                status: named([Active, Suspended, Releasing], &with["status"]),
            }
        }
        "set_receiving" => Control::SetReceiving {
            bank,
            firm_only: with["firm_only"].as_bool(),
            signed_off: with["signed_off"].as_bool(),
        },
        "set_net_debit_cap" => Control::SetNetDebitCap {
            bank: bank.unwrap(),
            currency: text(&with["currency"]).to_owned(),
            cap: with["cap"].as_u64(),
        },
        "set_account_range" => Control::SetAccountRange {
            bank: bank.unwrap(),
            first: number(&with["first"]),
            last: number(&with["last"]),
        },
        "require_approval" => Control::RequireApproval {
            required: with["required"] == true,
        },
        "withdraw_proposal" => Control::WithdrawProposal {
            proposal: number(&with["position"]),
        },
        "set_access" => Control::SetAccess {
            bank: None,
            certificate_serial: None,
            holder: Some(text(&with["holder"]).to_owned()),
            allowed: with["allowed"] == true,
        },
        "settle_cycle" => Control::SettleCycle {
            cycle: number(&with["cycle"]),
            bank,
            currency: with["currency"].as_str().map(str::to_owned),
        },
        "close_cycle" => Control::CloseCycle {
            cycle: with["cycle"].as_u64(),
        },
        kind => panic!("this runner has no control {kind}"),
    }
}

fn verify(with: &Value) -> Result<Value, VerifyError> {
    let mut keys: ReceiptKeys = text(&with["keys"]).parse()?;
    for proof in with["member_keys"].as_array().into_iter().flatten() {
        keys = keys.with_member_key(text(proof))?.to_string().parse()?;
    }
    Ok(match with["receipt"].as_str() {
        Some(receipt) if with.get("payment").is_some() => json!(keys.verify_receipt(receipt)?),
        Some(receipt) => json!(keys.verify_entry(receipt)?),
        None => json!(keys.verify_consistency(with["trusted"].as_str(), text(&with["proof"]))?),
    })
}

fn receipt_query(with: &Value) -> ReceiptQuery {
    let query = match with.get("id") {
        Some(id) => ReceiptQuery::transfer(sender(with).unwrap_or(Sender::Own), uuid(id)),
        None => ReceiptQuery::position(number(&with["position"])),
    };
    if with["with_request"] == true {
        query.with_request()
    } else {
        query
    }
}

fn sender(with: &Value) -> Option<Sender> {
    with.get("sender").map(|sender| match sender.as_str() {
        Some("own") => Sender::Own,
        Some("operator") => Sender::Operator,
        _ => Sender::Bank(number(sender) as u32),
    })
}

fn search(with: &Value) -> Search {
    Search {
        sender: sender(with),
        since: time(&with["since"]),
        until: time(&with["until"]),
    }
}

fn period(with: &Value) -> Period {
    Period {
        since: time(&with["since"]),
        until: time(&with["until"]),
    }
}

fn feed(client: &Client, with: &Value) -> Feed {
    let mut feed = client
        .read_log(with["after"].as_u64().unwrap_or(0))
        .in_incarnation(with["incarnation"].as_u64().unwrap_or(0))
        .during(period(with));
    if let Some(position) = with["through"].as_u64() {
        feed = feed.through(position);
    }
    if let Some(bank) = with["bank"].as_u64() {
        feed = feed.of_bank(bank as u32);
    }
    feed
}

fn receipts(receipts: Receipts) -> Value {
    json!(receipts.iter().collect::<Vec<_>>())
}

fn describe(error: Error) -> Value {
    let name = match error {
        Error::Refused(receipt) => {
            return json!({"error": "refused", "outcome": receipt.outcome, "position": receipt.position, "why_not_open": receipt.why_not_open, "hold_may_be_open": receipt.hold_may_be_open});
        }
        Error::IdConflict(_) => "id_conflict",
        Error::TooOld(_) => "too_old",
        Error::Unknown(_) => "unknown",
        Error::Unavailable(_) => "unavailable",
        Error::Invalid(_) => "invalid",
        Error::Denied(_) => "denied",
        Error::NotFound(_) => "not_found",
        Error::StaleCursor(_) => "stale_cursor",
        Error::Precondition(_) | Error::SearchTooLong { .. } => "precondition",
    };
    json!({"error": name, "message": error.to_string()})
}

/// Finds the item of `values` that serializes to the JSON string `name`.
fn named<T: Serialize>(values: impl IntoIterator<Item = T>, name: &Value) -> T {
    let mut values = values.into_iter();
    values.find(|value| json!(value) == *name).unwrap()
}

fn encode(answer: impl Serialize) -> String {
    serde_json::to_string(&answer).unwrap()
}

fn bank(with: &Value) -> Option<u32> {
    with["bank"].as_u64().map(|bank| bank as u32)
}

fn items(list: &Value) -> impl Iterator<Item = &Value> {
    list.as_array().unwrap().iter()
}

fn text(value: &Value) -> &str {
    value.as_str().unwrap()
}

fn number(value: &Value) -> u64 {
    value.as_u64().unwrap()
}

fn account_id(value: &Value) -> AccountId {
    AccountId(number(value))
}

fn uuid(value: &Value) -> Uuid {
    text(value).parse().unwrap()
}

fn time(nanos: &Value) -> Option<SystemTime> {
    Some(UNIX_EPOCH + Duration::from_nanos(nanos.as_u64()?))
}
