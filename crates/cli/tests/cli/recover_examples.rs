//! Runs the examples in `mendlog recover --help`.

use std::fs;

use crate::cluster::Cluster;
use crate::load::open_accounts;

/// The examples' arguments, with the test's own paths for the machine of `replica`.
fn examples(cluster: &Cluster, replica: usize) -> [String; 4] {
    let surveys: Vec<_> = (0..6).map(|it| format!("{it}.survey")).collect();
    let help = (cluster.run("recover --help").assert_ok())
        .replace("\\\n", "")
        .replace("/mnt/", "")
        .replace("/etc/mendlog/replica", &replica.to_string())
        .replace("3.survey", &surveys[replica])
        .replace("*.survey", &surveys.join(" "));
    let (_, examples) = help.split_once("Examples:").unwrap();
    let lines = (examples.lines())
        .filter_map(|it| it.trim().strip_prefix("mendlog ")?.split('#').next())
        .map(String::from);
    Vec::from_iter(lines).try_into().unwrap()
}

#[tokio::test]
async fn the_examples_of_recover_bring_a_cluster_back() {
    let mut cluster = Cluster::formatted(6);
    let founding_file = cluster.root().join("founding");
    cluster.add_flags([format!("--founding-file={}", founding_file.display())]);
    cluster.start(0..6).settle().await;
    open_accounts(&cluster.client()).await;
    let payment = "pay --from 1 --to 2 --amount 9 --reference KEPT";
    cluster.run(payment).assert_ok();
    cluster.assert_converges().await;
    cluster.stop(0..6);
    let [on_one_machine, _, plan, _] = examples(&cluster, 0);

    let report = cluster.run(&on_one_machine).assert_ok();
    assert!(report.contains("TOKEN: "), "{report}");
    for replica in 0..6 {
        let settings = format!("cluster = 'test'\nreplica = {replica}\ndata = '{replica}'");
        let settings = format!("{settings}\nfounding-file = 'founding'");
        fs::write(cluster.root().join(format!("{replica}.toml")), settings).unwrap();
        crate::seals::seal_with(&cluster, &format!("--config {replica}.toml"));
        cluster.run(&examples(&cluster, replica)[1]).assert_ok();
    }
    let plan = cluster.run(&plan).assert_ok();
    let token = &plan.split_once("TOKEN: ").unwrap().1[..32];
    for replica in 0..6 {
        let confirm = examples(&cluster, replica)[3].replace("TOKEN", token);
        cluster.run(&confirm).assert_ok();
    }

    let statement = cluster.start(0..6).run("statement 1").assert_ok();
    assert!(statement.contains("KEPT"), "{statement}");
}
