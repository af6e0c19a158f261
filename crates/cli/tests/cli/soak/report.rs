//! The soak test's measurements: checks that they stay flat, and writes them as a table and a plot.

use std::fmt::{self, Write};
use std::fs;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

const MIB: f64 = (1 << 20) as f64;
/// The factor by which a measurement in the last ID windows may exceed the same measurement in as many
/// early ones.
const TOLERANCE: f64 = 1.1;

/// What was measured in one ID window.
pub struct Window {
    pub number: usize,
    pub fault: &'static str,
    /// The number of entries in the log at the end of this ID window. `pruned_epochs` and `horizon`
    /// are read at the same moment.
    pub entries: u64,
    pub pruned_epochs: u64,
    pub horizon: u64,
    pub samples: Vec<Sample>,
    pub restarts: Vec<Restart>,
}

/// The mean size of a replica's directory at one moment, and the memory of the replica that never
/// restarts.
pub struct Sample {
    pub disk_bytes: f64,
    pub resident_bytes: f64,
    /// The memory, in bytes, that the transfer ID index takes. This memory would grow with the log
    /// if there were no ID window.
    pub index_bytes: f64,
}

/// How long a replica took to restart and rejoin, in elapsed time and in processor time.
pub struct Restart {
    pub elapsed: Duration,
    pub processor: Duration,
}

/// A measurement that must not grow during the soak test: its title, and a function that computes
/// it over some ID windows.
type Figure = (&'static str, fn(&[Window]) -> f64);

const FIGURES: [Figure; 5] = [
    ("Disk, MiB", |all| mean_mib(all, |it| it.disk_bytes)),
    ("Resident memory, MiB", |all| {
        mean_mib(all, |it| it.resident_bytes)
    }),
    ("Memory of the ID index, MiB", |all| {
        mean_mib(all, |it| it.index_bytes)
    }),
    ("Restart, ms", |all| median_ms(all, |it| it.elapsed)),
    ("Restart, ms of processor time", |all| {
        median_ms(all, |it| it.processor)
    }),
];

fn mean_mib(windows: &[Window], bytes: fn(&Sample) -> f64) -> f64 {
    let samples = windows.iter().flat_map(|window| &window.samples);
    samples.clone().map(bytes).sum::<f64>() / samples.count() as f64 / MIB
}

fn median_ms(windows: &[Window], time: fn(&Restart) -> Duration) -> f64 {
    let mut times: Vec<_> = windows
        .iter()
        .flat_map(|window| &window.restarts)
        .map(time)
        .collect();
    times.sort();
    times[times.len() / 2].as_secs_f64() * 1000.0
}

const HEADER: &str = "window,fault,entries,pruned_epochs,horizon,disk_mib,resident_mib,index_mib,restart_ms,restart_processor_ms";

/// Formats the window's measurements as one CSV row, with the columns of [`HEADER`].
impl fmt::Display for Window {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let Self {
            number,
            fault,
            entries,
            pruned_epochs,
            horizon,
            ..
        } = self;
        write!(f, "{number},{fault},{entries},{pruned_epochs},{horizon}")?;
        FIGURES
            .iter()
            .try_for_each(|(_, value)| write!(f, ",{:.1}", value(std::slice::from_ref(self))))
    }
}

/// Asserts that the last ID windows used at most [`TOLERANCE`] times the disk space, memory and
/// restart time of as many `early` ones, and that old history kept leaving the ID window and the
/// disks.
pub fn assert_flat(windows: &[Window], early: Range<usize>) {
    let early = &windows[early];
    let late = &windows[windows.len() - early.len()..];
    for (title, value) in FIGURES {
        println!(
            "{title}: {:.1} in the early windows, {:.1} in the last ones",
            value(early),
            value(late)
        );
    }
    for (title, value) in FIGURES {
        assert!(
            value(late) <= value(early) * TOLERANCE,
            "{title} has grown by more than a tenth"
        );
    }
    // Check that the start of the ID window keeps up. It trails the log by one window, plus the
    // time to archive an epoch, so it must have passed where the log ended three windows earlier.
    for [then, _, _, now] in windows.array_windows() {
        assert!(
            now.horizon >= then.entries,
            "the horizon fell behind in window {}",
            now.number
        );
        assert!(
            now.pruned_epochs > then.pruned_epochs,
            "nothing was pruned by window {}",
            now.number
        );
    }
}

