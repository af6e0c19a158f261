//! Payments that are repeated after their IDs have left the window, on a real replica.

use std::fs;
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use mendlog_client::{AccountId, Error, Outcome, Search, Transfer, Uuid};
use rustix::process::Signal;

use crate::cluster::{Cluster, Ran, eventually, signal};
use crate::load::pay_all;
use crate::payments::{balance, json_of};
use crate::scheme::run_as;

/// One replica with an archive, an ID window of two seconds and 1,000 entries, and accounts 1 to 4.
async fn with_short_window() -> Cluster {
    with_short_window_and([]).await
}

/// Like [`with_short_window_and`], with no accounts.
pub async fn empty_with_short_window(flags: impl IntoIterator<Item = String>) -> Cluster {
    let mut cluster = Cluster::unformatted(1, &["--geometry=tiny"]);
    let mut format = cluster.member("format", 0);
    Ran::of(format.args(["--replicas=1", "--id-window=2s,1000"])).assert_ok();
    let archive = cluster.root().join("archive");
    fs::create_dir(&archive).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", archive.display()),
        "--keep=0s".into(),
    ]);
    cluster.add_flags(flags);
    cluster.start([0]).settle().await;
    cluster
}

async fn with_short_window_and(flags: impl IntoIterator<Item = String>) -> Cluster {
    let cluster = empty_with_short_window(flags).await;
    for account in 1..=4 {
        let open =
            format!("account create {account} --bank 1 --currency GBP --overdraft-limit 99999999");
        cluster.run(&open).assert_ok();
    }
    cluster
}

/// Makes payments from account 3 to account 4, which the tests do not check, until everything
/// logged so far has left the ID window.
pub async fn forget(cluster: &Cluster) {
    let client = cluster.client();
    let marker = Transfer::new(AccountId(3), AccountId(4), 1);
    let start = client.pay(marker.clone()).await.unwrap();
    eventually(async || {
        // An epoch is counted in blocks. With its reference, a compact transfer takes 46 bytes.
        let payment =
            |_| Transfer::new(AccountId(3), AccountId(4), 1).with_reference("f".repeat(21));
        let filling = (0..10_000).map(payment);
        let position = cluster.replica(0).status().await.unwrap().commit_position;
        // Stop sending in bulk after about four epochs of entries. From then on the ID window only
        // needs time to pass.
        if position < start + 350_000 {
            pay_all(&client, filling.collect()).await;
        }
        match client.transfer(marker.id).await {
            Ok(None) => Ok(()),
            found => Err(format!("{found:?}")),
        }
    })
    .await;
}

#[tokio::test]
async fn commands_that_are_run_again_after_the_window_pay_nothing_twice() {
    run_commands_again_after_the_window(with_short_window().await).await;
}

