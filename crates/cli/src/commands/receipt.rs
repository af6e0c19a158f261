//! `mendlog receipt`: fetches and verifies signed receipts and checkpoints, and prints the keys
//! that verify them.

mod add_keys;
mod replica_key;

use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use futures::future::join_all;
use mendlog_client::api::reason::Reason;
use mendlog_client::{
    Cause, Checkpoint, Entry, ReceiptKeys, ReceiptQuery, Sender, Uuid, VerifiedReceipt, VerifyError,
};
use mendlog_receipt::{Consistency, MAX_TEXT_SIZE, PublicKey, Receipt};

use super::coverage::Coverage;
use crate::connect::Cluster;
use crate::error::{Context, Error, Exit, Result};
use crate::output::{self, Format};
use crate::payment::{parse_id, parse_sender};
pub use replica_key::ReplicaKey;

/// Get and verify signed receipts, which prove to anyone that a payment is in the log
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    Get(Get),
    Verify(Verify),
    VerifyEntry(VerifyEntry),
    VerifyCheckpoint(VerifyCheckpoint),
    Checkpoint(GetCheckpoint),
    Keys(GetKeys),
    AddKeys(add_keys::Args),
}

/// Save the receipt of a transfer, or of the entry at a position
#[derive(clap::Args)]
#[command(after_help = "\
A receipt shows only what the payee may see, unless you give --with-request.

Examples:
  mendlog receipt get 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --keys keys.txt --output invoice-88.tlog-proof
  mendlog receipt get 7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90 --sender 17
  mendlog receipt get --position 4021")]
struct Get {
    /// The ID of a transfer in the ID window
    #[arg(value_name = "UUID", value_parser = parse_id, required_unless_present = "position")]
    id: Option<Uuid>,
    /// Who sent the transfer: a bank's number, `operator` or `own`
    #[arg(long, value_name = "BANK", value_parser = parse_sender, default_value = "own")]
    sender: Sender,
    /// The entry's position. The entry need not be in the ID window
    #[arg(long, conflicts_with_all = ["id", "sender"], value_parser = clap::value_parser!(u64).range(1..))]
    position: Option<u64>,
    /// Also prove your own entry's client ID, request number and exact reason for refusal
    #[arg(long)]
    with_request: bool,
    /// The replicas' public keys. With them, the receipt is verified before it is saved
    #[arg(long, value_name = "FILE", env = "MENDLOG_KEYS")]
    keys: Option<PathBuf>,
    /// Where to save the receipt [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    cluster: Cluster,
}

/// Verify, with no cluster, that a receipt proves that money moved, and show the payment
#[derive(clap::Args)]
#[command(after_help = "\
It exits with 0 only for an accepted pay, post or return, and with 3 for the
authentic receipt of any other entry. Check that it is the payment that you expect.

Examples:
  mendlog receipt verify invoice-88.tlog-proof --keys keys.txt
  mendlog receipt verify invoice-88.tlog-proof --keys keys.txt --json | jq .entry")]
struct Verify {
    #[command(flatten)]
    saved: SavedReceipt,
}

/// Verify the receipt of any entry, such as a refusal or a hold. This is no proof of payment
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog receipt verify-entry refusal.tlog-proof --keys keys.txt")]
struct VerifyEntry {
    #[command(flatten)]
    saved: SavedReceipt,
}

#[derive(clap::Args)]
struct SavedReceipt {
    /// A file that `mendlog receipt get` saved
    file: PathBuf,
    /// The replicas' public keys, as `mendlog receipt keys` prints them
    #[arg(long, value_name = "FILE", env = "MENDLOG_KEYS")]
    keys: PathBuf,
    #[command(flatten)]
    format: Format,
}

/// Verify a saved checkpoint or consistency proof, with no cluster
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog receipt verify-checkpoint monday.txt --keys keys.txt
  mendlog receipt verify-checkpoint tuesday.txt --trusted monday.txt --keys keys.txt")]
struct VerifyCheckpoint {
    /// A file that `mendlog receipt checkpoint` saved
    file: PathBuf,
    #[command(flatten)]
    trust: Trust,
    #[command(flatten)]
    format: Format,
}

/// Save the log's latest signed checkpoint, and check that it extends one that you trust
#[derive(clap::Args)]
#[command(after_help = "\
This detects a log whose history has been changed. --output is written only if
the check passes, so it may be the same file as --trusted.

Examples:
  mendlog receipt checkpoint --keys keys.txt --output monday.txt
  mendlog receipt checkpoint --keys keys.txt --trusted monday.txt --output tuesday.txt
  mendlog receipt checkpoint --keys keys.txt --trusted invoice-88.tlog-proof")]
