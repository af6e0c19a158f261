//! The text form in which a golden data directory and archive are committed. It is much smaller
//! than the files themselves, which are mostly zeros.
//!
//! Each file or object is a line with its name and length. Each of its 4 KiB blocks that is not all
//! zeros follows on an indented line, as its index and its bytes in hexadecimal, less any trailing
//! zeros.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::sync::Arc;

use bytes::Bytes;
use mendlog_archive::MemoryBucket;
use mendlog_store::{BLOCK_SIZE, Disk, MemoryDisk};

/// The contents of files or objects, by name.
type Files = BTreeMap<String, Bytes>;

/// The text form of a disk.
pub fn of_disk(disk: &MemoryDisk) -> String {
    let contents = |file| Bytes::from(disk.edit(file, |bytes| bytes.clone()));
    let files = disk.list().unwrap().into_iter();
    encode(
        &files
            .map(|file| (file.to_string(), contents(file)))
            .collect(),
    )
}

/// The text form of a bucket.
pub fn of_bucket(bucket: &MemoryBucket) -> String {
    bucket.with_objects(|objects| encode(objects))
}

/// The disk that `text` describes.
pub fn to_disk(text: &str) -> Arc<MemoryDisk> {
    let disk = Arc::new(MemoryDisk::default());
    for (name, contents) in decode(text) {
        disk.edit(name.parse().unwrap(), |bytes| *bytes = contents.to_vec());
    }
    disk
}

/// The bucket that `text` describes.
pub fn to_bucket(text: &str) -> Arc<MemoryBucket> {
    let bucket = Arc::new(MemoryBucket::default());
    bucket.with_objects(|objects| *objects = decode(text));
    bucket
}

fn encode(files: &Files) -> String {
    let mut text = String::new();
    for (name, contents) in files {
        writeln!(text, "{name} {}", contents.len()).unwrap();
        for (index, block) in contents.chunks(BLOCK_SIZE).enumerate() {
            if let Some(last) = block.iter().rposition(|&byte| byte != 0) {
                let hex: String = block[..=last]
                    .iter()
                    .map(|byte| format!("{byte:02x}"))
                    .collect();
                writeln!(text, " {index} {hex}").unwrap();
            }
        }
    }
    text
}

fn decode(text: &str) -> Files {
    let mut files: Vec<(String, Vec<u8>)> = Vec::new();
    for line in text.lines() {
        let (first, second) = line.trim_start().split_once(' ').unwrap();
        if !line.starts_with(' ') {
            files.push((first.into(), vec![0; second.parse().unwrap()]));
            continue;
        }
        let start = first.parse::<usize>().unwrap() * BLOCK_SIZE;
        let (_, contents) = files.last_mut().unwrap();
        for (nth, byte) in contents[start..][..second.len() / 2].iter_mut().enumerate() {
            *byte = u8::from_str_radix(&second[2 * nth..][..2], 16).unwrap();
        }
    }
    files
        .into_iter()
        .map(|(name, contents)| (name, contents.into()))
        .collect()
}