async fn run_commands_again_after_the_window(cluster: Cluster) {
    let before = SystemTime::now();
    let date = humantime::format_rfc3339(before);
    let [undated, dated, hold] = [(); 3].map(|()| Uuid::new_v4());
    fs::write(
        cluster.root().join("pay.csv"),
        "from,to,amount\n1,2,100\n1,2,100\n",
    )
    .unwrap();
    let commands = [
        format!("pay --from 1 --to 2 --amount 1 --id {undated}"),
        format!("pay --from 1 --to 2 --amount 10 --id {dated} --created-at {date}"),
        format!("hold --from 1 --to 2 --amount 5000 --timeout 1h --id {hold}"),
        "import pay.csv --name may".to_owned(),
        format!("import pay.csv --name june --created-at {date}"),
    ];
    for command in &commands {
        cluster.run(command).assert_ok();
    }
    let client = cluster.client();
    let minted = Transfer::new(AccountId(1), AccountId(2), 1000);
    let minted_id = minted.id;
    client.pay(minted.clone()).await.unwrap();
    assert_eq!(balance(&cluster, 2), 1411);
    forget(&cluster).await;

    for command in &commands {
        let said = cluster.run(command).assert_ok();
        assert!(
            said.contains("already") || said.contains("2 accepted earlier"),
            "{command}: {said}"
        );
    }
    let other = format!("pay --from 1 --to 2 --amount 2 --id {undated}");
    cluster.run(&other).assert_fails(6, "already used");
    client.pay(minted.clone()).await.unwrap();
    assert!(
        client.resubmit(&[minted]).await.unwrap()[0]
            .accepted()
            .is_ok()
    );
    assert_eq!(balance(&cluster, 2), 1411);

    // `minted` now has a refusal in the window, which must not hide its payment.
    for id in [undated, dated, minted_id] {
        assert_eq!(
            json_of(&cluster, &format!("lookup {id}"))["outcome"],
            "accepted"
        );
        cluster
            .run(&format!("lookup {id} --until 2020-01-01"))
            .assert_fails(6, "does not show");
    }
    cluster
        .run(&format!("lookup {}", Uuid::new_v4()))
        .assert_fails(4, "there is no transfer");
    let found = json_of(&cluster, &format!("lookup {undated} --since {date}"));
    assert_eq!(found["outcome"], "accepted");
    let too_early = Search {
        until: Some(before - Duration::from_secs(1)),
        ..Search::default()
    };
    let found = client
        .search_transfers(too_early, &[undated])
        .await
        .unwrap();
    assert!(found.entries.is_empty() && found.not_in_window.is_empty());

    // A payment with a new ID is still accepted if it has no date or a current one, but is refused
    // if its date is before the ID window. The old hold can still be posted.
    let new = || format!("pay --from 1 --to 2 --amount 10000 --id {}", Uuid::new_v4());
    cluster.run(&new()).assert_ok();
    cluster
        .run("pay --from 1 --to 2 --amount 10000")
        .assert_ok();
    cluster
        .run(&format!("{} --created-at {date}", new()))
        .assert_fails(6, "ID window");
    cluster.run(&format!("post {hold}")).assert_ok();
    assert_eq!(balance(&cluster, 2), 26_411);
}

fn pay_dated_now(cluster: &Cluster, id: impl std::fmt::Display, flags: &str) -> Ran {
    let now = humantime::format_rfc3339(SystemTime::now());
    cluster.run(&format!(
        "pay --from 1 --to 2 --amount 1 --id {id} --created-at {now} {flags}"
    ))
}

fn pay_named_now(cluster: &Cluster, id: Uuid) -> Ran {
    let now = humantime::format_rfc3339(SystemTime::now());
    cluster.run(&format!(
        "pay --from 1 --to 2 --amount 1 --id {id} --original-date {now}"
    ))
}

/// Sets level 5's `id-with-date` for a bank, or for the operator.
pub async fn choose_id_with_date(cluster: &Cluster, bank: Option<u32>) {
    let choice = mendlog_client::Control::SetLimit {
        bank,
        limit: mendlog_client::Limit::IdWithDate,
        value: Some(1),
    };
    let receipts = cluster.client().apply_controls(vec![choice]).await;
    receipts.unwrap().all_accepted().unwrap();
}

#[tokio::test]
async fn no_kind_of_id_is_paid_again_under_a_new_date() {
    pay_each_kind_of_id_under_a_new_date(with_short_window().await).await;
}

async fn pay_each_kind_of_id_under_a_new_date(cluster: Cluster) {
    let client = cluster.client();
    let made = json_of(&cluster, "pay --from 1 --to 2 --amount 1");
    let made: Uuid = made["id"].as_str().unwrap().parse().unwrap();
    let printed: Uuid = cluster.run("new-id").assert_ok().trim().parse().unwrap();
    let [dated, undated] = [(); 2].map(|()| Uuid::new_v4());
    pay_dated_now(&cluster, printed, "").assert_ok();
    pay_dated_now(&cluster, dated, "").assert_ok();
    cluster
        .run(&format!("pay --from 1 --to 2 --amount 1 --id {undated}"))
        .assert_ok();
    forget(&cluster).await;

    // The ledger itself stops these, and the replica then finds their first outcomes.
    let again =
        |id| Transfer::new(AccountId(1), AccountId(2), 1).with_id_and_date(id, SystemTime::now());
    for id in [made, printed] {
        let receipts = client.submit(vec![again(id)]).await.unwrap();
        assert!(
            receipts
                .iter()
                .all(|it| it.earlier && it.accepted().is_ok())
        );
    }
    for transfer in [again(undated), again(undated).with_id(undated)] {
        let receipts = client.submit(vec![transfer]).await.unwrap();
        assert!(
            receipts
                .iter()
                .all(|it| it.earlier && it.outcome == Outcome::Accepted)
        );
    }
    for id in [made, printed, dated, undated] {
        assert!(
            pay_dated_now(&cluster, id, "")
                .assert_ok()
                .starts_with("already paid")
        );
    }
    assert_eq!(balance(&cluster, 2), 4);
}

