//! Generates the API's Rust code from the proto file. It uses `protox`, so building mendlog needs
//! no `protoc`.

use std::{collections::BTreeSet, env, error::Error, fs, path::PathBuf};

use heck::{ToSnakeCase, ToUpperCamelCase};

const ROOT: &str = "../../proto";
const FILE: &str = "mendlog/v1/ledger.proto";
const STANDARD: &str = "standard";
const HEALTH: &str = "health.proto";
/// The generated file that holds the messages.
const MESSAGES: &str = "mendlog.v1.ledger.rs";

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
    // Reject unknown JSON fields in requests. Ignoring a misspelled field could turn a hold into a
    // payment, remove a cap, or change the meaning of a query.
    messages.message_attributes = request_messages(&compiler)
        .into_iter()
        .map(|name| (name, "#[serde(deny_unknown_fields)]".into()))
        .collect();
    connectrpc_build::Config::new()
        .buffa_config(messages)
        .generate_json(true)
        .descriptor_set(descriptors)
        .files(&[FILE])
        .emit_rerun_directives(false)
        .include_file("_connectrpc.rs")
        .compile()?;

    let checks = PathBuf::from(env::var("OUT_DIR")?).join("unknown_fields.rs");
    fs::write(checks, unknown_field_checks(&compiler))?;

    // The generator has no options for strict integers or for unknown fields in `Control`, so patch
    // its output.
    let path = PathBuf::from(env::var("OUT_DIR")?).join(MESSAGES);
    let code = use_strict_integers(fs::read_to_string(&path)?)?;
    Ok(fs::write(path, deny_unknown_in_control(&code)?)?)
}

/// The full name of every message that can be part of a request.
fn request_messages(compiler: &protox::Compiler) -> BTreeSet<String> {
    let pool = compiler.descriptor_pool();
    let file = pool.get_file_by_name(FILE).expect("it was compiled");
    let mut pending = Vec::new();
    for service in file.services() {
        pending.extend(service.methods().map(|method| method.input()));
    }
    let mut names = BTreeSet::new();
    while let Some(message) = pending.pop() {
        if names.insert(format!(".{}", message.full_name())) {
            let kinds = message.fields().map(|field| field.kind());
            pending.extend(kinds.filter_map(|kind| kind.as_message().cloned()));
        }
    }
    names
}

/// Implements the trait of `src/unknown_fields.rs` for every message that can be part of a request.
fn unknown_field_checks(compiler: &protox::Compiler) -> String {
    let pool = compiler.descriptor_pool();
    let mut code = String::new();
    for name in request_messages(compiler) {
        let message = pool.get_message_by_name(&name[1..]).expect("it is listed");
        let name = message.name();
        let mut body = format!("(!self.__buffa_unknown_fields.is_empty()).then_some({name:?})");
        for field in message
            .fields()
            .filter(|it| it.kind().as_message().is_some())
        {
            let field_name = field.name();
            let inner = match field.containing_oneof() {
                Some(oneof) if !field.field_descriptor_proto().proto3_optional() => format!(
                    "match &self.{} {{ Some(oneof::{}::{}::{}(it)) => it.with_unknown_field(), _ => None }}",
                    oneof.name(),
                    name.to_snake_case(),
                    oneof.name().to_upper_camel_case(),
                    field_name.to_upper_camel_case(),
                ),
                _ if field.is_list() => {
                    format!("self.{field_name}.iter().find_map(|it| it.with_unknown_field())")
                }
                _ => format!("self.{field_name}.as_option()?.with_unknown_field()"),
            };
            body += &format!(".or_else(|| {inner})");
        }
        code += &format!(
            "impl UnknownFields for crate::{name}View<'_> {{ #[inline] fn with_unknown_field(&self) -> Option<&'static str> {{ {body} }} }}\n"
        );
    }
    code
}

/// Makes the generated code decode unsigned and repeated integer fields with `src/json.rs`.
fn use_strict_integers(mut code: String) -> Result<String, String> {
    for module in ["uint64", "opt_uint64", "uint32", "opt_uint32", "proto_seq"] {
        let lenient = format!("::buffa::json_helpers::{module}");
        if !code.contains(&lenient) {
            return Err(format!("the generated code no longer uses {lenient}"));
        }
        code = code.replace(&lenient, &format!("crate::json::{module}"));
    }
    Ok(code)
}

/// Makes `Control` refuse unknown JSON fields. It has a `oneof`, so its decoder is not derived and
/// ignores the `deny_unknown_fields` attribute. Without this, a `debits` field placed beside
/// `freezeAccount` instead of inside it would be ignored, and the control would unfreeze the
/// account.
fn deny_unknown_in_control(code: &str) -> Result<String, &'static str> {
    const DECODER: &str = "Deserialize<'de> for Control {";
    const SKIP: &str = "map.next_value::<::serde::de::IgnoredAny>()?;";
    const DENY: &str =
        r#"return Err(::serde::de::Error::custom(format!("unknown field `{key}`")));"#;
    let changed = "the generated decoder of Control has changed";
    let (before, decoder) = code.split_once(DECODER).ok_or(changed)?;
    let (fields, after) = decoder.split_once(SKIP).ok_or(changed)?;
    Ok([before, DECODER, fields, DENY, after].concat())
}