struct GetCheckpoint {
    #[command(flatten)]
    trust: Trust,
    /// Where to save the checkpoint, with its consistency proof
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
    #[command(flatten)]
    format: Format,
    #[command(flatten)]
    cluster: Cluster,
}

/// Print the public key of each replica in --addresses
#[derive(clap::Args)]
#[command(after_help = "\
A receipt is only as trustworthy as these keys. When a replica is replaced,
keep its old key in the file, for old receipts. After a restore, begin a new
file, since the old keys also verify payments that the restore gave up.

Examples:
  mendlog receipt keys >> keys.txt")]
struct GetKeys {
    /// Accept a cluster of one replica, whose key can sign receipts by itself
    #[arg(long)]
    cluster_of_one: bool,
    #[command(flatten)]
    coverage: Coverage,
    #[command(flatten)]
    cluster: Cluster,
}

/// The flags that say what a verifier trusts.
#[derive(clap::Args)]
struct Trust {
    /// The replicas' public keys, as `mendlog receipt keys` prints them
    #[arg(long, value_name = "FILE", env = "MENDLOG_KEYS")]
    keys: PathBuf,
    /// An earlier checkpoint, or a receipt, that you have verified
    #[arg(long, value_name = "FILE")]
    trusted: Option<PathBuf>,
}

impl Trust {
    /// Reads the text of the checkpoint in the `--trusted` file, which holds a checkpoint, a
    /// receipt or a consistency proof. Returns `None` if the flag was not given.
    fn checkpoint(&self) -> Result<Option<String>> {
        let Some(path) = &self.trusted else {
            return Ok(None);
        };
        let text = read(path)?;
        let flag = format!("--trusted {}", path.display());
        let receipt = text.parse::<Receipt>();
        // If the file is a receipt, check that its entry is in its checkpoint's tree. The
        // consistency check that follows uses only the checkpoint, and would not notice a forged
        // entry.
        if receipt.as_ref().is_ok_and(|it| !it.is_included()) {
            return Err(not_verified(VerifyError::NotIncluded).during(flag));
        }
        let signed = (receipt.map(|receipt| receipt.signed))
            .or_else(|_| text.parse().map(|proof: Consistency| proof.signed))
            .or_else(|_| text.parse())
            .context(flag)?;
        Ok(Some(signed.to_string()))
    }
}

/// Runs `mendlog receipt`.
pub async fn run(args: Args) -> Result {
    match args.action {
        Action::Get(args) => get(args).await,
        Action::Verify(args) => verify(args.saved, ReceiptKeys::verify_receipt),
        Action::VerifyEntry(args) => verify(args.saved, ReceiptKeys::verify_entry),
        Action::VerifyCheckpoint(args) => verify_checkpoint(args),
        Action::Checkpoint(args) => checkpoint(args).await,
        Action::AddKeys(args) => add_keys::run(args),
        Action::Keys(args) => keys(args).await,
    }
}

async fn get(args: Get) -> Result {
    let keys = args.keys.as_deref().map(read_keys).transpose()?;
    let mut query = match args.id {
        Some(id) => ReceiptQuery::transfer(args.sender, id),
        None => ReceiptQuery::position(args.position.expect("clap requires one of the two")),
    };
    if args.with_request {
        query = query.with_request();
    }
    let receipt = match args.cluster.client()?.signed_receipt(&query).await {
        Err(error @ mendlog_client::Error::NotFound(_)) if args.id.is_some() => {
            return Err(Error::from(error).help(
                "give --sender if another bank sent the transfer, or --position if the transfer is older than the ID window",
            ));
        }
        // As for an ID from before the window, this exit code does not say that nothing was paid.
        Err(mendlog_client::Error::Precondition(why))
            if why.cause() == Cause::Replica(Some(Reason::NameTheBank)) =>
        {
            return Err(Error::new(why)
                .help("give that bank's number as --sender, or give --position")
                .exit(Exit::NotFound));
        }
        receipt => receipt?,
    };
    if let Some(keys) = keys {
        let verified = keys.verify_entry(&receipt).map_err(not_verified)?;
        if !args.names(&verified.entry) {
            return Err(Error::new("the replica sent the receipt of another entry")
                .help("tell the operator; another replica in --addresses may send the right one"));
        }
    }
    match &args.output {
        Some(path) => {
            save(path, &receipt)?;
            output::print(format!("saved the receipt in {}", path.display()))
        }
        None => output::print(receipt.trim_end_matches('\n')),
    }
}