#[tokio::test]
async fn random_ids_need_a_search_only_if_some_were_dated_and_a_long_one_is_refused_at_once() {
    let cluster = with_short_window().await;
    let client = cluster.client().with_deadline(Duration::from_secs(10));
    let new = |_| Transfer::new(AccountId(1), AccountId(2), 1).with_id(Uuid::new_v4());
    forget(&cluster).await;
    client
        .resubmit_by_id(&Vec::from_iter((0..500).map(new)))
        .await
        .unwrap();
    pay_named_now(&cluster, Uuid::new_v4()).assert_ok();
    forget(&cluster).await;

    let transfers = Vec::from_iter((0..500).map(new));
    let refused = client.resubmit_by_id(&transfers).await;
    let Err(Error::SearchTooLong { needs }) = refused else {
        panic!("{refused:?}");
    };
    let ids = Vec::from_iter(transfers.iter().map(|it| it.id.to_string())).join(" ");
    cluster
        .run(&format!("lookup {ids} --deadline 10s"))
        .assert_fails(6, "run this again with --deadline");
    assert_eq!(balance(&cluster, 2), 501);
    client
        .with_deadline(needs)
        .resubmit_by_id(&transfers)
        .await
        .unwrap();
    assert_eq!(balance(&cluster, 2), 1001);
}

#[tokio::test]
async fn the_limit_of_undated_ids_is_announced_early_and_its_advice_works() {
    let cluster = with_short_window().await;
    cluster
        .run("limits set --default --undated-ids 2")
        .assert_ok();
    forget(&cluster).await;
    let pay = |id: Uuid| cluster.run(&format!("pay --from 1 --to 2 --amount 1 --id {id}"));
    pay(Uuid::new_v4()).assert_ok();
    let status = format!("{:?}", cluster.run("status"));
    assert!(status.contains("the operator has used 1 of 2"), "{status}");
    let metrics = crate::metrics::scrape(&cluster, 0);
    let is_half =
        |line: &str| line.starts_with("mendlog_undated_ids_used_ratio") && line.ends_with(" 0.5");
    assert!(metrics.lines().any(is_half), "{metrics}");
    pay(Uuid::new_v4()).assert_ok();

    let id = Uuid::new_v4();
    pay(id).assert_fails(2, "add --original-date");
    pay_named_now(&cluster, id).assert_ok();
    pay(mendlog_client::new_transfer_id()).assert_ok();
    assert_eq!(balance(&cluster, 2), 4);
}

/// Like [`with_short_window`], but with TLS. Banks 1, 2 and 3 own accounts 1, 2 and 3.
pub async fn with_short_window_and_banks() -> Cluster {
    with_short_window_banks_and([]).await
}

pub async fn with_short_window_banks_and(start_flags: impl IntoIterator<Item = String>) -> Cluster {
    let mut cluster = Cluster::certified(1);
    fs::remove_dir_all(cluster.data(0)).unwrap();
    let flags = ["--replicas=1", "--id-window=2s,1000", "--geometry=tiny"];
    Ran::of(cluster.member("format", 0).args(flags)).assert_ok();
    let archive = cluster.root().join("archive");
    fs::create_dir(&archive).unwrap();
    cluster.add_flags([
        format!("--archive=file://{}", archive.display()),
        "--geometry=tiny".into(),
    ]);
    cluster.add_flags(start_flags);
    let cluster = cluster.start_with_banks().await;
    run_as(
        &cluster,
        "operator",
        "account create 4 --bank 3 --currency GBP",
    )
    .assert_ok();
    cluster
}

