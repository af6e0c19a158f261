//! Tests of `mendlog import`: each line runs once, however the import is interrupted.

use std::collections::BTreeSet;
use std::fmt::Write;
use std::fs;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use futures::future::join_all;
use mendlog_client::{AccountId, Outcome, Transfer};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use serde_json::Value;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};

use crate::cluster::{Cluster, Ran, eventually, host, ports};
use crate::payments::{balance, json_of, with_accounts};

fn write(cluster: &Cluster, name: &str, text: &str) {
    fs::write(cluster.root().join(name), text).unwrap();
}

/// Starts a proxy to `replica`, and returns its address. The bytes that clients send are taken from
/// `allowance`, and wait while it is used up.
async fn metered(replica: String, allowance: Arc<AtomicI64>) -> String {
    let listener = TcpListener::bind((host(), ports())).await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let relay = async |mut near: TcpStream, replica: String, allowance: Arc<AtomicI64>| {
        let mut far = TcpStream::connect(replica).await?;
        near.set_nodelay(true).and(far.set_nodelay(true))?;
        let (mut requests, mut to_client) = near.split();
        let (mut answers, mut to_replica) = far.split();
        let forward = async {
            let mut buffer = vec![0; 1 << 16];
            while let length @ 1.. = requests.read(&mut buffer).await? {
                while allowance.fetch_sub(length as i64, Relaxed) <= 0 {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                }
                to_replica.write_all(&buffer[..length]).await?;
            }
            Ok(0)
        };
        tokio::select! {
            ended = forward => ended,
            ended = tokio::io::copy(&mut answers, &mut to_client) => ended,
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(relay(near, replica.clone(), allowance.clone()));
        }
    });
    address
}

#[tokio::test]
async fn an_import_that_is_killed_with_the_primary_is_finished_by_running_it_again() {
    const LINES: i64 = 100_000;
    let mut cluster = with_accounts(3).await;
    let mut file = "from,to,amount,linked\n".to_owned();
    // Link the lines in chains of three, so that a request of 2,000 lines would end inside a chain.
    // Many lines are identical, and each of them must be paid.
    for line in 1..=LINES {
        writeln!(
            file,
            "1,2,{},{}",
            line % 10 + 1,
            line % 3 != 0 && line < LINES
        )
        .unwrap();
    }
    write(&cluster, "pay.csv", &file);
    let total = LINES / 10 * 55;
    let primary = cluster.settle().await;
    let client = cluster.client();

    // The import may send a megabyte, or about 5,000 lines, for each look at the balance. So it
    // cannot finish first, however late the test is.
    let allowance = Arc::<AtomicI64>::default();
    let proxies = cluster.addresses().into_iter();
    let proxies = join_all(proxies.map(|it| metered(it, allowance.clone()))).await;
    let mut import = cluster
        .command()
        .args(["import", "pay.csv", "--name", "may"])
        .args(["--addresses", &proxies.join(",")])
        .spawn()
        .unwrap();
    let begun = async || {
        allowance.store(1 << 20, Relaxed);
        client
            .account(AccountId(2))
            .await
            .unwrap()
            .is_some_and(|state| state.balance > 0)
    };
    eventually(async || {
        begun()
            .await
            .then_some(())
            .ok_or("nothing is paid yet".to_owned())
    })
    .await;
    cluster.kill([primary]);
    import.kill().unwrap();
    import.wait().unwrap();
    assert!(
        balance(&cluster, 2) < total,
        "it finished before it could be interrupted"
    );

    let second = json_of(&cluster, "import pay.csv --name may");
    let [now, earlier] =
        ["accepted", "accepted_earlier"].map(|count| second[count].as_i64().unwrap());
    assert!(now > 0 && earlier > 0 && now + earlier == LINES, "{second}");
    assert_eq!(balance(&cluster, 2), total);

    let end = || json_of(&cluster, "statement 2 --limit 1")["position"].take();
    let end_before = end();
    assert_eq!(
        json_of(&cluster, "import pay.csv --name may")["accepted_earlier"],
        LINES
    );
    assert_eq!(
        end(),
        end_before,
        "a run with nothing to do wrote to the log"
    );
}

