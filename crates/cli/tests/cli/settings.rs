//! Settings files and lists, as people write them.

use std::fs;

use crate::cluster::Ran;
use crate::payments::{balance, with_accounts};

#[tokio::test]
async fn a_number_that_toml_would_change_is_refused() {
    let cluster = with_accounts(1).await;
    let pay = |settings: &[u8]| {
        fs::write(cluster.root().join("c.toml"), settings).unwrap();
        cluster.run("pay --from 1 --to 2 --config c.toml")
    };
    pay(b"[pay]\namount = 25.00").assert_fails(2, "25.00 is ambiguous");
    pay(b"[pay]\namount = 25\nreference = +44").assert_fails(2, "put it in quotes");
    pay(b"[import]\nname = 2027.10").assert_fails(2, "its value then was \"2027.1\"");
    pay(b"[pay]\namount = 25\nAmount = 26").assert_fails(2, "set twice");
    assert_eq!(balance(&cluster, 2), 0);

    let text = "\u{feff}[pay]\r\namount = 2_500\r\n[bench]\rholds = 0.30\r[import]\ncreated-at = 2027-01-02";
    pay(&Vec::from_iter(
        text.encode_utf16().flat_map(u16::to_le_bytes),
    ))
    .assert_ok();
    assert_eq!(balance(&cluster, 2), 2500);
}

#[tokio::test]
async fn spaces_in_a_list_are_ignored_wherever_it_is_given() {
    let cluster = with_accounts(1).await;
    let list = format!(" {0} , {0},", cluster.address(0));
    let settings = format!("addresses = {list:?}");
    fs::write(cluster.root().join("c.toml"), settings).unwrap();
    let show = || {
        let mut command = cluster.command();
        command.args(["account", "show", "1"]);
        command.env_remove("MENDLOG_ADDRESSES");
        command
    };
    Ran::of(show().args(["--addresses", &list])).assert_ok();
    Ran::of(show().arg(format!("--addresses={list}"))).assert_ok();
    Ran::of(show().env("MENDLOG_ADDRESSES", &list)).assert_ok();
    Ran::of(show().args(["--config", "c.toml"])).assert_ok();
}
