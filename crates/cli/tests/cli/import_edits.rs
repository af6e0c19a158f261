//! After any edit, kill and rerun, `mendlog import` has paid each line once, or stops and says why.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::io::{BufRead, BufReader, Read};
use std::process::{Command, Stdio};
use std::time::SystemTime;

use mendlog_client::{AccountId, Outcome, Transfer, Uuid, new_transfer_id};
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rand::{RngExt, SeedableRng};

use crate::cluster::{Cluster, Ran};
use crate::id_window::{forget, with_short_window_and_banks};
use crate::import_again::balance;
use crate::payments::with_accounts;
use crate::scheme::run_as;

const HEADER: &str = "id,from,to,amount,kind,reference\n";

fn import(cluster: &Cluster, flags: &str, lines: &str) -> Ran {
    fs::write(cluster.root().join("pay.csv"), format!("{HEADER}{lines}")).unwrap();
    cluster.run(format!("import pay.csv {flags}").trim())
}

fn import_as(cluster: &Cluster, holder: &str, flags: &str, lines: &str) -> Ran {
    fs::write(cluster.root().join("pay.csv"), format!("{HEADER}{lines}")).unwrap();
    run_as(cluster, holder, &format!("import pay.csv {flags}"))
}

/// Kills an import when it has sent `head`, and not `tail`. Between them is a request's worth of new
/// lines whose refusals fill the pipe. Returns the import's message if it stopped by itself.
fn kill_between(cluster: &Cluster, flags: &str, head: &str, tail: &str) -> Result<(), String> {
    let amount = 1 + Uuid::new_v4().as_u64_pair().1 % 1_000_000_000_000;
    let refused = format!(",1,99,{amount},pay,x\n").repeat(2000);
    let text = format!("{HEADER}{head}{refused}{tail}");
    fs::write(cluster.root().join("pay.csv"), text).unwrap();
    let mut command = cluster.command();
    command.args(["import", "pay.csv"]).args(flags.split(' '));
    command.stdout(Stdio::null()).stderr(Stdio::piped());
    let mut run = command.spawn().unwrap();
    let mut messages = BufReader::with_capacity(1, run.stderr.take().unwrap());
    let mut said = String::new();
    messages.read_line(&mut said).unwrap();
    if said.starts_with("line ") {
        run.kill().unwrap();
        run.wait().unwrap();
        assert!(said.contains("refused: no such"), "{said}");
        return Ok(());
    }
    messages.read_to_string(&mut said).unwrap();
    assert_eq!(run.wait().unwrap().code(), Some(2), "{said}");
    Err(said)
}

const TAKE_OVER: &str = "--take-over 999999999";

#[tokio::test]
async fn a_rewritten_reference_does_not_revive_a_refused_line() {
    let cluster = with_accounts(1).await;
    let run = |references: &[&str]| {
        let lines = references.iter().map(|it| format!(",1,9,500,pay,{it}\n"));
        import(&cluster, "--name may", &String::from_iter(lines))
    };
    run(&["a", "b", "c", "000417"]).assert_fails(3, "4 of 4 lines were refused");
    let opened = mendlog_client::Account {
        id: AccountId(9),
        ..cluster
            .client()
            .account(AccountId(2))
            .await
            .unwrap()
            .unwrap()
            .account
    };
    cluster
        .client()
        .create_accounts(vec![opened])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();

    run(&["a", "b", "c", "417"]).assert_fails(2, "line 5: only its reference differs");
    assert_eq!(balance(&cluster, 9).await, 0);
    run(&["a", "b", "c", "000417", "418"]).assert_fails(7, "4 of 5 lines were refused");
    import(&cluster, "--name may", ",1,9,20,pay,000417\n").assert_ok();
    assert_eq!(balance(&cluster, 9).await, 520);
}