/// Writes `soak.csv` and `soak.svg`.
pub fn write(directory: &Path, windows: &[Window]) {
    fs::create_dir_all(directory).unwrap();
    let rows: String = windows.iter().map(|window| format!("{window}\n")).collect();
    fs::write(directory.join("soak.csv"), format!("{HEADER}\n{rows}")).unwrap();
    fs::write(directory.join("soak.svg"), plot(windows).unwrap()).unwrap();
    println!(
        "The measurements and their plot are in {}",
        directory.display()
    );
}

const WIDTH: f64 = 720.0;
const MARGIN: f64 = 50.0;
const PANEL_HEIGHT: f64 = 115.0;
const PLOT_HEIGHT: f64 = 65.0;

/// Draws an SVG with one panel for the length of the log, and one for each of [`FIGURES`]. Every
/// vertical axis starts at zero.
fn plot(windows: &[Window]) -> Result<String, fmt::Error> {
    let growth: Figure = ("Entries in the log, millions", |all| {
        all[0].entries as f64 / 1e6
    });
    let height = PANEL_HEIGHT * (FIGURES.len() + 1) as f64 + 20.0;
    let x = |nth: usize| MARGIN + (WIDTH - MARGIN - 20.0) * nth as f64 / (windows.len() - 1) as f64;
    let mut svg = format!(
        "<svg xmlns='http://www.w3.org/2000/svg' viewBox='0 0 {WIDTH} {height}' font-family='sans-serif' \
         font-size='12'>\n<rect width='100%' height='100%' fill='white'/>\n"
    );
    for (panel, (title, value)) in [growth].into_iter().chain(FIGURES).enumerate() {
        let values: Vec<f64> = windows.chunks(1).map(value).collect();
        let most = values.iter().copied().fold(1.0, f64::max);
        let bottom = PANEL_HEIGHT * (panel + 1) as f64 - 15.0;
        let top = bottom - PLOT_HEIGHT;
        writeln!(
            svg,
            "<text x='{MARGIN}' y='{}' font-weight='bold'>{title}</text>",
            top - 12.0
        )?;
        for (y, label) in [(bottom, 0.0), (top, most)] {
            writeln!(
                svg,
                "<path d='M{MARGIN} {y}H{}' stroke='#ccc'/>",
                x(values.len() - 1)
            )?;
            writeln!(
                svg,
                "<text x='{}' y='{}' text-anchor='end'>{label:.0}</text>",
                MARGIN - 6.0,
                y + 4.0
            )?;
        }
        let point =
            |(nth, value)| format!("{:.1},{:.1} ", x(nth), bottom - PLOT_HEIGHT * value / most);
        let points: String = values.into_iter().enumerate().map(point).collect();
        writeln!(
            svg,
            "<polyline points='{points}' fill='none' stroke='#1f6feb' stroke-width='2'/>"
        )?;
    }
    for (nth, window) in windows
        .iter()
        .enumerate()
        .filter(|(nth, _)| *nth == 0 || nth % 5 == 4)
    {
        writeln!(
            svg,
            "<text x='{:.1}' y='{}' text-anchor='middle'>{}</text>",
            x(nth),
            height - 20.0,
            window.number
        )?;
    }
    writeln!(
        svg,
        "<text x='{}' y='{}' text-anchor='middle'>ID window</text>\n</svg>",
        WIDTH / 2.0,
        height - 5.0
    )?;
    Ok(svg)
}
