# A review of imports, files, clocks and the unasked raise

An independent review of 3c46cf40, on real processes on one machine, with no load. Each case ran once. Clocks were moved with libfaketime.

## Imports

| Tried | Result |
|---|---|
| A file that bd276b04 paid, in 12 forms: decomposed accents, capitals, a no-break space, `'0012`, `="0012"`, `12.0`, `NaN`, `01` and `+2`, tabs, the file twice, a final Ctrl-Z, and unchanged | 3 recognised, 9 refused, nothing paid |
| An altered version while the first is running | Paid twice. [Fixed](../import-once.md#two-versions-at-once) |
| A debit account that was cut off | Paid twice. Fixed |
| Two senders' different files with a shared `id`; an altered file with no visible marker | Paid twice: [G10](../bugs/G10.md), [G11](../bugs/G11.md) |

## Files

Each text file was tried in 15 forms: line endings, byte order marks, UTF-16, Latin-1, indentation, trailing spaces, comments, lost line breaks, cut short and empty.

| File | Result |
|---|---|
| Receipts and checkpoints | A byte order mark is accepted. All else is refused, as the format requires, and the message names line endings |
| A list of keys | With CR endings and a comment, it was called empty. Fixed in the command. The libraries take text, so their callers must decode it, and drop a byte order mark |
| The deny list | The bank was denied, or the replica refused to start and said why. The two forms that leave no entry were not judged |
| The S3 CA file | 10 forms reached a local TLS server, and 5 were refused with a cause |
| Surveys, altered in 6 ways | Refused as not intact |
| Cursors | No command reads them from a file. `--after` refused 8 misspelt numbers |
| PEM in Python | A byte order mark gave `Unavailable`, an encrypted key prompted for its passphrase, and other errors said only "PEM lib". Fixed. CR, indentation and UTF-16 are refused by name: `ssl` loads a key only from a path, and a tidied copy of a private key on disk is worse |
| PEM in Java | A byte order mark was "incomplete data", spaces threw `IllegalArgumentException`, and a short key "did not go with" its certificate. Fixed. UTF-16 is refused by name |

## Clocks and levels

| Tried | Result |
|---|---|
| A partial post, sent in time while all of one or six replicas are paused or killed past the deadline | Refused |
| `mendlog dev` after 3 and 400 days: six replicas, three with TLS, and one | Serves by itself |
| Six clocks 25 hours fast, three restarts, then `accept-time` twice | Waits, serves after the first, and refuses the second |
| Three, four or five fast clocks of six; two of three; bd276b04's disks with one wiped | The hold survives. Three of six serve without a wait |
| Four fast clocks, of which two start late | The hold expires: [G12](../bugs/G12.md) |
| A rolling upgrade from bd276b04 at levels 1 and 2, and back | Raised to 3, and bd276b04 serves again. With a cap it stays at 2, names the risk, and rises when the cap is removed |
| The same while bd276b04 still runs with `--max-level` 1 or 2 | The releases share no wire version, so payments stop at three replicas each. The changelog has the step |
