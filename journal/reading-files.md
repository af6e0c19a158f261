# Reading files as people save them

## The problem

bd276b04 paid 25 pence for `amount = 25.00` in TOML and for `1,3,25,000` in CSV, stored stray quotes in references, and did not check for repeated IDs if
lines ended in CR (G7). It refused semicolons, capitals, UTF-16 and several ISO times, often with a false cause (J1).

One constraint decided most choices. An import's IDs are hashes of what was read, so **reading an accepted file in a better way pays it again.** A misread
form can only be refused.

## Choices

| Question | Chosen | Rejected, and why |
|---|---|---|
| Encodings | One call of `encoding_rs`, which follows the byte order mark. A NUL is refused, since UTF-16 with no mark is valid UTF-8 | Falling back to Windows-1252: a guess changes references |
| `name = 2027.10` | Refused, with the value that it used to have | Passing on the text as written was the first idea. A file that had run as `2027.1` would then be paid again |
| Quotes | Any quote that does not enclose a whole field is refused | Keeping `6" pipe`, as a test did: it cannot be told from `Invoice 7"`. Its quoted form has the same ID |
| `25,000` and `25,50` | Refused if the line is also well formed with the two fields as one | A warning: the money has moved by then. Judging by the other lines: a file of numeric references can have the slip too |
| The delimiter | The first of `,` `;` `\|` and tab that the header has | Counting in the data, where references have all of them |
| Spaces in lists | Trimmed in `settings.rs` for every flag with a delimiter, before clap sees them | A parser for each flag: a new flag would forget it, and clap cannot wrap an existing one |
| Times | A chrono format is picked by the pattern of digits | Trying each format in turn: chrono accepts short fields, so `2027-03` would be 3 January |
| No final line ending | Still refused, although some spreadsheets save that way | Accepting it: a file that was cut short pays a wrong amount |

The rule on commas has a real cost. A correct line with an unquoted reference of two digits, or of three after an amount under 1,000, is now refused.

## Generated variants

Each sample was saved again in many ways, and run against a real replica that had already run the clean one.

| Sample | Variants | Same result | The others |
|---|---|---|---|
| Transfers | 68 | 29 | 38 refused, 1 with no lines |
| Accounts | 65 | 24 | 40 refused, 1 with no lines |
| TOML | 27 | 13 | 14 refused, 11 of them as a conflict because the text had been changed |
| A CA, a certificate and a key | 33 | 30 | The 3 empty files were refused |

None paid anything again. A row of totals that also sums the account columns was known to be sent as a payment, and is now refused.
