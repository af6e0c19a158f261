//! Banks and an operator pay invoices through restores, and follow "After a restore" in `docs/clients.md`.
//!
//! A seed interleaves their steps at random, with disasters between any two. No invoice may ever be paid
//! twice, and a sender that has finished the recipe may believe in no payment that the log lacks.

mod books;
mod business;
mod disasters;
mod scheme;
mod steps;

use std::collections::BTreeSet;

use self::scheme::Scheme;

/// Runs a seed, and returns the cases that it reached.
fn run(seed: u64) -> BTreeSet<&'static str> {
    let mut scheme = Scheme::new(seed);
    for _ in 0..4 {
        scheme.live_until_a_disaster();
    }
    scheme.finish();
    scheme.reached
}

/// Marks that come before the cancellations let everything through, as a ledger with no waits would.
#[test]
#[should_panic(expected = "is paid twice")]
fn the_recipe_alone_pays_an_invoice_twice_if_nothing_waits() {
    for seed in 0..60 {
        let mut scheme = Scheme::new(seed);
        scheme.marks_everyone = true;
        println!("seed {seed}");
        (0..4).for_each(|_| scheme.live_until_a_disaster());
    }
}

/// Runs these seeds, or those that `RECIPE_SEEDS` gives as `FIRST..END`.
fn run_all(mut seeds: std::ops::Range<u64>) -> BTreeSet<&'static str> {
    if let Ok(text) = std::env::var("RECIPE_SEEDS") {
        let (first, end) = text.split_once("..").unwrap();
        seeds = first.parse().unwrap()..end.parse().unwrap();
    }
    let announced = seeds.inspect(|seed| println!("seed {seed}"));
    announced.flat_map(run).collect()
}

#[test]
fn banks_that_follow_the_recipe_pay_each_invoice_once_through_any_restores() {
    let reached = run_all(0..60);
    let expected = [
        "a bank on the old recipe waited",
        "a chain was cancelled",
        "a failed hold was open",
        "a failure stood as paid",
        "a firm hold was cancelled",
        "a lost close was repeated",
        "a lost payment was paid again",
        "a new payment passed before the marks",
        "a post waited",
        "a recipe was interrupted",
        "a return was cancelled",
        "a sweep was sent as a payment",
        "an approval waited",
        "a transfer was dated beyond the opening",
    ];
    let missing = Vec::from_iter(expected.iter().filter(|&it| !reached.contains(it)));
    assert!(missing.is_empty(), "never reached: {missing:?}");
}