#[tokio::test]
async fn an_added_reference_does_not_revive_a_refused_line() {
    let cluster = with_accounts(1).await;
    let run = |line| import(&cluster, "--name may", line);
    run(",1,9,500,pay,\n").assert_fails(3, "1 of 1 lines were refused");
    run(",1,9,500,pay,Invoice 88\n").assert_fails(2, "only its reference differs");
}

#[tokio::test]
async fn an_import_that_meets_the_limit_of_undated_ids_is_unfinished() {
    let cluster = with_short_window_and_banks().await;
    forget(&cluster).await;
    let limit = |ids: u32| {
        run_as(
            &cluster,
            "operator",
            &format!("limits set --bank 1 --undated-ids {ids}"),
        )
        .assert_ok();
    };
    let line = format!("{},1,2,5,pay,\n", Uuid::new_v4());
    // The lowest limits stop the import at its markers, before it has a summary.
    let mut runs = (0..20).map(|ids| {
        limit(ids);
        import_as(&cluster, "bank-1", "--json", &line)
    });
    let ran = runs.find(|it| !it.stdout.is_empty()).unwrap();
    assert!(!ran.stderr.contains("is final"), "{}", ran.stderr);
    ran.assert_fails(5, "have not used their IDs");
    limit(99);
    let before = balance(&cluster, 2).await;
    import_as(&cluster, "bank-1", "--json", &line).assert_ok();
    assert_eq!(balance(&cluster, 2).await, before + 5);
}

#[tokio::test]
async fn an_imported_post_gets_its_holds_reference() {
    let cluster = with_accounts(1).await;
    let timeout = std::time::Duration::from_secs(900);
    let hold = Transfer::hold(AccountId(1), AccountId(2), 5, timeout).with_reference("Invoice 7");
    cluster.client().pay(hold.clone()).await.unwrap();
    let file = format!("from,to,amount,kind,hold_id\n1,2,5,post,{}\n", hold.id);
    fs::write(cluster.root().join("post.csv"), file).unwrap();
    cluster.run("import post.csv --name posts").assert_ok();

    let statement = cluster
        .client()
        .statement(AccountId(1), None, 1)
        .await
        .unwrap();
    let post = statement.entries[0].transfer().unwrap();
    assert_eq!(post.kind.hold_id(), Some(hold.id));
    assert_eq!(post.reference, hold.reference, "the post has no reference");
    let again = cluster.run("import post.csv --name posts").assert_ok();
    assert!(again.contains("1 accepted earlier"), "{again}");
}

#[tokio::test]
async fn a_rerun_finishes_a_file_whose_first_post_was_logged_without_its_holds_reference() {
    let cluster = with_accounts(1).await;
    let client = cluster.client();
    let timeout = std::time::Duration::from_secs(900);
    let hold = || Transfer::hold(AccountId(1), AccountId(2), 5, timeout).with_reference("Rent");
    let pairs = [hold(), hold()].map(|it| (it.post(5).with_reference(""), it));
    let mut file = "id,from,to,amount,kind,timeout_seconds,hold_id,reference\n".to_owned();
    for (post, hold) in &pairs {
        file += &format!("{},1,2,5,hold,900,,Rent\n", hold.id);
        file += &format!("{},1,2,5,post,,{},\n", post.id, hold.id);
    }
    fs::write(cluster.root().join("posts.csv"), file).unwrap();
    let (post, hold) = pairs[0].clone();
    client
        .submit(vec![hold, post])
        .await
        .unwrap()
        .all_accepted()
        .unwrap();

    for summary in ["2 accepted, 2 accepted earlier", "4 accepted earlier"] {
        let said = cluster.run("import posts.csv").assert_ok();
        assert!(said.contains(summary), "{said}");
    }
    let post = client.transfer(pairs[1].0.id).await.unwrap().unwrap();
    assert_eq!(post.transfer().unwrap().reference, "Rent");
    assert_eq!(balance(&cluster, 2).await, 10);
}

