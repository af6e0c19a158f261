//! Banks and the operator follow the manual through a lossy restore. The steps' order and the commands
//! are read from the pages, so that these tests follow the advice that users are given.

use std::fs;
use std::time::Duration;

use mendlog_client::{
    Account, AccountId, Client, Control, Error, Outcome, Receipt, Transfer, Uuid,
};

use super::{archive_flag, pay, restore_closed, wait_until_archived};
use crate::cluster::{Cluster, Ran};
use crate::roles::run_as;

const BANKS_PAGE: &str = include_str!("../../../../../docs/clients.md");
const OPERATORS_PAGE: &str = include_str!("../../../../../docs/disaster-recovery.md");
const HOUR: Duration = Duration::from_secs(3600);

fn section<'a>(page: &'a str, heading: &str) -> &'a str {
    let (_, rest) = page.split_once(&format!("# {heading}\n")).unwrap();
    rest.split("\n#").next().unwrap()
}

/// The bold words with which each numbered step of a section begins.
fn steps(section: &str) -> Vec<&str> {
    let numbered = (section.lines()).filter(|it| it.starts_with(|it: char| it.is_ascii_digit()));
    let titles = numbered.map(|it| it.split("**").nth(1).unwrap());
    titles.map(|it| it.trim_end_matches(['.', ','])).collect()
}

/// The commands in a section's examples, without the program's name.
fn commands(section: &str, incarnation: u64) -> Vec<String> {
    let lines = (section.lines()).filter_map(|it| it.trim().strip_prefix("mendlog "));
    let filled = lines.map(|it| it.replace("INCARNATION", &incarnation.to_string()));
    filled.map(|it| it.replace("OWN_BANKS", "3")).collect()
}

/// A bank, with each transfer that it has sent and the position of its last answer.
struct Bank {
    holder: String,
    client: Client,
    failed: Vec<(Transfer, u64)>,
    others: Vec<(Transfer, Option<u64>)>,
}

impl Bank {
    fn new(cluster: &Cluster, number: u32) -> Self {
        let holder = format!("bank-{number}");
        Self {
            client: cluster.client_as(&format!("certs/{holder}")),
            holder,
            failed: Vec::new(),
            others: Vec::new(),
        }
    }

    async fn send(&mut self, transfer: &Transfer) -> Receipt {
        let receipts = self.client.resubmit(std::slice::from_ref(transfer)).await;
        let receipt = receipts.unwrap().remove(0);
        match receipt.outcome {
            Outcome::Accepted => self.others.push((transfer.clone(), Some(receipt.position))),
            _ => self.failed.push((transfer.clone(), receipt.position)),
        }
        receipt
    }

    /// Voids a hold.
    async fn give_up(&mut self, hold: &Transfer) {
        self.others.retain(|it| it.0.id != hold.id);
        let voided_at = self.client.pay(hold.void()).await.unwrap();
        self.failed.push((hold.clone(), voided_at));
    }

    async fn follow_the_page(&self, cluster: &Cluster) {
        let page = section(BANKS_PAGE, "After a restore");
        let incarnation = self.client.incarnation().await.unwrap();
        let kept = self.client.last_kept_position(0).await.unwrap().unwrap();
        let client = self.client.in_incarnation(incarnation);
        for step in steps(page) {
            match step {
                "Cancel each failure" => {
                    for (failure, _) in self.failed.iter().filter(|it| it.1 > kept) {
                        cancel(&client, failure).await;
                    }
                }
                "Mark yourself" => {
                    for line in commands(page, incarnation) {
                        run_as(cluster, &self.holder, &line).assert_ok();
                    }
                }
                "Send the rest again" => {
                    let rest = self.others.iter();
                    for (transfer, _) in rest.filter(|it| it.1.is_none_or(|it| it > kept)) {
                        client.pay(transfer.clone()).await.unwrap();
                    }
                }
                other => panic!("the page has a step that this test lacks: {other}"),
            }
        }
    }
}

