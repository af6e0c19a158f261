//! Times payments with attachments through the Rust client. `testing/scale/attachments.py` runs it,
//! and says what the four figures are.
//!
//! `attachments ADDRESSES BYTES`

use std::time::Instant;

use mendlog_client::{AccountId, Client, Options, Result, Transfer};

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let arguments: Vec<String> = std::env::args().collect();
    let client = Client::new(arguments[1].split(','), Options::default())?;
    let size: usize = arguments[2].parse().unwrap();
    let attachment: Vec<u8> = (0..size).map(|it| it as u8).collect();
    let payment = |_| Transfer::new(AccountId(1), AccountId(2), 1).with_attachment(&attachment[..]);
    let mut last = client.pay(payment(0)).await?;
    let mut began = Instant::now();
    let mut lap = || {
        println!(
            "{}",
            std::mem::replace(&mut began, Instant::now())
                .elapsed()
                .as_secs_f64()
        )
    };

    for _ in 0..200 {
        last = client.pay(payment(0)).await?;
    }
    lap();
    let transfers: Vec<Transfer> = (0..9000).map(payment).collect();
    for request in transfers.chunks(300) {
        client.submit(request.to_vec()).await?.all_accepted()?;
    }
    lap();
    let mut feed = client.read_log(last);
    let mut entries = Vec::new();
    while let Some(page) = feed.next().await? {
        entries.extend(page);
    }
    lap();
    entries.extend(
        client
            .transfers(&Vec::from_iter(transfers.iter().map(|it| it.id)))
            .await?,
    );
    lap();
    let found = entries.iter().filter_map(|it| it.transfer());
    assert_eq!(
        found.filter(|it| it.attachment == attachment).count(),
        18_000
    );
    Ok(())
}
