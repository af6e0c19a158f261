# Binary IDs, and a compact feed

**The problem.** At the target, banks sent 80 bytes an entry and their feeds took 243. A UUID takes 38 bytes as text, and a post has two.
The aims were 50 and 130.

## What a feed's entry leaves out

These are counted for a hold and its post with no date, sent to both banks.

| Form | Bytes for an entry | Verdict |
|---|--:|---|
| Text | 237 | Stays the default |
| Binary IDs alone | 161 | Not enough |
| And the position and the time as steps from the entry before | 139 | |
| And a client ID only when it changes | About 125 | **Chosen,** under one flag, `compact` |
| Columns, with all of a page's IDs in one field | About 115 | Not built. A stock reader could not use its generated `Entry` |

Nothing refers to an earlier message, so a page can still be read by itself. The steps have fields of their own, so a reader that ignores them sees position 0, and not a wrong one.

The production benchmark, at full size, measured **148 bytes in feeds and 64 from banks, which misses both aims.** Its UETRs carry a date and `named_by_date`, which take 12 bytes in each
copy, and its count includes TLS and HTTP/2. Leaving out a date that is the same as the last [later took the feeds to 129](the-flat-profile.md).

## Names

My first names were `id_bytes` and `hold_id_bytes`. Java's generated code already has `getIdBytes()` for a string `id`, and protoc settles such a clash by renaming the accessors
of both fields. That would have broken Java programs when they regenerated. I saw it while writing the Java client, before any build had.

## A cluster that is being upgraded

A replica of 0.5.0 refuses a request with an unknown field, and runs nothing. So no ID can be lost or mistaken, and the only question is how a client avoids that refusal.

| Option | Verdict |
|---|---|
| Send both forms | Larger than text, and 0.5.0 refuses it all the same |
| Go by the replica's release | A proxy may pass the next call to another replica |
| Try, and fall back on a refusal | Used for feeds in Python and Java, which open without a status call. A read can always be repeated |
| **Go by the ledger's level in the status** | Chosen for writes. At level 6 no replica of 0.5.0 can serve |

A client that connected below level 6 keeps to text until it next asks for the status.

## What it costs a client

The Python client hands its callers the API's own messages, so it must convert them. That takes 1.3 µs for a transfer that is sent, beside 6.9 for making it, and 2.1 µs for an entry
of a feed (the best of 30, on a busy machine). I kept it, since the replica's time is shared by all banks. Java was not measured.

## Text IDs

They are parsed eight digits at a time in a word, and written by a loop that the compiler vectorizes. A stream's ordinary requests also skip the protobuf library (`rpc/quick_decode.rs`).
That decoder only finds fields, and gives up at anything unusual, so the rules and the error messages exist once. A test changes every byte of its examples to every value, and compares the two decoders.
In a profile before it, the library's views took about 40 ms of each second at 250,000 transfers a second, and parsing IDs 9. Its gain was not timed by itself. Unary calls and JSON still use the library.