async fn cancel(client: &Client, failure: &Transfer) {
    let no_hold = Transfer::hold(failure.debit, failure.credit, 1, HOUR);
    let chain = vec![no_hold.void().linked(), failure.clone()];
    match client.submit(chain).await.unwrap().outcomes[1] {
        Outcome::DuplicateId => {
            let found = client.transfer(failure.id).await.unwrap().unwrap();
            assert_eq!(found.outcome, Some(Outcome::Accepted), "only a hold stands");
            client.pay(failure.void()).await.unwrap();
        }
        outcome => assert_eq!(outcome, Outcome::ChainFailed),
    }
}

/// One replica with TLS and an archive. Banks 1 to 3 each have an account of their own number.
async fn three_banks() -> Cluster {
    let mut cluster = Cluster::certified(1);
    fs::create_dir(cluster.root().join("archive")).unwrap();
    cluster.add_flags([archive_flag(&cluster)]);
    cluster.start_with_banks().await
}

fn operate(cluster: &Cluster, line: &str) -> Ran {
    run_as(cluster, "operator", line)
}

/// Loses all that follows `kept`, refusals included. Returns the new incarnation.
async fn lose_after(cluster: &mut Cluster, kept: u64) -> u64 {
    wait_until_archived(cluster).await;
    cluster.kill([0]);
    restore_closed(cluster, &format!("--to-position {kept} --forget-refusals"));
    // Opening asks before it gives up a freeze.
    if let Some((_, token)) = operate(cluster, "open").stderr.split_once("--confirm ") {
        operate(cluster, &format!("open --confirm {}", &token[..32])).assert_ok();
    }
    cluster.client().incarnation().await.unwrap()
}

fn assert_waits<T: std::fmt::Debug>(answer: Result<T, Error>, whom: &str) {
    match answer {
        Err(Error::Precondition(why)) if why.to_string().contains(&format!("until {whom} has")) => {
        }
        other => panic!("expected a wait for {whom}: {other:?}"),
    }
}

async fn received_by_bank_2(cluster: &Cluster) -> i64 {
    let account = cluster.client().account(AccountId(2)).await.unwrap();
    account.unwrap().balance
}

fn line_of(transfer: &Transfer) -> String {
    format!(
        "pay,{},{},{},{},,\n",
        transfer.id, transfer.debit, transfer.credit, transfer.amount
    )
}

/// Each invoice has a decimal digit of its own in what bank 2 receives.
#[tokio::test]
async fn banks_and_an_operator_that_follow_the_pages_pay_each_invoice_once() {
    let mut cluster = three_banks().await;
    let operator = cluster.client();
    let mut payer = Bank::new(&cluster, 1);
    let payee = Bank::new(&cluster, 2);
    let random = |amount| pay(1, 2, amount).with_id(Uuid::new_v4());

    payer.send(&pay(1, 2, 1)).await;
    let hold = Transfer::hold(AccountId(1), AccountId(2), 10, HOUR);
    let kept = payer.send(&hold).await.position;

    // All the rest is lost. The hold is given up, and its invoice is paid only after the restore.
    payer.give_up(&hold).await;
    operate(&cluster, "account freeze 1").assert_ok();
    let [banks_failure, operators_failure] = [100, 1000].map(random);
    payer.send(&banks_failure).await;
    operator.pay(operators_failure.clone()).await.unwrap_err();
    operate(&cluster, "account unfreeze 1").assert_ok();
    payer.send(&pay(1, 2, 100)).await;
    let operators_replacement = random(1000);
    operator.pay(operators_replacement.clone()).await.unwrap();
    payer.others.push((random(10_000), None));
    let incarnation = lose_after(&mut cluster, kept).await;

    payer.client.pay(pay(1, 2, 10)).await.unwrap();
    let [named_payer, named_payee, named_operator] =
        [&payer.client, &payee.client, &operator].map(|it| it.in_incarnation(incarnation));
    assert_waits(named_payee.pay(hold.post(10)).await, "bank 1");
    assert_waits(named_operator.pay(banks_failure.clone()).await, "bank 1");
    // This is how the recipe of earlier releases began.
    assert_waits(named_payer.pay(payer.others[1].0.clone()).await, "bank 1");

    // The operator stops after its second step, since the third waits for the bank.
    let header = "kind,id,from,to,amount,hold_id,linked\n";
    let void = format!("void,{},1,2,1,{},true\n", Uuid::new_v4(), Uuid::new_v4());
    let cancellations = format!("{header}{void}{}", line_of(&operators_failure));
    let resends = format!("{header}{}", line_of(&operators_replacement));
    fs::write(cluster.root().join("cancellations.csv"), cancellations).unwrap();
    fs::write(cluster.root().join("resends.csv"), resends).unwrap();
    let page = section(OPERATORS_PAGE, "What the banks must do");
    let [cancelling, marking @ .., resending] = &commands(page, incarnation)[..] else {
        panic!("{page}")
    };
    operate(&cluster, cancelling).assert_fails(3, "2 of 2 lines were refused");
    for line in marking {
        operate(&cluster, line).assert_ok();
    }
    let early = operate(&cluster, resending);
    assert!(early.stderr.contains("until bank 1 has"), "{early:?}");

    payer.follow_the_page(&cluster).await;
    payee.follow_the_page(&cluster).await;
    operate(&cluster, resending).assert_ok();
    let copy = named_operator.pay(banks_failure.clone()).await;
    assert!(matches!(copy, Err(Error::Refused(_))), "{copy:?}");

    for late in [operators_failure, banks_failure] {
        let answer = named_payer.pay(late).await;
        assert!(matches!(answer, Err(Error::Refused(_))), "{answer:?}");
    }
    named_payee.pay(hold.post(10)).await.unwrap_err();
    assert_eq!(received_by_bank_2(&cluster).await, 11_111);
}