#[tokio::test]
async fn a_fund_line_does_not_take_the_id_of_a_paid_line() {
    let cluster = with_accounts(1).await;
    let [pay, fund] = [",1,2,500,pay,\n", ",1,2,500,fund,\n"];
    import(&cluster, "--name may", pay).assert_ok();
    let above = import(&cluster, "--name may", &format!("{fund}{pay}"));
    assert_eq!(balance(&cluster, 2).await, 500);
    above.assert_fails(2, "line 2: it would take the ID of a pay line");
    import(&cluster, "--name may", &format!("{pay}{fund}")).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 1000);
}

#[tokio::test]
async fn a_paid_line_whose_id_is_dropped_or_replaced_stops_the_import() {
    let cluster = with_short_window_and_banks().await;
    let with_id = |reference: &str| format!("{},1,2,70,,{reference}\n", new_transfer_id());
    let holders = ["bank-1", "operator"];
    for first in holders {
        let run = |lines: &str| import_as(&cluster, first, &format!("--name {first}"), lines);
        run(",1,3,1,,Fee\n").assert_ok();
        run(&with_id(first).replace(",70,", &format!(",{},", first.len()))).assert_ok();
    }
    for is_after_window in [false, true] {
        if is_after_window {
            forget(&cluster).await;
        }
        for (first, second) in holders
            .into_iter()
            .flat_map(|it| holders.map(|by| (it, by)))
        {
            for lines in [format!(",1,2,70,,{first}\n"), with_id(first)] {
                import_as(&cluster, second, &format!("--name {first}"), &lines)
                    .assert_fails(2, "line 2: it resembles");
            }
        }
    }
    assert_eq!(balance(&cluster, 2).await, 14);

    // A similar payment that the name did not make is no obstacle.
    import_as(&cluster, "bank-1", "--name other", &with_id("Gas")).assert_ok();
    import_as(&cluster, "bank-1", "--name bank-1", &with_id("Gas")).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 154);
}

#[tokio::test]
async fn a_column_of_ids_that_has_slipped_by_a_row_stops_the_import() {
    let cluster = with_accounts(1).await;
    let [first, second] = [new_transfer_id(), new_transfer_id()];
    import(&cluster, "", &format!("{first},1,2,70,,Rent\n")).assert_ok();
    let slipped = format!("{first},1,3,5,,Gas\n{second},1,2,70,,Rent\n");
    import(&cluster, "", &slipped).assert_fails(2, "line 3: it resembles");
    assert_eq!(balance(&cluster, 2).await, 70);
}

#[tokio::test]
async fn an_unsent_line_is_not_taken_for_an_identical_one_that_a_killed_run_paid() {
    let cluster = with_accounts(1).await;
    let flags = format!("--name may {TAKE_OVER}");
    let fees = |count| ",1,2,900,,Fee\n".repeat(count);
    for unsent in [1, 2] {
        kill_between(&cluster, &flags, &fees(1), &fees(unsent)).unwrap();
        for _ in 0..2 {
            import(&cluster, &flags, &fees(unsent))
                .assert_fails(2, &format!("1 ran and {unsent} did not"));
        }
    }
    import(&cluster, &flags, &fees(3)).assert_ok();
    import(&cluster, &flags, &fees(1)).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 2700);
}

#[tokio::test]
async fn a_fast_clock_uses_up_no_line() {
    let cluster = with_accounts(1).await;
    let line = ",1,2,70,,Rent\n";
    import(&cluster, "--name may --dry-run", line).assert_ok();
    let fast = crate::open_clocks::skew(&mut Command::new(env!("CARGO_BIN_EXE_mendlog")), "+2h")
        .args(["import", "pay.csv", "--name", "may", "--deadline", "5m"])
        .args(["--addresses", &cluster.addresses().join(",")])
        .current_dir(cluster.root())
        .output()
        .unwrap();
    import(&cluster, "--name may", line).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 70);
    let said = String::from_utf8(fast.stderr).unwrap();
    assert!(said.contains("this machine's clock"), "{said}");
}