#[tokio::test]
async fn posts_voids_and_returns_of_what_has_left_the_window_can_be_run_again() {
    let cluster = with_short_window_and_banks().await;
    let [posted, voided, paid, passed_on, partly, copied] = [(); 6].map(|()| Uuid::new_v4());
    for (verb, id) in [
        ("hold", posted),
        ("hold", voided),
        ("pay", paid),
        ("hold", passed_on),
        ("hold", partly),
        ("hold", copied),
    ] {
        let line = format!("{verb} --from 1 --to 2 --amount 500 --id {id}");
        run_as(&cluster, "bank-1", &line).assert_ok();
    }
    let run = |line: &str| run_as(&cluster, "bank-2", line);
    let part = format!("return {paid} --amount 50 --id {}", Uuid::new_v4());
    run(&part).assert_ok();
    forget(&cluster).await;

    assert!(run(&part).assert_ok().starts_with("already returned 50"));
    run(&part.replace("--amount 50", "--amount 51")).assert_fails(6, "already used");
    for (verb, hold) in [("post", posted), ("void", voided)] {
        let id = Uuid::new_v4();
        let line = format!("{verb} {hold} --sender 1 --id {id}");
        run(&line).assert_ok();
        assert!(run(&line).assert_ok().starts_with("already"));
        run(&format!("{line} --reference other")).assert_fails(6, "already used");
        run(&format!("{verb} {paid} --id {id}")).assert_fails(6, "already used");
    }

    // The incoming hold cannot be found without its sender, so the outgoing one seems to be alone.
    run(&format!(
        "hold --from 2 --to 3 --amount 490 --id {passed_on}"
    ))
    .assert_ok();
    run(&format!("post {passed_on}")).assert_fails(2, "--sender own");

    // A command that differs from the one that ran is not reported as done.
    let post = format!("post {partly} --id {}", Uuid::new_v4());
    let as_it_ran = format!("{post} --sender 1 --amount 200");
    run(&as_it_ran).assert_ok();
    assert!(
        run(&as_it_ran)
            .assert_ok()
            .starts_with("already posted 200")
    );
    run(&format!("{post} --sender 1")).assert_fails(6, "already used");
    run(&format!("{post} --sender 3 --amount 200")).assert_fails(6, "already used");
    run(&format!("{part} --sender 1")).assert_ok();
    run(&format!("{part} --sender 3")).assert_fails(6, "already used");

    // A third bank's recent transfer is not taken for bank 1's older one with the same ID.
    for (verb, id, answer) in [("hold", copied, "post"), ("pay", paid, "return")] {
        let line = format!("{verb} --from 3 --to 2 --amount 1 --id {id}");
        run_as(&cluster, "bank-3", &line).assert_ok();
        let line = format!("{answer} {id}");
        run(&line).assert_fails(2, "--sender 3 for 1 from 3 to 2");
        run_as(&cluster, "operator", &line).assert_fails(2, "--sender 3 for 1 from 3 to 2");
    }
    let said = run(&format!("post {copied} --sender 1")).assert_ok();
    assert!(said.starts_with("posted 500 from 1 to 2"), "{said}");
    let said = run(&format!("return {paid} --sender 3")).assert_ok();
    assert!(said.starts_with("returned 1 from 2 to 3"), "{said}");
}