#[tokio::test]
async fn a_bank_marks_only_itself_and_only_for_the_present_incarnation() {
    let mut cluster = three_banks().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    let old = pay(1, 2, 10);
    let first = lose_after(&mut cluster, kept).await;
    let incarnation = lose_after(&mut cluster, kept).await;
    let bank = |line: &str| run_as(&cluster, "bank-1", line);
    let mark = format!("limits set --reconciled {incarnation}");

    bank(&format!("limits set --reconciled {first}")).assert_fails(1, "is not in incarnation");
    bank(&format!("{mark} --bank 2")).assert_fails(1, "only the operator");
    bank(&format!("{mark} --bank 1 --open-holds 5")).assert_fails(1, "only the operator");
    bank("limits set --open-holds 5").assert_fails(2, "--bank or --default");
    bank("limits set --reconciled default").assert_fails(3, "");
    cluster.certs("--dir certs --issue bank-1-readonly");
    run_as(&cluster, "bank-1-readonly", &mark).assert_fails(1, "only the operator");

    let client = cluster
        .client_as("certs/bank-1")
        .in_incarnation(incarnation);
    assert_waits(client.pay(old.clone()).await, "bank 1");
    bank(&format!("{mark} --default")).assert_ok();
    assert_waits(client.pay(old.clone()).await, "the operator");
    operate(&cluster, &mark).assert_ok();
    client.pay(old).await.unwrap();
}

#[tokio::test]
async fn one_command_marks_everyone_who_was_not_already_waiting() {
    let mut cluster = three_banks().await;
    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    let old = [pay(1, 2, 10), pay(2, 1, 10), pay(3, 1, 10)];
    let first = lose_after(&mut cluster, kept).await;
    operate(&cluster, &format!("limits set --reconciled {first}")).assert_ok();
    operate(
        &cluster,
        &format!("limits set --reconciled {first} --bank 1,3"),
    )
    .assert_ok();

    let kept = cluster.client().pay(pay(1, 2, 1)).await.unwrap();
    let second = lose_after(&mut cluster, kept).await;
    let mark = |since| format!("limits set --reconciled {second} --marked-since {since}");
    operate(&cluster, &mark(first)).assert_ok();
    let client = cluster.client().in_incarnation(second);
    client.pay(old[0].clone()).await.unwrap();
    client.pay(old[2].clone()).await.unwrap();
    assert_waits(client.pay(old[1].clone()).await, "bank 2");

    operate(&cluster, &mark(0)).assert_ok();
    client.pay(old[1].clone()).await.unwrap();
}

fn write_file(cluster: &Cluster, name: &str, lines: &str) {
    let text = format!("kind,id,from,to,amount,hold_id,linked\n{lines}");
    fs::write(cluster.root().join(name), text).unwrap();
}

