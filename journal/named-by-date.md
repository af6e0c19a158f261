# Naming a payment by its ID and its date

**The problem.** Level 5 [keeps every random ID for good](one-id-one-payment.md), within a million for each bank. ISO 20022's UETR is a version 4 UUID, so a bank
that sends nothing else is refused within hours at 60,000 payments a second. Raising the limit adds 13 GB of memory a day. `id-with-date` avoided both, but the
operator set it, so a bank's rule changed without the bank knowing. **Only the chosen design was built, and the figures are calculated.**

## Where the date goes

| Option | Against it |
|---|---|
| Derive a version 7 ID from the UETR and the date, and index the UETR as a second key | Two keys for each payment, and the ID in the ledger is not the one that banks quote |
| A second date in the transfer | Eight more bytes in the log, and in a prepared transfer, which has one to spare. A retry that drops the new field would have no date left to refuse it |
| Forget every random ID that has `created_at`, as level 4 did | Clients fill that field in, so a retry with a fresh date was paid twice |
| **A flag which says that `created_at` is part of the name** | A firm hold's deadline must run from the same date. That is what schemes do anyway |

The flag takes no room: the first byte of an entry had two bits for the form of its date, and never both. The date then always takes eight bytes, which a message's
timestamp needs in any case, since it has milliseconds. The clients set the flag only through one call that takes the ID and the date together, and setting another ID clears it.

## The cases

| Case | What happens | Why |
|---|---|---|
| A retry drops the flag and keeps the date | `TOO_OLD` after the window | Every `created_at` is compared with the horizon |
| A retry drops the date too, or has a later one | A duplicate in the window, and a new payment after it | Nothing that is bounded can tell it from one. This is the stated rule |
| A retry adds the flag to an ID that was kept | A duplicate for good | The index is searched whatever the flag says |
| The date is over an hour ahead | `TOO_OLD`, and the ID is kept and counted | If it were forgotten, the same bytes would be paid once the date came, after the sender had been told "refused" |
| The ID is of version 7 | The date in the ID decides, as before | "A version 7 ID is never paid twice" keeps no exception |
| A hold outlives the window | It owns its ID while it is open, and its date refuses it afterwards | |
| A post, a void or a return | It has its own ID and date | A return may come 30 days after its payment, whose date would be too old |
| A chain | Each link is judged by itself | |
| The operator sends it for a bank | Both keys are forgotten together | |
| A receipt's leaf | It has the flag, as field 13 | The payee can see which rule the payment was under. No earlier leaf changes, since false is left out |

A duplicate takes no key, so it does not lengthen the window. If an ID comes with a second date near the window's end, that transfer is a duplicate then, and would be paid
if it were sent yet again a little later. Each pair is still paid once. Making duplicates claim keys would put two equal keys in one run.
We first thought that harmless. But the sender takes the duplicate for a final answer: see [S101](bugs/S101.md) and [S61](bugs/S61.md). A duplicate now [spends its own name](final-duplicates.md).

## What it costs

Nothing in a random ID says where the archive has it. So a look-up by ID alone, at any age, must search all the time in which its sender named payments by date. A caller that knows
the date searches from an hour before it. That was [W1](bugs/W1.md) under `id-with-date`, and now affects every ledger that carries UETRs.