#[tokio::test]
async fn malformed_lines_stop_everything_and_refused_lines_only_themselves() {
    let cluster = Cluster::of(1).await;
    write(
        &cluster,
        "accounts.csv",
        "id,bank,currency,overdraft_limit\n1,1,GBP,100\n2,2,GBP,\n3,2,GBP,\n",
    );
    cluster.run("import accounts.csv").assert_ok();

    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,x\n1,9,5\n2,3,10\n",
    );
    cluster
        .run("import pay.csv --name may")
        .assert_fails(2, "line 3: amount \"x\"");
    assert_eq!(balance(&cluster, 2), 0);

    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,50\n1,9,5\n2,3,10\n",
    );
    for _ in 0..2 {
        let ran = cluster
            .run("import pay.csv --name may")
            .assert_fails(7, "2 of 4 lines were refused");
        ran.assert_fails(7, "line 3: refused: insufficient funds")
            .assert_fails(7, "line 4: refused: no such");
        assert_eq!(
            [1, 2, 3].map(|account| balance(&cluster, account)),
            [-60, 50, 10]
        );
    }

    // After the refused lines are corrected, a second import pays only those.
    write(
        &cluster,
        "pay.csv",
        "from,to,amount\n1,2,60\n1,2,30\n1,3,5\n2,3,10\n",
    );
    cluster.run("import pay.csv --name may").assert_ok();
    assert_eq!(
        [1, 2, 3].map(|account| balance(&cluster, account)),
        [-95, 80, 15]
    );
}

fn import(cluster: &Cluster, flags: &str, text: &str) -> Ran {
    write(cluster, "pay.csv", text);
    cluster.run(&format!("import pay.csv {flags}"))
}

#[tokio::test]
async fn a_line_never_takes_the_outcome_of_an_identical_line_that_was_changed() {
    let cluster = with_accounts(1).await;
    let may = |lines: &str| {
        let text = format!("from,to,amount,reference\n{lines}");
        import(&cluster, "--name may", &text)
    };
    let first = "2,3,500,Rent\n1,2,5000,Funding\n2,3,500,Rent\n";
    for _ in 0..2 {
        may(first).assert_fails(7, "line 2: refused");
    }
    may("2,3,500,Rent again\n1,2,5000,Funding\n2,3,500,Rent\n").assert_fails(
        2,
        "line 4: of the lines that said the same, 1 were accepted",
    );
    assert_eq!(balance(&cluster, 3), 500);
    may("2,3,500,Rent again\n1,2,5000,Funding\n").assert_fails(2, "line 2: it resembles");
    let corrected = "from,to,amount,reference\n2,3,500,Rent again\n";
    import(&cluster, "--name may-corrected", corrected).assert_ok();
    assert_eq!(balance(&cluster, 3), 1000);

    // Account 2 has 4,000 left. A refused line is not called paid when the paid ones are taken out.
    may(&"2,3,1000,Loan\n".repeat(5)).assert_fails(7, "line 6: refused");
    may("2,3,1000,Loan\n").assert_fails(2, "4 were accepted and 1 refused");
    may("2,3,999,Tax\n").assert_fails(3, "1 of 1 lines were refused");

    // Identical lines that all fared alike can be added and removed.
    for (copies, paid) in [(3, 3), (1, 3), (4, 4)] {
        may(&"1,3,1,Fee\n".repeat(copies)).assert_ok();
        assert_eq!(balance(&cluster, 3), 5000 + paid);
    }
}

#[tokio::test]
async fn a_new_line_that_would_take_the_id_of_an_old_one_stops_the_import() {
    let cluster = with_accounts(1).await;
    let [morning, noon] = [4, 0].map(|hours| {
        humantime::format_rfc3339_seconds(SystemTime::now() - Duration::from_secs(hours * 3600))
    });
    let sweeps = |dates: &[&humantime::Rfc3339Timestamp]| {
        let lines: String = dates.iter().map(|it| format!("1,2,500,{it}\n")).collect();
        let text = format!("from,to,amount,created_at\n{lines}");
        import(&cluster, "--name sweeps", &text)
    };
    sweeps(&[&morning]).assert_ok();
    sweeps(&[&noon]).assert_fails(2, "line 2: it has run with the date");
    sweeps(&[&morning, &noon]).assert_ok();
    sweeps(&[&morning, &morning]).assert_fails(2, "line 3: it has run with the date");
    assert_eq!(balance(&cluster, 2), 1000);

    let old = "1,2,100,Salary A,true\n1,3,5,Fee,\n";
    let new = "1,2,200,Salary B,true\n1,3,5,Fee,\n";
    let payroll = |lines: String| {
        let text = format!("from,to,amount,reference,linked\n{lines}");
        import(&cluster, "--name payroll", &text)
    };
    payroll(old.to_owned()).assert_ok();
    payroll(format!("{new}{old}")).assert_fails(2, "line 2: its chain");
    payroll(format!("{old}{new}")).assert_ok();
    assert_eq!([2, 3].map(|it| balance(&cluster, it)), [1300, 10]);
}