/// A line that voids `hold` on account 1, and is linked to the next.
fn linked_void(hold: Uuid) -> String {
    format!("void,{},1,2,1,{hold},true\n", Uuid::new_v4())
}

#[tokio::test]
async fn an_import_cancels_a_line_that_another_sender_has_claimed() {
    let mut cluster = three_banks().await;
    let hold = Transfer::hold(AccountId(1), AccountId(2), 1, HOUR);
    let bank = cluster.client_as("certs/bank-1");
    let kept = bank.pay(hold.clone()).await.unwrap();
    let failure = pay(1, 2, 100);
    let incarnation = lose_after(&mut cluster, kept).await;
    let mark = format!("limits set --reconciled {incarnation}");
    let import = |holder: &str, lines: String| {
        write_file(&cluster, "file.csv", &lines);
        let line = format!("import file.csv --incarnation {incarnation}");
        run_as(&cluster, holder, &line)
    };
    run_as(&cluster, "bank-1", &mark).assert_ok();
    import("bank-1", line_of(&failure)).assert_fails(1, "until the operator has");

    // Behind the void of an open hold, the line could be paid.
    import("operator", linked_void(hold.id) + &line_of(&failure))
        .assert_fails(2, "bank 1 has begun");
    import("operator", linked_void(Uuid::new_v4()) + &line_of(&failure))
        .assert_fails(3, "2 of 2 lines were refused");

    operate(&cluster, &mark).assert_ok();
    import("bank-1", line_of(&failure));
    assert_eq!(received_by_bank_2(&cluster).await, 0);
}

/// Each of the two senders places a hold, which the other voids and replaces.
#[tokio::test]
async fn a_lost_hold_stays_voided_if_whoever_saw_the_void_cancels_it() {
    assert!(section(BANKS_PAGE, "After a restore").contains("whoever sent it"));
    assert!(section(OPERATORS_PAGE, "What the banks must do").contains("whoever sent it"));
    let mut cluster = three_banks().await;
    let both = [cluster.client(), cluster.client_as("certs/bank-1")];
    let kept = both[0].pay(pay(1, 2, 1)).await.unwrap();
    let mut lost = Vec::new();
    for (placer, voider, amount) in [(0, 1, 10), (1, 0, 100)] {
        let hold = Transfer::hold(AccountId(1), AccountId(2), amount, HOUR);
        both[placer].pay(hold.clone()).await.unwrap();
        let entry = both[voider].transfer(hold.id).await.unwrap().unwrap();
        let copy = entry.transfer().unwrap().clone();
        let replacement = pay(1, 2, amount);
        both[voider].pay(copy.void()).await.unwrap();
        both[voider].pay(replacement.clone()).await.unwrap();
        lost.push((placer, voider, hold, copy, replacement));
    }
    let incarnation = lose_after(&mut cluster, kept).await;

    let both = both.map(|it| it.in_incarnation(incarnation));
    for (_, voider, _, copy, _) in &lost {
        cancel(&both[*voider], copy).await;
    }
    let mark = format!("limits set --reconciled {incarnation}");
    for holder in ["operator", "bank-1", "bank-2"] {
        run_as(&cluster, holder, &mark).assert_ok();
    }
    let payee = (cluster.client_as("certs/bank-2")).in_incarnation(incarnation);
    for (placer, voider, hold, _, replacement) in lost {
        both[voider].pay(replacement).await.unwrap();
        both[placer].pay(hold.clone()).await.unwrap_err();
        payee.pay(hold.post(hold.amount)).await.unwrap_err();
    }
    assert_eq!(received_by_bank_2(&cluster).await, 111);
}