impl Get {
    /// Whether `entry` has the position, or the ID and sender, that the command line gives. With
    /// `--sender own` the sender is not checked.
    fn names(&self, entry: &Entry) -> bool {
        let Some(id) = self.id else {
            return self.position == Some(entry.position);
        };
        // A bank and the operator share such an ID, and a leaf does not say whose the debit account is.
        let may_be_shared = entry
            .transfer()
            .is_some_and(|it| it.kind.hold_id().is_none());
        let is_from_sender = match self.sender {
            Sender::Own => true,
            Sender::Operator => entry.sender_bank.is_none() || may_be_shared,
            Sender::Bank(bank) => entry.sender_bank.map_or(may_be_shared, |it| it == bank),
        };
        is_from_sender && entry.transfer().is_some_and(|transfer| transfer.id == id)
    }
}

type Verifier = fn(&ReceiptKeys, &str) -> Result<VerifiedReceipt, VerifyError>;

fn verify(args: SavedReceipt, verifier: Verifier) -> Result {
    let keys = read_keys(&args.keys)?;
    let text = read(&args.file)?;
    if text.parse::<Consistency>().is_ok() {
        let file = args.file.display();
        return Err(
            Error::new(format!("{file} is a checkpoint, and not a receipt"))
                .help("it proves no payment; `mendlog receipt verify-checkpoint` verifies it")
                .exit(Exit::Usage),
        );
    }
    let verified = verifier(&keys, &text).map_err(not_verified)?;
    args.format.print_one(&verified, || describe(&verified))
}

fn verify_checkpoint(args: VerifyCheckpoint) -> Result {
    let keys = read_keys(&args.trust.keys)?;
    let trusted = args.trust.checkpoint()?;
    let text = read(&args.file)?;
    let old_size = text.parse().ok().map(|proof: Consistency| proof.old_size);
    match (old_size, trusted) {
        (None, _) if text.parse::<Receipt>().is_ok() => Err(Error::new(format!(
            "{} is a receipt, and not a checkpoint",
            args.file.display()
        ))
        .help("run `mendlog receipt verify` on it, and then give it to `mendlog receipt checkpoint --trusted`")
        .exit(Exit::Usage)),
        (Some(size @ 1..), None) => Err(Error::new(format!(
            "{} is a consistency proof from a checkpoint of size {size}",
            args.file.display()
        ))
        .help("give that checkpoint with --trusted")
        .help("a file that `mendlog receipt checkpoint` saves without --trusted can be verified by itself")
        .exit(Exit::Usage)),
        (_, trusted) => {
            let verified = keys.verify_consistency(trusted.as_deref(), &text);
            show_checkpoint(&verified.map_err(not_verified)?, &args.trust, args.format)
        }
    }
}

async fn checkpoint(args: GetCheckpoint) -> Result {
    let keys = read_keys(&args.trust.keys)?;
    let trusted = args.trust.checkpoint()?;
    let client = args.cluster.client()?;
    let proof = client.consistency_proof(trusted.as_deref()).await?;
    let verified = match keys.verify_consistency(trusted.as_deref(), &proof) {
        Err(error @ VerifyError::Inconsistent) => {
            // Print the proof, because its signed checkpoint is the evidence that the log has
            // forked.
            eprint!("the cluster sent:\n{proof}");
            return Err(not_verified(error));
        }
        verified => verified.map_err(not_verified)?,
    };
    if let Some(path) = &args.output {
        save(path, &proof)?;
    }
    show_checkpoint(&verified, &args.trust, args.format)
}