/// The ID that every release derives for the first line, or the marker, with these contents.
fn derived_id(contents: &str) -> Uuid {
    let key = blake3::hash(contents.as_bytes());
    let hash = blake3::keyed_hash(key.as_bytes(), &1_u64.to_le_bytes());
    uuid::Builder::from_custom_bytes(*hash.as_bytes().first_chunk().unwrap()).into_uuid()
}

/// Sends the line `1,2,5,000417` of "may" over gRPC, as a release before 0.4.0 does if `agent` is empty.
fn send_old_line(cluster: &Cluster, method: &str, agent: &str) {
    let text = |field: u8, value: &[u8]| [&[field << 3 | 2, value.len() as u8], value].concat();
    let id = |id: Uuid| text(1, id.to_string().as_bytes());
    let line = id(derived_id("3,may,0,0,1,2,5,000417"));
    let transfer = [
        line,
        vec![3 << 3, 1, 4 << 3, 2, 5 << 3, 5],
        text(9, b"000417"),
    ]
    .concat();
    let request = [id(Uuid::new_v4()), vec![2 << 3, 1], text(3, &transfer)].concat();
    let frame = [vec![0, 0, 0, 0, request.len() as u8], request].concat();
    let address = cluster.address(0);
    let mut curl = Command::new("curl");
    curl.args(["--http2-prior-knowledge", "--user-agent", agent])
        .args(["--header", "content-type: application/grpc"])
        .args(["--data-binary", "@-"])
        .arg(format!("{address}/mendlog.v1.LedgerService/{method}"));
    crate::curl::fetch(&mut curl, &frame).unwrap();
}

#[tokio::test]
async fn a_command_from_before_0_4_0_pays_no_altered_line() {
    let cluster = with_accounts(1).await;
    import(&cluster, "--name may", ",1,2,5,pay,417\n").assert_ok();
    for method in ["CreateTransfers", "StreamTransfers"] {
        send_old_line(&cluster, method, "");
        assert_eq!(balance(&cluster, 2).await, 5, "the line was paid twice");
    }
    // Any other program may have version 8 IDs.
    send_old_line(&cluster, "StreamTransfers", "grpc-go/1.70.0");
    assert_eq!(balance(&cluster, 2).await, 10);
}

#[tokio::test]
async fn the_limit_of_undated_ids_is_named_wherever_an_import_meets_it() {
    // From level 6 a hundred such entries fit or fail together, so the limit cannot be aimed at each.
    let cluster = crate::id_window::with_short_window_banks_and(["--max-level=5".into()]).await;
    forget(&cluster).await;
    let mut said = String::new();
    let file = String::from_iter((0..100).map(|it| format!(",1,2,1,pay,e{it}\n")));
    for limit in 0..20 {
        let set = format!("limits set --bank 1 --undated-ids {limit}");
        run_as(&cluster, "operator", &set).assert_ok();
        let ran = import_as(&cluster, "bank-1", "--name may", &file);
        if ran.code == Some(0) {
            break;
        }
        assert!(ran.stderr.contains("of undated IDs"), "{}", ran.stderr);
        said += &ran.stderr;
    }
    assert!(said.contains("for want of the import's turn"), "{said}");
    assert!(said.contains("the end of an import's turn"), "{said}");
    run_as(&cluster, "operator", "limits set --bank 1 --undated-ids 99").assert_ok();
    let longer = file + ",1,2,70,pay,Gas\n";
    import_as(&cluster, "bank-1", "--name may", &longer).assert_ok();
    assert_eq!(balance(&cluster, 2).await, 170);
}

