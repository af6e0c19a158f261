//! Long-running work that is done in short steps, and combinators for it.

use mendlog_store::{Address, BlockRef, Damage, Fault, Flaw, Store, Table, TableName, TableWriter};

/// How many blocks one step reads or writes: a megabyte.
pub(crate) const STEP_BLOCKS: usize = 256;

/// A long operation that is done one bounded step (about a megabyte of I/O) at a time, so that the
/// replica can pace it. A failed step can be retried. Dropping the value abandons the work.
pub trait Work: Send {
    /// The result of the finished work.
    type Output;

    /// Does one step. `Ok(None)` means that there is more to do.
    fn step(&mut self) -> Result<Option<Self::Output>, Fault>;

    /// Runs all the remaining steps, for callers that need no pacing.
    fn finish(&mut self) -> Result<Self::Output, Fault> {
        loop {
            if let Some(output) = self.step()? {
                return Ok(output);
            }
        }
    }
}

/// A [`Work`] of any concrete type.
pub type BoxedWork<T> = Box<dyn Work<Output = T>>;

/// Creates work that calls `step` for each step.
pub(crate) fn steps<T>(
    step: impl FnMut() -> Result<Option<T>, Fault> + Send + 'static,
) -> BoxedWork<T> {
    struct Steps<F>(F);

    impl<T, F: FnMut() -> Result<Option<T>, Fault> + Send> Work for Steps<F> {
        type Output = T;

        fn step(&mut self) -> Result<Option<T>, Fault> {
            self.0()
        }
    }

    Box::new(Steps(step))
}

/// Runs `work`, and passes its result through `last`.
pub(crate) fn map<A: 'static, B>(
    mut work: BoxedWork<A>,
    last: impl FnOnce(A) -> B + Send + 'static,
) -> BoxedWork<B> {
    let mut last = Some(last);
    steps(move || {
        Ok(work
            .step()?
            .map(|output| last.take().expect("work ends once")(output)))
    })
}

/// Runs `first`, and then the work that `next` creates from its result.
pub(crate) fn then<A: 'static, B: 'static>(
    mut first: BoxedWork<A>,
    next: impl FnOnce(A) -> BoxedWork<B> + Send + 'static,
) -> BoxedWork<B> {
    let mut next = Some(next);
    let mut second: Option<BoxedWork<B>> = None;
    steps(move || {
        if let Some(second) = &mut second {
            return second.step();
        }
        second = first
            .step()?
            .map(|output| next.take().expect("work ends once")(output));
        Ok(None)
    })
}

/// Runs all of `works` in order, and returns their results.
pub(crate) fn each<T: Send + 'static>(mut works: Vec<BoxedWork<T>>) -> BoxedWork<Vec<T>> {
    let mut outputs = Vec::new();
    steps(move || {
        if let Some(work) = works.get_mut(outputs.len()) {
            outputs.extend(work.step()?);
        }
        Ok((outputs.len() == works.len()).then(|| std::mem::take(&mut outputs)))
    })
}

/// Defers `set_up` to the work's first step, so that it runs on a job's thread and not on the
/// caller's.
pub(crate) fn lazily<T: 'static>(
    set_up: impl FnOnce() -> BoxedWork<T> + Send + 'static,
) -> BoxedWork<T> {
    let mut set_up = Some(set_up);
    let mut work = None;
    steps(move || {
        work.get_or_insert_with(|| set_up.take().expect("it is set up once")())
            .step()
    })
}

/// Writes a table. Each call of `fill` adds a step's worth of leaves, and says whether they were
/// the last.
pub(crate) fn write_table(
    store: &Store,
    name: TableName,
    mut fill: impl FnMut(&mut TableWriter) -> bool + Send + 'static,
) -> BoxedWork<Table> {
    let mut writer = TableWriter::new(store, name);
    let mut filled = false;
    steps(move || {
        // The writer has buffered leaves here only if its last write failed. Add no more leaves
        // until those are written. Otherwise, while the disk is full, each retry would use more
        // memory.
        if !filled && writer.buffered() == 0 {
            filled = fill(&mut writer);
        }
        if filled {
            return Ok(Some(writer.finish()?));
        }
        writer.drain()?;
        Ok(None)
    })
}

/// Writes a table whose leaves are all in memory.
pub(crate) fn write_leaves(
    store: &Store,
    name: TableName,
    leaves: Vec<Vec<u8>>,
) -> BoxedWork<Table> {
    write_table(store, name, move |writer| {
        leaves
            .iter()
            .skip(writer.leaves() as usize)
            .take(STEP_BLOCKS)
            .for_each(|leaf| writer.push(leaf));
        writer.leaves() as usize == leaves.len()
    })
}

/// Returns the error for a table that has the expected hash but malformed contents. No correct
/// replica writes such a table.
pub(crate) fn malformed(table: Table) -> Damage {
    let address = Address::Table(table.name, table.blocks() - 1);
    Damage {
        block: BlockRef {
            address,
            hash: table.root,
        },
        flaw: Flaw::Garbled,
    }
}

/// Like [`malformed`], for a table that holds a checkpoint's state.
pub(crate) fn unparsable(table: Table) -> Damage {
    Damage {
        flaw: Flaw::Unparsable,
        ..malformed(table)
    }
}