#[tokio::test]
async fn an_import_that_is_corrected_after_the_window_is_not_paid_again_under_a_new_date() {
    let cluster = with_short_window().await;
    let import = |name: &str, lines: &str, date: SystemTime| {
        let text = format!("from,to,amount\n{lines}");
        fs::write(cluster.root().join("pay.csv"), text).unwrap();
        let date = humantime::format_rfc3339(date);
        cluster.run(&format!("import pay.csv --name {name} --created-at {date}"))
    };
    let date = SystemTime::now();
    let mistyped = import("may", "1,2,1000\n1,22,7\n", date);
    assert!(mistyped.stderr.contains("line 3: refused"), "{mistyped:?}");
    forget(&cluster).await;

    let corrected = "1,2,1000\n1,2,7\n";
    let too_old = import("may", corrected, date);
    import("may", corrected, SystemTime::now()).assert_fails(2, "line 3: it has run with the date");
    too_old
        .assert_fails(6, "do not change --created-at")
        .assert_fails(6, "only those lines in a new file");
    import("may-corrections", "1,2,7\n", SystemTime::now()).assert_ok();
    assert_eq!(balance(&cluster, 2), 1007);
}

#[tokio::test]
async fn a_file_that_has_left_the_window_is_not_paid_again_under_a_new_date() {
    let cluster = with_short_window().await;
    fs::write(cluster.root().join("pay.csv"), "from,to,amount\n1,2,1000\n").unwrap();
    let import = || {
        let date = humantime::format_rfc3339(SystemTime::now());
        cluster.run(&format!("import pay.csv --name may --created-at {date}"))
    };
    import().assert_ok();
    forget(&cluster).await;
    import();
    assert_eq!(balance(&cluster, 2), 1000, "the file was paid again");
}

/// Imports `text`, dated now.
fn import_now(cluster: &Cluster, flags: &str, text: &str) -> Ran {
    fs::write(cluster.root().join("pay.csv"), text).unwrap();
    let date = humantime::format_rfc3339(SystemTime::now());
    cluster.run(&format!("import pay.csv {flags} --created-at {date}"))
}

#[tokio::test]
async fn one_old_line_among_many_new_ones_is_not_paid_again_under_a_new_date() {
    let cluster = with_short_window().await;
    let file = |lines: &str| format!("from,to,amount\n{lines}");
    import_now(&cluster, "--name may", &file("1,2,1000\n")).assert_ok();
    import_now(&cluster, "--name june", &file("1,2,2000\n")).assert_ok();
    forget(&cluster).await;

    let mixed = file(&format!("1,2,1\n1,2,1000\n{}", "1,2,1\n".repeat(99)));
    import_now(&cluster, "--name may", &mixed).assert_fails(2, "line 3: it has run with the date");
    import_now(&cluster, "--name may --new", &mixed).assert_fails(2, "line 3: it has run with");
    assert_eq!(balance(&cluster, 2), 3000);
    import_now(&cluster, "--name june", &mixed).assert_ok();
    assert_eq!(balance(&cluster, 2), 4100);
}

#[tokio::test]
async fn a_file_that_left_no_marker_is_not_paid_again_under_a_new_date() {
    let cluster = with_short_window().await;
    let line = |_| format!("{},1,2,1\n", Uuid::new_v4());
    let lines: Vec<String> = (0..100).map(line).collect();
    let file = |count: usize| format!("id,from,to,amount\n{}", lines[..count].concat());
    // This is what an earlier release leaves if it is interrupted after one line.
    import_now(&cluster, "", &file(1)).assert_ok();
    forget(&cluster).await;

    import_now(&cluster, "--name may", &file(100)).assert_fails(2, "line 2: it has run with");
    import_now(&cluster, "--new", &file(100)).assert_fails(2, "line 2: it has run with");
    assert_eq!(balance(&cluster, 2), 1);
}

#[tokio::test]
async fn one_old_line_of_a_file_with_no_marker_is_not_paid_again_under_a_new_date() {
    import_one_old_line_with_no_marker(with_short_window().await).await;
}

async fn import_one_old_line_with_no_marker(cluster: Cluster) {
    let line = |amount| format!("{},1,2,{amount}\n", Uuid::new_v4());
    let old = line(1000);
    import_now(&cluster, "", &format!("id,from,to,amount\n{old}")).assert_ok();
    forget(&cluster).await;

    let new: String = (0..99).map(|_| line(1)).collect();
    let mixed = format!("id,from,to,amount\n{}{old}{new}", line(1));
    for flags in ["--new", ""] {
        import_now(&cluster, flags, &mixed);
        assert!(balance(&cluster, 2) < 2000, "the old line was paid again");
    }
}