#[tokio::test]
async fn each_plain_line_counts_as_an_undated_id_and_is_kept_for_good() {
    let cluster = with_short_window_and_banks().await;
    forget(&cluster).await;
    run_as(
        &cluster,
        "operator",
        "limits set --bank 1 --undated-ids 600",
    )
    .assert_ok();
    let lines = Vec::from_iter((0..500).map(|it| format!(",1,2,1,pay,e{it}\n")));
    let ran = import_as(&cluster, "bank-1", "--name may", &lines.concat());
    assert!(!ran.stderr.contains("undated"), "plain lines met the limit");
    ran.assert_ok();

    forget(&cluster).await;
    let line = Transfer::new(AccountId(1), AccountId(2), 1)
        .with_reference("e7")
        .with_id_and_date(derived_id("3,may,0,0,1,2,1,e7"), SystemTime::now());
    let bank = cluster.client_as("certs/bank-1");
    bank.pay(line).await.unwrap();
    assert_eq!(balance(&cluster, 2).await, 500);
    // The name's marker, the claim, and the start and end of the turn count too.
    assert_eq!(bank.limits(None).await.unwrap()[0].undated_ids, 500 + 4);
}

/// One payment that the user means to make, whatever becomes of its line.
#[derive(Clone, Debug)]
struct Line {
    id: Option<Uuid>,
    /// Decides the amount and the reference. Lines often share it.
    item: u64,
    is_funding: bool,
    is_rewritten: bool,
    is_paid: bool,
}

fn text_of(lines: &[Line], account: u64) -> String {
    let mut text = String::new();
    for line in lines {
        let id = line.id.map(|it| it.to_string()).unwrap_or_default();
        let kind = if line.is_funding { "fund" } else { "pay" };
        let zeros = if line.is_rewritten { "" } else { "000" };
        writeln!(text, "{id},1,{account},{0},{kind},{zeros}{0}", line.item).unwrap();
    }
    text
}

/// Makes one edit. The paid lines that it takes out go to `removed`.
fn edit(file: &mut Vec<Line>, removed: &mut Vec<Line>, with_ids: f64, random: &mut StdRng) {
    let kind = match file.iter().all(|it| it.is_paid) {
        _ if file.is_empty() => 9,
        false if random.random_bool(0.5) => 0,
        _ => random.random_range(0..10),
    };
    match kind {
        0 => removed.extend(file.extract_if(.., |it| it.is_paid)),
        1 => file.shuffle(random),
        2 => file.iter_mut().for_each(|it| it.id = None),
        3 => file
            .iter_mut()
            .for_each(|it| it.id = Some(new_transfer_id())),
        4 => {
            let index = random.random_range(0..file.len());
            removed.extend(Some(file.remove(index)).filter(|it| it.is_paid));
        }
        5 => file
            .iter_mut()
            .for_each(|it| it.is_rewritten |= it.id.is_none()),
        _ => {
            for _ in 0..random.random_range(1..=4) {
                // To put back a paid line is not to ask for another payment.
                let mut items = random.random_range(1..=3)..;
                let item = items.find(|&item| removed.iter().all(|it| it.item != item));
                let line = Line {
                    id: random.random_bool(with_ids).then(new_transfer_id),
                    item: item.unwrap(),
                    is_funding: random.random_bool(0.2),
                    is_rewritten: false,
                    is_paid: false,
                };
                file.insert(random.random_range(0..=file.len()), line);
            }
        }
    }
}

/// Nothing tells identical lines apart, so a run that is killed among them has paid the first ones.
fn put_paid_first(file: &mut [Line]) {
    let text = |line: &Line| text_of(std::slice::from_ref(line), 0);
    for index in 0..file.len() {
        let is_unpaid_twin = |it: &Line| !it.is_paid && text(it) == text(&file[index]);
        if let Some(twin) = file[..index].iter().position(is_unpaid_twin) {
            file.swap(twin, index);
        }
    }
}

