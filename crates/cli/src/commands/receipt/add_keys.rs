//! `mendlog receipt add-keys`.

use std::path::PathBuf;

use super::{not_verified, read, read_keys};
use crate::error::Result;
use crate::output;

/// Extend a list of keys with those of later members, from proofs that the earlier members signed
///
/// It needs no cluster. The proofs may be in any order. The new list also verifies an older
/// receipt, until all its signers have been replaced.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  mendlog receipt add-keys member-6.tlog-proof member-7.tlog-proof --keys keys.txt --output keys.txt")]
pub struct Args {
    /// Files that `mendlog member replace` saved
    #[arg(value_name = "PROOF", required = true)]
    proofs: Vec<PathBuf>,
    /// The keys that you trust so far
    #[arg(long, value_name = "FILE", env = "MENDLOG_KEYS")]
    keys: PathBuf,
    /// Where to save the new list, if every proof verifies [default: standard output]
    #[arg(long, short, value_name = "FILE")]
    output: Option<PathBuf>,
}

/// Runs `mendlog receipt add-keys`.
pub fn run(args: Args) -> Result {
    let mut keys = read_keys(&args.keys)?;
    let proofs = args.proofs.iter().map(|path| Ok((path, read(path)?)));
    let mut proofs = proofs.collect::<Result<Vec<_>>>()?;
    proofs.sort_by_cached_key(|it| {
        it.1.parse()
            .ok()
            .map(|it: mendlog_receipt::Receipt| it.index)
    });
    for (path, proof) in proofs {
        keys = keys
            .with_member_key(&proof)
            .map_err(|error| not_verified(error).during(path.display()))?;
    }
    match &args.output {
        Some(path) => super::save(path, &keys.to_string()),
        None => output::print(keys.to_string().trim_end()),
    }
}