#[tokio::test]
async fn a_refusal_in_the_window_does_not_hide_a_payment_before_it() {
    let cluster = with_short_window().await;
    let client = cluster.client();
    let undated =
        |amount| Transfer::new(AccountId(1), AccountId(2), amount).with_id(Uuid::new_v4());
    let [paid, other, old, recent] = [60_000_000, 30_000_000, 7, 9].map(undated);
    // Only a random ID that was named by its date is forgotten.
    let dated = |it: &Transfer| it.clone().named_by_date(it.id, SystemTime::now());
    pay_all(&client, [&paid, &other, &old].map(dated).into()).await;
    let imported =
        dated(&Transfer::new(AccountId(3), AccountId(2), 60_000_000).with_id(Uuid::new_v4()));
    client.pay(imported.clone()).await.unwrap();
    forget(&cluster).await;

    // An earlier release has sent this line again under a later date.
    let date = SystemTime::now();
    let redated = imported.clone().named_by_date(imported.id, date);
    assert!(matches!(client.pay(redated).await, Err(Error::Refused(_))));
    let file = format!("id,from,to,amount\n{},3,2,60000000\n", imported.id);
    fs::write(cluster.root().join("pay.csv"), file).unwrap();
    let date = humantime::format_rfc3339(date);
    let import = cluster.run(&format!("import pay.csv --created-at {date}"));
    import.assert_fails(2, "line 2: it has run with the date");

    // Account 1 cannot pay these amounts again.
    let changed = Transfer {
        amount: 30_000_001,
        ..other
    };
    let late = vec![paid, changed];
    let refused = client.submit(late.clone()).await.unwrap();
    assert_eq!(refused.outcomes, [Outcome::InsufficientFunds; 2]);
    let outcomes = async |transfers: &[Transfer]| {
        let receipts = client.resubmit(transfers).await.unwrap();
        receipts.iter().map(|it| it.outcome).collect::<Vec<_>>()
    };
    assert_eq!(
        outcomes(&late).await,
        [Outcome::Accepted, Outcome::DuplicateId]
    );

    client.pay(recent.clone()).await.unwrap();
    // Without its date, the ledger would pay the old one again by itself.
    assert_eq!(
        outcomes(&[old.linked(), recent]).await,
        [Outcome::InDoubt, Outcome::DuplicateId]
    );
}

#[tokio::test]
async fn a_repeated_payment_is_resolved_after_its_first_entry_has_left_the_window() {
    let cluster = with_short_window().await;
    let client = cluster.client();
    let payment = Transfer::new(AccountId(1), AccountId(2), 700);
    let position = client.pay(payment.clone()).await.unwrap();

    cluster.signal(0, Signal::STOP);
    let hasty = client.with_deadline(Duration::from_secs(2));
    let unanswered = hasty.pay(payment.clone()).await;
    cluster.signal(0, Signal::CONT);
    let Err(Error::Unknown(write)) = unanswered else {
        panic!("{unanswered:?}")
    };
    let resolve = async || {
        client
            .resolve(&write)
            .await
            .unwrap()
            .all_accepted()
            .unwrap()
    };
    assert_eq!(resolve().await, position);
    forget(&cluster).await;
    assert_eq!(resolve().await, position);

    // A later entry now has the ID in the window, and is not the one that the request met.
    assert_eq!(client.pay(payment).await.unwrap(), position);
    assert_eq!(resolve().await, position);
    cluster.assert_no_last_resort();
}