/// Each step edits the file, and runs it to its end or kills it. An edit that stops the import is
/// undone. The last step runs the file unchanged, which must finish it. `IMPORT_SEEDS` runs more seeds.
#[tokio::test]
async fn after_any_edit_kill_and_rerun_each_line_is_paid_once_or_the_import_says_why_not() {
    const STEPS: usize = 8;
    let seeds = std::env::var("IMPORT_SEEDS").map_or(18, |it| it.parse().unwrap());
    let cluster = with_accounts(1).await;
    let client = cluster.client();
    let mut endings = BTreeSet::new();
    for seed in 0..seeds {
        let random = &mut StdRng::seed_from_u64(seed);
        let with_ids = [0.0, 0.3, 1.0][seed as usize % 3];
        let account = 100 + seed;
        let open = format!("account create {account} --bank 2 --currency GBP");
        cluster.run(&open).assert_ok();
        let flags = format!("--name {seed} {TAKE_OVER}");
        let mut file = Vec::new();
        let mut removed = Vec::new();
        let mut story = format!("seed {seed}\n");
        for step in 1..=STEPS {
            let before = (file.clone(), removed.clone());
            if step < STEPS {
                edit(&mut file, &mut removed, with_ids, random);
            }
            put_paid_first(&mut file);
            let is_killed = step < STEPS && random.random_bool(0.35);
            let mut reached = file.len();
            let ended = if is_killed {
                reached = random.random_range(0..=file.len());
                let [head, tail] =
                    [&file[..reached], &file[reached..]].map(|it| text_of(it, account));
                kill_between(&cluster, &flags, &head, &tail)
            } else {
                let ran = import(&cluster, &flags, &text_of(&file, account));
                assert!(matches!(ran.code, Some(0 | 2)), "{story}{}", ran.stderr);
                (ran.code == Some(0)).then_some(()).ok_or(ran.stderr)
            };
            let text = text_of(&file, account);
            writeln!(story, "{text}up to line {reached}: {ended:?}\n").unwrap();
            endings.insert((is_killed, ended.is_ok()));
            match ended {
                Ok(()) => file[..reached].iter_mut().for_each(|it| it.is_paid = true),
                Err(said) => {
                    assert!(said.contains("\n  line ") && step < STEPS, "{story}");
                    (file, removed) = before;
                }
            }

            let statement = client.statement(AccountId(account), None, 1000).await;
            let mut entries = statement.unwrap().entries;
            entries.retain(|it| it.outcome == Some(Outcome::Accepted));
            let transfers = entries.iter().filter_map(|it| it.transfer());
            let mut paid: Vec<_> = transfers.map(|it| (it.amount, it.funding)).collect();
            let lines = file.iter().chain(&removed).filter(|it| it.is_paid);
            let mut meant: Vec<_> = lines.map(|it| (it.item, it.is_funding)).collect();
            paid.sort_unstable();
            meant.sort_unstable();
            assert_eq!(paid, meant, "{story}");
        }
    }
    assert_eq!(endings.len(), 4, "{endings:?}");
}

#[tokio::test]
async fn an_unchanged_chain_that_another_sender_has_run_is_not_called_altered() {
    let cluster = Cluster::secure(1).await;
    let chain = "from,to,amount,linked\n1,3,100,true\n3,2,100,\n";
    fs::write(cluster.root().join("fx.csv"), chain).unwrap();
    let import = |holder, name| run_as(&cluster, holder, &format!("import fx.csv --name {name}"));
    let says = |sender, fate| {
        format!(
            "{sender} has already sent this chain's lines that debit bank 1, and they were {fate}"
        )
    };
    import("bank-1", "may").assert_fails(3, "2 of 2 lines were refused");
    import("operator", "may").assert_fails(2, &says("bank 1", "refused"));
    import("operator", "june").assert_ok();
    import("bank-1", "june").assert_fails(2, &says("the operator", "paid"));
    assert_eq!(balance(&cluster, 2).await, 100);
}
