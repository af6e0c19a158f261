# Suspicions about banks, clients and security

The reviews of the level 2 release left these unproved, or listed them as admitted limits. *Documented* means that no promise is broken, and the named page tells users.

| Suspicion | Verdict |
|---|---|
| **Security review** | |
| One-line statements slow other banks' scans | Proved and fixed: [D25](../bugs/D25.md) |
| A long search pins the ID window's filters | Fixed by [E2](../bugs/E2.md). A search of the archive holds the catalog for one ID in one epoch, and stops with its call: `a_search_of_the_archive_stops_with_its_call_and_goes_on_with_the_next` |
| A long search starts again whenever a run is compacted | Fixed by E2 and [E41](../bugs/E41.md). Only one probe is repeated: `a_resumed_search_gives_the_answer_that_a_whole_one_would_give_now` |
| `GetStatus` shows banks the archive | Fixed by [D8](../bugs/D8.md). One text still did, which is proved and fixed: [D24](../bugs/D24.md) |
| **Client reviews** | |
| `log --follow` advises a position that was given up | Proved and fixed: [C15](../bugs/C15.md) |
| Sending everything again after a restore pays a refused payment too | Proved and fixed: [C13](../bugs/C13.md) |
| `resubmit` reports a paid payment as refused | Proved and fixed: [C9](../bugs/C9.md) |
| A stalled resolver outlasts Python's deadline | Proved and fixed: [E27](../bugs/E27.md) |
| Java callbacks that wait take a thread each | True, as of any blocking code. Documented in [the client's README](../../clients/java/README.md#threads-and-limits) |
| In Rust, a payment panics its caller if the client's runtime is shut down | True, by reading. It says nothing false. Documented in [clients.md](../../docs/clients.md#the-libraries) |
| **Ledger review** | |
| One bank exhausts memory through the ID window | Proved and fixed from level 3: [D4](../bugs/D4.md), [D20](../bugs/D20.md), [D21](../bugs/D21.md) |
| A payment that `recover` gives up can be returned | Proved and fixed: [A11](../bugs/A11.md). [A40](../bugs/A40.md) has the rest, below level 3 |
| `with_catalog` repeats a failed read of the archive for ever | Fixed by E2. At the deadline the job's reads fail as unreachable, which is never repeated: `a_job_reads_nothing_from_the_archive_once_its_caller_has_left_or_timed_out` |
| **Review of the promises** | |
| An empty S3 bucket stops all writes, as an empty directory did | Fixed by [E1](../bugs/E1.md), whose rule is above the kind of store, and whose tests use simulated buckets. Not run against S3 |
| `import` after the window never finishes, and blocks old reads | Fixed by E2, given a long `--deadline`, which the error now asks for. 10,000 lines were run again on six replicas with a local store, in 4 s |
| While the log's time is ahead, the ID window grows without bound | [C20](../bugs/C20.md) keeps the time from jumping, and D4 bounds the window whether it moves or not: `a_bank_that_fills_the_id_window_is_refused_until_it_moves_and_other_banks_are_not` |
| **Admitted limits** | |
| An undated transfer in a new request is paid again after the window | Documented in [guarantees.md](../../docs/guarantees.md#once). Remembering every ID takes unbounded memory, and refusing undated transfers needs a new option |
| One future date lengthens the ID window for good | Documented in [security.md](../../docs/security.md#what-is-not-defended). It is at most one hour, however often it is done |
| One bank fills the disks | Documented in [reference.md](../../docs/reference.md#what-hostile-banks-can-still-do). From level 3 the ID window's bound stops it. Full disks lose nothing |
| A bank sees attempts to open its account numbers | Documented in security.md. The entry names the bank's own account, and only the other bank can choose to reveal it |
| A copy of the disks signs receipts as the real ledger | Documented in [operations.md](../../docs/security.md#receipt-keys). It has the keys of four replicas, as the promise requires, and only if `--receipt-key` is not used |
| A key named `replica-0-of-1` signs alone | Fixed: [D6](../bugs/D6.md) |
| `receipt verify` exits with 0 for a refused payment | Documented in [receipts.md](../../docs/receipts.md). It prints the outcome and "moved nothing". Demanding a payment needs a new option |
| Wide searches outlast the deadline | Searches by time resume, since E2. Old holds and long pages of old statements resume since [E74](../bugs/E74.md), as documented in [clients.md](../../docs/clients.md#enquiries). The next call gets further: `the_end_of_a_hold_that_was_open_for_many_archived_epochs_is_found_by_asking_again`. That is not shown for more history than the cache holds |
