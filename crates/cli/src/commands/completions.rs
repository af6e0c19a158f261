//! `mendlog completions`: prints a shell completion script.

use std::io::Write;

use clap::CommandFactory;

use crate::error::Result;

/// Print a script that lets your shell complete mendlog's commands
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  source <(mendlog completions bash)
  mendlog completions fish > ~/.config/fish/completions/mendlog.fish")]
pub struct Args {
    shell: clap_complete::Shell,
}

/// Runs `mendlog completions`.
pub fn run(args: Args) -> Result {
    let mut script = Vec::new();
    clap_complete::generate(
        args.shell,
        &mut crate::settings::complete(crate::Cli::command()),
        "mendlog",
        &mut script,
    );
    Ok(std::io::stdout().write_all(&script)?)
}