async fn keys(args: GetKeys) -> Result {
    let replicas = args.cluster.replicas()?;
    // Print all the keys or none. Each replica's claims are checked against the others', so a
    // dishonest one could say anything while they are down.
    let keys = join_all(replicas.iter().map(ReplicaKey::fetch)).await;
    let keys: Result<Vec<_>> = keys.into_iter().collect();
    let keys = keys.map_err(|error| {
        error
            .during("no keys were printed, because the list is incomplete")
            .help("with TLS, you can leave a replica that will stay down out of --addresses")
    })?;
    let addresses = replicas.iter().map(|it| it.address());
    let with_keys = addresses
        .zip(keys)
        .filter_map(|(address, key)| Some((address, key?)));
    let (addresses, answers): (Vec<_>, Vec<_>) = with_keys.unzip();
    if answers.is_empty() {
        return Err(
            Error::new("no keys were printed, because only standbys answered")
                .help("give --addresses every member that has a seat"),
        );
    }
    let keys: Vec<_> = answers.iter().map(|it| it.key).collect();
    let list = list_of(&keys)?;
    ReplicaKey::check_seats(&answers)?;
    // Nothing that a replica says can show that it has no peers, so only the user can.
    if keys[0].name.replicas == 1 && !args.cluster_of_one {
        return Err(Error::new(
            "no keys were printed, because this replica says that it is a cluster of one",
        )
        .help("if the cluster has more replicas, that machine may have been taken over: give --addresses all of them")
        .help("if it really has one, add --cluster-of-one"));
    }
    // Without certificates, only the other replicas' answers show that a key's name is not theirs.
    let is_missing = |&replica: &u8| keys.iter().all(|key| key.name.replica != replica);
    if !args.cluster.has_tls()
        && let Some(replica) = (0..keys[0].name.replicas).find(is_missing)
    {
        return Err(Error::new(format!(
            "no keys were printed, because no address gave the key of replica {replica}"
        ))
        .help(
            "without TLS, give --addresses every replica, or one could answer in another's name",
        ));
    }
    let statuses = addresses
        .into_iter()
        .zip(answers.iter().map(|it| &it.status));
    let covered = args.coverage.check(&Vec::from_iter(statuses)).await;
    covered.context("no keys were printed")?;
    let comments = ReplicaKey::position_comments(&answers);
    output::print(Vec::from_iter([list].into_iter().chain(comments)).join("\n"))
}

/// Formats the keys of one cluster's replicas, one to a line, unless it would be unsafe to append
/// them to a verifier's list.
fn list_of(keys: &[PublicKey]) -> Result<String> {
    let refuse = |why: &dyn Display| {
        Error::new(format!("no keys were printed, because {why}")).help(
            "each replica needs a --receipt-key of its own, and --addresses must name only one cluster",
        )
    };
    // Refuse keys that name different logs (origins). A verifier's list may hold keys of several
    // origins, so a dishonest replica could otherwise claim to be a restored cluster of one
    // replica, and then sign receipts by itself.
    if keys
        .iter()
        .any(|key| key.name.origin != keys[0].name.origin)
    {
        return Err(refuse(&"the replicas disagree about the log's origin"));
    }
    // A verifier's list may hold a replica's old and new keys, but a replica has one at a time.
    for key in keys {
        let is_rival = |other: &PublicKey| other.name == key.name && other.bytes != key.bytes;
        if keys.iter().any(is_rival) {
            let replica = key.name.replica;
            return Err(refuse(&format!(
                "two addresses claim to be replica {replica}"
            )));
        }
    }
    let lines: Vec<_> = keys.iter().map(PublicKey::to_string).collect();
    let list = lines.join("\n");
    // Check that a verifier can parse the list. Appending an invalid list to a verifier's file of
    // keys would stop it from verifying any receipt, even an old one.
    list.parse::<ReceiptKeys>()
        .map_err(|error| refuse(&error))?;
    Ok(list)
}

fn describe(
    VerifiedReceipt {
        entry, checkpoint, ..
    }: &VerifiedReceipt,
) -> String {
    let mut text = super::lookup::card(entry, None).unwrap_or_else(|| super::log::line(entry));
    if entry.transfer().is_some() {
        let moved = (entry.payment()).map_or("nothing".to_owned(), |it| it.amount.to_string());
        text += &format!("\n{}", output::card([("moved", moved)]));
    }
    if !entry.client_id.is_nil() {
        let request = format!("{} of client {}", entry.request_number, entry.client_id);
        text += &format!("\n{}", output::card([("request", request)]));
    }
    format!("{text}\n{}", output::card(signature_lines(checkpoint)))
}

fn show_checkpoint(checkpoint: &Checkpoint, trust: &Trust, format: Format) -> Result {
    format.print_one(checkpoint, || {
        let trusted = trust.trusted.as_ref();
        let extends = trusted.map(|path| path.display().to_string());
        let lines = [
            ("size", checkpoint.size.to_string()),
            ("extends", extends.unwrap_or_default()),
        ];
        output::card(lines.into_iter().chain(signature_lines(checkpoint)))
    })
}

