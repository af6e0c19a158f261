//! Makes JSON calls with `curl`, whose HTTP and TLS implementations are independent of ours.

use std::io::Write;
use std::process::{Command, Stdio};

use serde_json::Value;

/// Runs `curl`. Returns the HTTP status and the body, or `curl`'s error message.
pub fn fetch(command: &mut Command, input: &[u8]) -> Result<(u16, Vec<u8>), String> {
    command.args([
        "--silent",
        "--show-error",
        "--noproxy",
        "*",
        "--max-time",
        "60",
        "--write-out",
        "%{http_code}",
    ]);
    let command = command
        .stdin(Stdio::piped())
        .stdout(Stdio::piped())
        .stderr(Stdio::piped());
    let mut curl = command.spawn().expect("curl is installed");
    curl.stdin.take().unwrap().write_all(input).unwrap();
    let mut output = curl.wait_with_output().unwrap();
    if !output.status.success() {
        return Err(String::from_utf8_lossy(&output.stderr).into());
    }
    let status = output.stdout.split_off(output.stdout.len() - 3);
    Ok((
        String::from_utf8(status).unwrap().parse().unwrap(),
        output.stdout,
    ))
}

pub fn get(url: &str) -> Result<(u16, String), String> {
    fetch(Command::new("curl").arg(url), &[])
        .map(|(status, body)| (status, String::from_utf8(body).unwrap()))
}

/// Makes a call with one request. Returns the first response. On failure, returns the API's error
/// code, or `curl`'s error message if `curl` itself failed.
pub fn call(mut curl: Command, url: &str, request: &Value) -> Result<Value, String> {
    let streams = url.ends_with("StreamTransfers") || url.ends_with("ReadLog");
    let request = request.to_string();
    let (kind, envelope) = match streams {
        true => (
            "connect+json",
            [&[0], &(request.len() as u32).to_be_bytes()[..]].concat(),
        ),
        false => ("json", Vec::new()),
    };
    curl.args([
        "--header",
        &format!("content-type: application/{kind}"),
        "--data-binary",
        "@-",
        url,
    ]);
    let (_, body) = fetch(&mut curl, &[&envelope, request.as_bytes()].concat())?;
    let mut messages =
        serde_json::Deserializer::from_slice(&body[envelope.len()..]).into_iter::<Value>();
    let first = messages.next().unwrap().unwrap();
    match first["code"].as_str().or(first["error"]["code"].as_str()) {
        Some(code) => Err(code.into()),
        None => Ok(first),
    }
}