#[tokio::test]
async fn a_file_that_an_earlier_release_began_is_finished_and_not_paid_again() {
    let cluster = with_accounts(1).await;
    // The release before level 3 gave these IDs to the file's first two lines.
    for id in [
        "c3a961e6-e832-8357-8685-5deee80fa102",
        "02251909-3b63-8b66-b7cc-0d32440b5426",
    ] {
        let line = Transfer::new(AccountId(1), AccountId(2), 5).with_reference("rent");
        let line = line.with_id(id.parse().unwrap());
        cluster.client().pay(line).await.unwrap();
    }
    let file = "from,to,amount,reference\n1,2,5,rent\n1,2,5,rent\n1,2,5,rent";
    import(&cluster, "--name may", file).assert_fails(2, "no line ending");
    let said = import(&cluster, "--name may", &format!("{file}\n")).assert_ok();
    assert!(said.contains("1 accepted, 2 accepted earlier"), "{said}");
    assert_eq!(balance(&cluster, 2), 15);
}

/// A file as its chains, and each chain as the names of its lines. Lines of one name are identical.
/// A line named `fund` pays into the account from which the others pay, and is never refused.
type Chains = Vec<Vec<String>>;

/// Makes one of the edits that a user may: adds a chain, moves one, or corrects or removes one that
/// was reported as refused.
fn edit(file: &mut Chains, refused: &[usize], random: &mut StdRng) {
    let mut line = || ["a", "a", "b", "c", "fund"][random.random_range(0..5)].to_owned();
    let mut new = vec![line(), line()];
    new.truncate(random.random_range(1..=2));
    let kind = random.random_range(0..5);
    match refused.choose(random) {
        Some(&chain) if kind == 0 => drop(file.remove(chain)),
        Some(&chain) if kind == 1 => file[chain].iter_mut().for_each(|it| it.push('x')),
        Some(&chain) if kind == 2 => file[chain][0] = new.remove(0),
        _ => {
            if kind == 3 && !file.is_empty() {
                new = file.remove(random.random_range(0..file.len()));
            }
            file.insert(random.random_range(0..=file.len()), new);
        }
    }
}

/// After each run, the ledger must have paid exactly the lines that the run calls paid. An edit that
/// stops the import must pay nothing, and is undone.
#[tokio::test]
async fn whatever_is_edited_an_import_reports_exactly_what_has_been_paid() {
    let cluster = with_accounts(1).await;
    let client = cluster.client();
    let mut codes = BTreeSet::new();
    for seed in 0..25 {
        let random = &mut StdRng::seed_from_u64(seed);
        let account = 100 + seed;
        let open = format!("account create {account} --bank 1 --currency GBP");
        cluster.run(&open).assert_ok();
        let mut file = Chains::new();
        let mut refused = Vec::new();
        let mut reported = Vec::new();
        let mut story = String::new();
        for edits in [4, 1, 1, 2, 1, 1, 2, 1] {
            let mut edited = file.clone();
            edit(&mut edited, &refused, random);
            (1..edits).for_each(|_| edit(&mut edited, &[], random));
            let mut text = "from,to,amount,reference,linked\n".to_owned();
            let mut lines = Vec::new();
            for (index, chain) in edited.iter().enumerate() {
                for (nth, name) in (1..).zip(chain) {
                    let linked = nth < chain.len();
                    match name.starts_with("fund") {
                        true => writeln!(text, "1,{account},2,{name},{linked}").unwrap(),
                        false => writeln!(text, "{account},2,1,{name},{linked}").unwrap(),
                    }
                    lines.push((index, name.clone()));
                }
            }
            let ran = import(&cluster, &format!("--name {seed} --json"), &text);
            writeln!(story, "{edited:?}: {:?} {}", ran.code, ran.stdout).unwrap();
            codes.insert(ran.code.unwrap());
            if ran.code != Some(2) {
                let summary: Value = serde_json::from_str(&ran.stdout).unwrap();
                let refusals = summary["refused"].as_array().unwrap().iter();
                let indexes = refusals.map(|it| it["line"].as_u64().unwrap() as usize - 2);
                refused = indexes.rev().map(|index| lines.remove(index).0).collect();
                reported = lines.into_iter().map(|(_, name)| name).collect();
                reported.sort();
                file = edited;
            }

            let statement = client.statement(AccountId(account), None, 1000).await;
            let entries = statement.unwrap().entries;
            let accepted = entries
                .iter()
                .filter(|it| it.outcome == Some(Outcome::Accepted));
            let mut paid: Vec<_> = accepted
                .map(|it| it.transfer().unwrap().reference.clone())
                .collect();
            paid.sort();
            assert_eq!(paid, reported, "seed {seed}\n{story}");
        }
    }
    assert_eq!(codes, BTreeSet::from([0, 2, 3, 7]));
}
