//! Saves a [`Survey`] with the end of its disk's log, so that it is a source on another machine.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use mendlog_base::{Hash, ReplicaId};
use mendlog_datadir::note;
use mendlog_store::{Address, BLOCK_SIZE, Disk, FORMAT_VERSION, FileName, NoteKind, TableKind};

use super::fast_clocks::FastClocks;
use super::sparse::{Blocks, STRIDE, add, read_file};
use super::survey::Evidence;
use super::{Survey, SurveyError};

/// The first bytes of a survey file.
const MAGIC: &[u8] = b"mendlog survey with blocks\n";

/// How many of the newest segment indexes are saved. They show whether a lagging disk's log is kept.
const SAVED_INDEXES: usize = 16;

/// The body of a survey file. If the disk's history shows fast clocks, their leads follow it.
#[derive(BorshSerialize, BorshDeserialize)]
struct SurveyFile {
    salt: u64,
    evidence: Evidence,
    files: BTreeMap<String, Blocks>,
    overflow: Blocks,
}

/// A read-only disk with the names of all of a disk's files, and some of their blocks.
struct Excerpt {
    files: BTreeMap<FileName, Blocks>,
    overflow: Blocks,
}

impl Survey {
    /// The bytes of a survey file. They include the entries since the disk's checkpoint. `salt`
    /// must be random, so that recoveries from two copies of a disk make different incarnations.
    pub fn encode(&self, salt: u64) -> io::Result<Vec<u8>> {
        let names = self.disk.list()?;
        let is_table =
            |file: FileName, kind| matches!(file, FileName::Table(it) if it.kind == kind);
        let indexes = names
            .iter()
            .rev()
            .filter(|&&it| is_table(it, TableKind::SegmentIndex));
        let indexes: Vec<_> = indexes.take(SAVED_INDEXES).collect();
        let epoch = names.iter().rfind(|&&it| is_table(it, TableKind::Epoch));
        let first = Address::Log(self.evidence.metadata.history_end().saturating_sub(STRIDE));
        let (first_file, first_place) = self.cluster().geometry.place(first);

        let mut files = BTreeMap::new();
        for file in &names {
            let from = match *file {
                it if it == first_file => Some(first_place),
                FileName::LogFile(_) => (*file > first_file).then_some(0),
                FileName::Recovery(_) | FileName::Repair { .. } => Some(0),
                it if is_table(it, TableKind::Manifest) => Some(0),
                _ => (indexes.contains(&file) || epoch == Some(file)).then_some(0),
            };
            let blocks = from
                .map(|it| read_file(&*self.disk, *file, it))
                .transpose()?;
            files.insert(file.to_string(), blocks.unwrap_or_default());
        }
        if let Some(watermark) = self.watermark()? {
            let kind = NoteKind::Shortfall;
            let note = note::encode(self.owner(), kind, 0, &borsh::to_vec(&Some(watermark))?);
            let name = FileName::Note(kind, 0).to_string();
            add(files.entry(name).or_default(), 0, &note.concat());
        }
        let mut overflow = Blocks::new();
        for place in 0..self.disk.overflow_places() {
            match self.disk.try_read_overflow(place) {
                Ok(bytes) => add(&mut overflow, place, &bytes.unwrap_or_default()),
                Err(_) => _ = overflow.insert(place, Vec::new()),
            }
        }
        let evidence = self.evidence.clone();
        let mut body = borsh::to_vec(&SurveyFile {
            salt,
            evidence,
            files,
            overflow,
        })?;
        let leads = FastClocks::in_history(self)?.leads();
        if !leads.is_empty() {
            borsh::to_writer(&mut body, &leads)?;
        }
        Ok([MAGIC, &[FORMAT_VERSION], &Hash::of(&body).0, &body].concat())
    }

    /// Reads what [`encode`](Self::encode) wrote.
    pub fn decode(bytes: &[u8]) -> Result<Self, SurveyError> {
        let parse = || {
            let rest = bytes.strip_prefix(MAGIC)?.strip_prefix(&[FORMAT_VERSION])?;
            let (&hash, body) = rest.split_first_chunk()?;
            let mut body = Some(body).filter(|it| Hash(hash) == Hash::of(it))?;
            let SurveyFile {
                salt,
                evidence,
                files,
                overflow,
            } = SurveyFile::deserialize(&mut body).ok()?;
            let saved_leads = match body {
                [] => Vec::new(),
                leads => borsh::from_slice(leads).ok()?,
            };
            let named = files
                .into_iter()
                .map(|(name, blocks)| Some((name.parse().ok()?, blocks)));
            let files = named.collect::<Option<_>>()?;
            let cluster = &evidence.cluster;
            let is_sane = evidence.replica.0 < mendlog_base::Roster::MEMBER_LIMIT
                && [evidence.current.roster, evidence.metadata.roster]
                    .iter()
                    .flatten()
                    .all(|it| it.is_sane() && it.seats() == cluster.replicas)
                && (1..=ReplicaId::LIMIT).contains(&cluster.replicas)
                && cluster.geometry.is_sane();
            is_sane.then(|| Self {
                evidence,
                disk: Arc::new(Excerpt { files, overflow }),
                salt: Some(salt),
                saved_leads,
            })
        };
        parse().ok_or(SurveyError::Malformed)
    }
}

fn readable(block: &[u8]) -> io::Result<&[u8]> {
    match block.len() {
        BLOCK_SIZE => Ok(block),
        _ => Err(io::Error::other("the survey could not read this block")),
    }
}

impl Disk for Excerpt {
    fn read(&self, file: FileName, first_block: u64, blocks: usize) -> io::Result<Bytes> {
        let saved = self.files.get(&file);
        let end = saved
            .and_then(|it| it.last_key_value())
            .map_or(0, |it| it.0.saturating_add(1));
        let mut bytes = Vec::new();
        for place in (first_block..end).take(blocks) {
            let block = saved.and_then(|it| it.get(&place));
            bytes.extend(block.map_or(Ok(&[0; BLOCK_SIZE][..]), |it| readable(it))?);
        }
        Ok(bytes.into())
    }

    fn write(&self, _: FileName, _: u64, _: &[Bytes]) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn flush(&self, _: FileName) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: FileName) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn list(&self) -> io::Result<Vec<FileName>> {
        Ok(self.files.keys().copied().collect())
    }

    fn free_bytes(&self) -> io::Result<u64> {
        Ok(0)
    }

    fn read_overflow(&self, index: u64) -> Option<Bytes> {
        self.try_read_overflow(index).ok()?
    }

    fn try_read_overflow(&self, index: u64) -> io::Result<Option<Bytes>> {
        let block = self
            .overflow
            .get(&index)
            .map(|it| readable(it))
            .transpose()?;
        Ok(block.map(Bytes::copy_from_slice))
    }
}