/// Bug S722.
#[tokio::test]
async fn a_silent_bank_stops_only_its_own_lines_of_a_file_and_those_that_need_them() {
    let mut cluster = three_banks().await;
    let no_overdraft = vec![Account::new(AccountId(4), 1, "GBP")];
    let opened = cluster.client().create_accounts(no_overdraft).await;
    opened.unwrap().all_accepted().unwrap();
    let kept = cluster.client().pay(pay(1, 4, 30)).await.unwrap();
    let lines = [
        pay(1, 2, 500),
        pay(2, 1, 1),
        pay(2, 4, 100),
        // Account 4 has the funds for this, but not for the next.
        pay(4, 2, 20),
        pay(4, 2, 70),
        pay(1, 2, 2000),
        pay(2, 1, 3),
    ];
    write_file(&cluster, "file.csv", &lines.map(|it| line_of(&it)).concat());
    let incarnation = lose_after(&mut cluster, kept).await;
    let mark = format!("limits set --reconciled {incarnation}");
    operate(&cluster, &mark).assert_ok();
    operate(&cluster, &format!("{mark} --bank 1")).assert_ok();

    operate(&cluster, "import file.csv").assert_fails(1, "nothing has moved");
    let import = format!("import file.csv --incarnation {incarnation}");
    for accepted in ["3 accepted, 0", "0 accepted, 3"] {
        let ran = operate(&cluster, &import);
        let summary = format!("{accepted} accepted earlier, 0 refused, 4 undecided");
        assert!(ran.stdout.contains(&summary), "{ran:#?}");
        ran.assert_fails(5, "until bank 2 has");
        assert_eq!(received_by_bank_2(&cluster).await, 2520);
    }

    run_as(&cluster, "bank-2", &mark).assert_ok();
    operate(&cluster, &import).assert_ok();
    assert_eq!(received_by_bank_2(&cluster).await, 2590 - 104);
}

#[tokio::test]
async fn a_line_that_needs_room_under_a_cap_from_a_silent_banks_line_is_held_back_too() {
    let mut cluster = three_banks().await;
    let cap = Control::SetNetDebitCap {
        bank: 1,
        currency: "GBP".into(),
        cap: Some(50),
    };
    let capped = cluster.client().apply_controls(vec![cap]).await;
    let kept = capped.unwrap().all_accepted().unwrap();
    let lines = [pay(3, 1, 100), pay(1, 2, 40), pay(1, 2, 80)];
    write_file(&cluster, "file.csv", &lines.map(|it| line_of(&it)).concat());
    let incarnation = lose_after(&mut cluster, kept).await;
    let mark = format!("limits set --reconciled {incarnation}");
    operate(&cluster, &mark).assert_ok();
    operate(&cluster, &format!("{mark} --bank 1")).assert_ok();

    let import = format!("import file.csv --incarnation {incarnation}");
    operate(&cluster, &import).assert_fails(5, "2 lines were held back");
    assert_eq!(received_by_bank_2(&cluster).await, 40);
    run_as(&cluster, "bank-3", &mark).assert_ok();
    operate(&cluster, &import).assert_ok();
    assert_eq!(received_by_bank_2(&cluster).await, 120);
}

/// Bugs U23 and U25.
#[tokio::test]
async fn a_bank_that_asks_about_its_feeds_incarnation_still_learns_of_a_lost_payment() {
    let mut cluster = three_banks().await;
    let bank = cluster.client_as("certs/bank-1");
    let kept = bank.pay(pay(1, 2, 1)).await.unwrap();
    let lost = pay(1, 2, 10);
    bank.pay(lost.clone()).await.unwrap();
    let first = lose_after(&mut cluster, kept).await;
    assert_eq!(bank.last_kept_position(first).await.unwrap(), Some(kept));

    let marked = cluster.client_as("certs/bank-2");
    let mark = |incarnation| format!("limits set --reconciled {incarnation}");
    run_as(&cluster, "bank-2", &mark(first)).assert_ok();
    let kept_later = marked.pay(pay(2, 3, 1)).await.unwrap();
    let second = lose_after(&mut cluster, kept_later).await;
    operate(&cluster, &mark(second)).assert_ok();
    for asked in [first, second] {
        assert_eq!(bank.last_kept_position(asked).await.unwrap(), Some(kept));
        let answer = marked.last_kept_position(asked).await.unwrap();
        assert_eq!(answer, Some(kept_later));
    }

    let resending = bank.in_incarnation(second);
    let refusal = resending.pay(lost.clone()).await.unwrap_err();
    assert!(refusal.to_string().contains("until bank 1 has"));
    run_as(&cluster, "bank-1", &mark(second)).assert_ok();
    let paid = resending.pay(lost).await.unwrap();
    assert!(bank.last_kept_position(second).await.unwrap() >= Some(paid));
}
