//! Reads small files of settings on a thread of their own, since their file system may hang.

use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};
use std::{fs, io, thread};

use parking_lot::Mutex;

use crate::config::{TLS_READ_TIMEOUT, TLS_RELOAD_PERIOD};

/// The bytes of each of some files.
pub type Contents = Vec<Vec<u8>>;

/// A file that could not be read.
pub struct Unread {
    /// The file.
    pub path: PathBuf,
    /// The reason.
    pub why: String,
}

/// The number of a request, and its result.
type Answer = (u64, Result<Contents, Unread>);

/// Reads some files when it is asked to, and never waits long for them.
pub struct FileReader {
    paths: Vec<PathBuf>,
    /// Leads to the newest thread. An earlier one ends when its read does.
    requests: mpsc::Sender<u64>,
    answers: (mpsc::Sender<Answer>, mpsc::Receiver<Answer>),
    /// The file that a thread has opened last.
    reading: Arc<Mutex<PathBuf>>,
    /// The number of the latest request.
    request: u64,
    /// When that request was made, if it has no answer yet.
    asked_at: Option<Instant>,
    /// When it was last given to a thread.
    tried_at: Instant,
}

impl FileReader {
    /// Starts the thread that reads `paths`.
    pub fn start(paths: Vec<PathBuf>) -> io::Result<Self> {
        let mut reader = Self {
            reading: Arc::new(Mutex::new(paths.first().cloned().unwrap_or_default())),
            paths,
            requests: mpsc::channel().0,
            answers: mpsc::channel(),
            request: 0,
            asked_at: None,
            tried_at: Instant::now(),
        };
        reader.start_thread()?;
        Ok(reader)
    }

    fn start_thread(&mut self) -> io::Result<()> {
        let (requests, requested) = mpsc::channel();
        let paths = self.paths.clone();
        let answers = self.answers.0.clone();
        let reading = self.reading.clone();
        let read = move |path: &PathBuf| {
            reading.lock().clone_from(path);
            fs::read(path).map_err(|error| Unread {
                path: path.clone(),
                why: error.to_string(),
            })
        };
        let serve = move || {
            for request in requested {
                _ = answers.send((request, paths.iter().map(&read).collect()));
            }
        };
        thread::Builder::new()
            .name("file-reader".into())
            .spawn(serve)?;
        self.requests = requests;
        Ok(())
    }

    /// Reads the files, and waits only briefly. Returns `None` if the read is still going on, and
    /// an error if it has been for too long. A later call then gets its result.
    pub fn read(&mut self) -> Option<Result<Contents, Unread>> {
        let asked_at = *self.asked_at.get_or_insert_with(|| {
            self.request += 1;
            self.tried_at = Instant::now();
            _ = self.requests.send(self.request);
            self.tried_at
        });
        let wait = || TLS_RELOAD_PERIOD.saturating_sub(asked_at.elapsed());
        while let Ok((request, answer)) = self.answers.1.recv_timeout(wait()) {
            if request == self.request {
                self.asked_at = None;
                return Some(answer);
            }
        }
        // A read may hang for ever although its file has been replaced, so try on a new thread.
        // The pauses grow, so that a day leaves under 50 threads hanging, and a year under 70.
        if self.tried_at.elapsed() > TLS_READ_TIMEOUT.max(asked_at.elapsed() / 5) {
            self.tried_at = Instant::now();
            if self.start_thread().is_ok() {
                _ = self.requests.send(self.request);
            }
        }
        (asked_at.elapsed() > TLS_READ_TIMEOUT).then(|| {
            Err(Unread {
                path: self.reading.lock().clone(),
                why: "a read of it has hung".into(),
            })
        })
    }

    /// Like [`Self::read`], but waits until the read has finished, or both counts as hung and has
    /// taken `patience`.
    pub fn wait(&mut self, patience: Duration) -> Result<Contents, Unread> {
        loop {
            let result = self.read();
            let is_patient = self.asked_at.is_some_and(|at| at.elapsed() < patience);
            match result.filter(|_| !is_patient) {
                Some(result) => return result,
                None => thread::sleep(TLS_RELOAD_PERIOD / 10),
            }
        }
    }
}

/// Reads `path` with `reader`, which is started if it is `None`. An error does not quote the path.
pub fn read_lazily(reader: &mut Option<FileReader>, path: &Path) -> Result<Vec<u8>, String> {
    let reader = match reader {
        Some(reader) => reader,
        none => none.insert(FileReader::start(vec![path.into()]).map_err(|it| it.to_string())?),
    };
    let contents = reader.wait(Duration::ZERO);
    Ok(contents.map_err(|unread| unread.why)?.concat())
}