#[tokio::test]
async fn the_benchmark_checks_transfers_that_have_left_the_window_by_their_positions() {
    let cluster = with_short_window().await;
    let line = "bench --rate 200 --duration 4s --accounts 4 --first-account 11 --json";
    let mut command = cluster.command();
    let running = command
        .args(line.split(' '))
        .stdout(Stdio::piped())
        .spawn()
        .unwrap();
    let client = cluster.client();
    eventually(
        async || match client.statement(AccountId(11), None, 20).await {
            Ok(page) if page.entries.len() == 20 => Ok(()),
            page => Err(format!("{page:?}")),
        },
    )
    .await;
    signal(&running, Signal::STOP);
    forget(&cluster).await;
    let entries_read = || -> f64 {
        let page = crate::metrics::scrape(&cluster, 0);
        let is_count = |line: &&str| line.starts_with("mendlog_feed_entries_total{");
        let value = |line: &str| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap();
        page.lines().filter(is_count).map(value).sum()
    };
    let before = entries_read();
    signal(&running, Signal::CONT);

    let (code, report) = crate::bench::finish(running);
    assert!(code == Some(0) && report["checked"] == true, "{report}");
    // A search of so small an archive would succeed too.
    assert!(entries_read() > before, "nothing was read from the log");
    cluster.assert_no_last_resort();
}

#[test]
fn a_malformed_window_formats_nothing() {
    let cluster = Cluster::unformatted(1, &[]);
    for window in ["0s", "1500ms", "24", "1h,many"] {
        let mut format = cluster.member("format", 0);
        Ran::of(format.args(["--replicas=1", "--id-window", window])).assert_fails(2, "48h");
    }
    assert!(!cluster.data(0).exists());
}

/// A version 7 ID with this date.
fn id_dated(date: SystemTime) -> Uuid {
    let since_1970 = date.duration_since(SystemTime::UNIX_EPOCH).unwrap();
    let random = Uuid::new_v4().as_u64_pair().1;
    Uuid::from_u64_pair((since_1970.as_millis() as u64) << 16 | 0x7000, random)
}

#[tokio::test]
async fn a_refused_repeat_does_not_hide_the_payment_from_a_lookup() {
    let cluster = with_short_window().await;
    let client = cluster.client();
    let id = Uuid::new_v4();
    let payment = Transfer::new(AccountId(1), AccountId(2), 99_999_999);
    let dated_now = || payment.clone().named_by_date(id, SystemTime::now());
    client.pay(dated_now()).await.unwrap();
    forget(&cluster).await;
    let repeat = client.pay(dated_now()).await;
    assert!(matches!(repeat, Err(Error::Refused(_))), "{repeat:?}");

    let said = cluster.run(&format!("lookup {id}")).assert_ok();

    assert!(said.contains("accepted"), "{said}");
}

#[tokio::test]
async fn at_the_limit_an_id_from_the_future_gets_advice_that_works() {
    let cluster = with_short_window().await;
    forget(&cluster).await;
    cluster
        .run("limits set --default --undated-ids 0")
        .assert_ok();
    let id = id_dated(SystemTime::now() + Duration::from_secs(3 * 3600));

    let ran = cluster.run(&format!("pay --from 1 --to 2 --amount 7 --id {id}"));

    ran.assert_fails(2, "over an hour ahead");
}

/// A cluster at level 5 that forgets random IDs with dates, so that only the commands keep them from being paid again.
async fn with_short_window_and_id_with_date() -> Cluster {
    let cluster = with_short_window_and(["--max-level=5".to_owned()]).await;
    choose_id_with_date(&cluster, None).await;
    cluster
}

#[tokio::test]
async fn with_id_with_date_commands_that_are_run_again_after_the_window_pay_nothing_twice() {
    run_commands_again_after_the_window(with_short_window_and_id_with_date().await).await;
}

#[tokio::test]
async fn with_id_with_date_no_kind_of_id_is_paid_again_under_a_new_date() {
    pay_each_kind_of_id_under_a_new_date(with_short_window_and_id_with_date().await).await;
}

#[tokio::test]
async fn with_id_with_date_one_old_line_of_a_file_with_no_marker_is_not_paid_again_under_a_new_date()
 {
    import_one_old_line_with_no_marker(with_short_window_and_id_with_date().await).await;
}