fn signature_lines(checkpoint: &Checkpoint) -> [(&'static str, String); 2] {
    let signers: Vec<_> = checkpoint.signers.iter().map(u8::to_string).collect();
    [
        ("log", checkpoint.origin.clone()),
        ("signed by", format!("replicas {}", signers.join(", "))),
    ]
}

fn not_verified(error: VerifyError) -> Error {
    let help = match error {
        VerifyError::UnknownOrigin(_) | VerifyError::MayBeGivenUp(_) => {
            "if the ledger has been restored, use the operator's new keys, and ask for a new receipt of an earlier payment; otherwise this is from another ledger, or from a drill"
        }
        VerifyError::TooFewSigners { .. } => {
            "if a replica has been replaced, --keys must have both its old key and its new key"
        }
        VerifyError::Inconsistent => {
            "check that the proof was made for --trusted; if it was, a restore has lost entries or history has been changed, so keep both and tell the operator"
        }
        VerifyError::RetiredSigners => {
            "to check this one, run `mendlog receipt checkpoint --trusted` with it"
        }
        VerifyError::UnknownEntry => "verify it with a newer version of mendlog",
        VerifyError::NoPayment => {
            return Error::new(error)
                .help("do not take it as proof of payment; `mendlog receipt verify-entry` shows what it proves")
                .exit(Exit::Refused);
        }
        _ => "the file is damaged or forged; even a change to its line endings makes it invalid",
    };
    Error::new(format!("not verified: {error}")).help(help)
}

fn read_keys(path: &Path) -> Result<ReceiptKeys> {
    let text = mendlog_text::read(path).context(format!("cannot read {}", path.display()))?;
    let text = mendlog_text::lines(&text).collect::<Vec<_>>().join("\n");
    let keys = text.parse().context(format!("--keys {}", path.display()));
    keys.map_err(|error| error.exit(Exit::Usage))
}

/// Reads a receipt, a proof or a checkpoint. The file may be from anyone, so this stops at the
/// first byte beyond the size that verifiers accept.
fn read(path: &Path) -> Result<String> {
    let mut bytes = Vec::new();
    let failure = format!("cannot read {}", path.display());
    File::open(path)
        .and_then(|file| file.take(MAX_TEXT_SIZE as u64 + 1).read_to_end(&mut bytes))
        .context(&failure)?;
    if bytes.len() > MAX_TEXT_SIZE {
        return Err(not_verified(VerifyError::Malformed("so long a file")));
    }
    Ok(mendlog_text::decode(&bytes).context(failure)?.into_owned())
}

/// Writes the file of `--output`. An ordinary file is replaced atomically, so that a crash cannot
/// lose a trusted checkpoint. A link or a device, such as `/dev/stdout`, is written to directly,
/// and not replaced.
fn save(path: &Path, text: &str) -> Result {
    if path.symlink_metadata().is_ok_and(|found| !found.is_file()) {
        std::fs::write(path, text).context(format!("cannot write {}", path.display()))
    } else {
        output::replace_file(path, text, 0o666)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const KEY: &str = "mendlog/01cff82c43a071dd/replica-0-of-6+a7154d98+AbIgGFVfRi+ybmddMy2WnjNDkNub8YqVF2iWNjehTiI4";

    #[test]
    fn two_keys_for_one_replica_are_not_printed_together() {
        let first: PublicKey = KEY.parse().unwrap();
        let mut second = first;
        assert!(list_of(&[first, second]).is_ok());
        second.bytes[0] ^= 1;
        assert!(list_of(&[first, second]).is_err());
    }

    #[test]
    fn a_key_must_be_named_after_the_holder_of_the_certificate() {
        let key: PublicKey = KEY.parse().unwrap();
        for (holder, is_accepted) in [("replica-0", true), ("replica-5", false), ("bank-1", false)]
        {
            let uri = holder
                .parse::<mendlog_server::Identity>()
                .unwrap()
                .uri("test");
            let mut params = rcgen::CertificateParams::default();
            params.subject_alt_names = vec![rcgen::SanType::URI(uri.try_into().unwrap())];
            let certificate = params.self_signed(&rcgen::KeyPair::generate().unwrap());
            let checked =
                replica_key::check_holder(key.name.replica, certificate.unwrap().der(), "test");
            assert_eq!(checked.is_ok(), is_accepted, "{holder}");
        }
    }

    #[test]
    fn keys_of_two_origins_are_not_printed_together() {
        let first: PublicKey =
            "mendlog/01cff82c43a071dd/replica-0-of-6+a7154d98+AbIgGFVfRi+ybmddMy2WnjNDkNub8YqVF2iWNjehTiI4"
                .parse()
                .unwrap();
        let mut second = first;
        second.name.replica = 1;
        second.bytes[0] ^= 1;
        assert!(list_of(&[first, second]).is_ok());
        second.name.origin.incarnation = 1;
        assert!(list_of(&[first, second]).is_err());
    }
}
