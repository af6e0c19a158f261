//! Generates the API's Rust code from the proto file. It uses `protox`, so building mendlog needs
//! no `protoc`.

use std::{env, error::Error, fs, path::PathBuf};

const ROOT: &str = "../../proto";
const FILE: &str = "mendlog/v1/ledger.proto";
const STANDARD: &str = "standard";
const HEALTH: &str = "health.proto";
/// The messages that reject unknown fields in JSON. Silently ignoring a misspelled `kind` or
/// `linked` would move money wrongly.
const STRICT: [&str; 2] = [".mendlog.v1.Transfer", ".mendlog.v1.Account"];

fn main() -> Result<(), Box<dyn Error>> {
    println!("cargo:rerun-if-changed={ROOT}");
    println!("cargo:rerun-if-changed={STANDARD}");

    let mut compiler = protox::Compiler::new([ROOT, STANDARD])?;
    // Include source info, which carries the proto's comments into the Rust docs and into server
    // reflection.
    compiler
        .include_imports(true)
        .include_source_info(true)
        .open_files([FILE, HEALTH])?;
    let descriptors = PathBuf::from(env::var("OUT_DIR")?).join("descriptors.bin");
    fs::write(&descriptors, compiler.encode_file_descriptor_set())?;

    let mut messages = connectrpc_build::CodeGenConfig::default();
    messages.message_attributes = STRICT
        .map(|name| (name.into(), "#[serde(deny_unknown_fields)]".into()))
        .into();
    connectrpc_build::Config::new()
        .buffa_config(messages)
        .generate_json(true)
        .descriptor_set(descriptors)
        .files(&[FILE])
        .emit_rerun_directives(false)
        .include_file("_connectrpc.rs")
        .compile()?;
    Ok(())
}
