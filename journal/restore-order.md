# Making the ledger enforce the order of a bank's steps after a restore

**The problem.** A restore loses failures as well as payments, and the ledger is never told of them. [The fence](restore-fence.md) asks each *sender* whether its request is old.
Independent tests that followed 0.6.0's recipe to the letter paid an invoice twice in four ways and missed a lost payment in two ([U19](bugs/U19.md) to [U23](bugs/U23.md), [U25](bugs/U25.md)), because the dangerous
request can be new, or another sender's, or the payee's. [S540](bugs/S540.md) and [S541](bugs/S541.md) had been closed by adding sentences to the recipe. That was the third patch in one place, so the mechanism changed.

**The design.** Each sender makes its failures true again, and then marks itself. The ledger holds back whatever could clash with a failure until both senders who share the ID have done so.
[The design page](../docs/design/recovery.md#marks) has the rule.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| What waits | Every debit of an unmarked bank. That stops 900 banks, and 3.6 to 9 million transfers a minute, to protect about two lost seconds. Operators would mark everyone in a loop | Old transfers and posts of old holds. Everything waits only after an unproven tail or an undo |
| How a failure is restated | A void under its ID. The operator's voids take no bank's key, so the bank's copy was still paid. A new kind of entry, which older libraries could not send | The transfer itself, linked behind a void of no hold |
| Who marks a bank | The operator: 1,800 commands under the two-person rule, for a fact that it cannot check | The bank |
| How the frontend knows a cancellation | Any chain that begins with a void: a real "void and replace" chain would pass. A reserved hold ID, which needs a rule in the log | The hold is not open, is not placed by the request, and could not be sent again meanwhile, since its bank waits too |
| The error | A new trailer, which 0.6.0's programs would not take for "nothing ran" | `fenced`, with its own message and the label `unreconciled`. A sender that named the present incarnation needs no more to tell them apart |
| How long a doubt lasts | For ever, as first planned. One unproven tail would then make every later restore stop every bank | For each sender, until the kept log has its mark from that restore or a later one |
| Posts | A linearizable read for every post while any bank is unmarked, which with one silent bank is for ever | A look at the hold without blocking, and the read only if the lock is busy or the post would wait. Even that ends when the last old hold's deadline has passed |

## What was checked, and what it found

An exhaustive model of one invoice had no bad history for the planned rule. Ending a doubt with a mark was added to it first, with marks as entries that a restore can cut off. It still finds no bad history in nine cases of
0.23 to 3.8 million states, and still fails when any of seven parts is removed. Its case of three restores outgrew 13 GB and was stopped, so only the simulator covers that.

The model leaves out amounts, chains, returns, cycles and dates, so `crates/sim/tests/cluster/recipe/` runs the real replicas with all of those, and with firm holds, sweeps, caps and the two-person rule. Each seed has four disasters:
a lost tail, a restore to a position, a deposed primary's disk, an undo or a lossless recovery. Senders are late, are interrupted, have fast clocks, hold each other's copies, or stay on the old recipe. The simulator had never carried out an undo before.

Sixty seeds pass, and reach each of those cases. With every sender marked before the opening, which is a ledger where nothing waits, the same check finds an invoice paid twice within the first few dozen seeds.
Both are tests. No larger number of seeds has been run. The work found these things:

- **A wrong guess about undoing.** The first build took every abandoned incarnation for an undo. Seed 20 restored to a point before two earlier restores, which abandons one of them, and new payments stopped for no reason.
  An abandoned incarnation now counts only if this log kept something that the other had cut off.
- **An account that is lost too.** The operator's transfer from an account that does not exist has no bank to wait for, and the first build let it through to be refused. The random disasters opened the account while
  such a transfer was on its way, and it was paid with no mark at all. It now waits for the operator's mark, and the operator opens lost accounts before that. Waiting longer would make a mistyped account wait for ever.
  What is left is a race of a few milliseconds, in which the operator sends a copy of a bank's failure while a lost account is opened and given funds. The simulator's check allows exactly that.
- **A wrong guess in the harness.** Its first double payment came from an operator with no certificate, which shares no bank's IDs. Without TLS there is only one sender, so that cannot happen to a user.
- **A failure that stands as paid answers its cancellation with a conflict,** and not with its first outcome, because a chain must never appear partly accepted. The test on real processes found that.
  A bank that waited to be told "accepted" would have paid twice, so the recipe says to look a conflict up.
- **Each new answer's position must be recorded,** that of a cancellation too. Otherwise a second restore can lose the cancellation while the first refusal's position seems to stand.
- **A return whose payment is lost** can still be cancelled, because the ledger no longer believes its seal and so need not call it forged. If the payment never comes back, the recipe had no way to end, and now cancels the return.

## Dates that are ahead

A transfer that was dated further ahead than the outage was long looks new ([K30](bugs/K30.md)).

| Option | Cost |
|---|---|
| Treat every date within an hour of the opening as old | Stops every bank after every restore |
| Give no answer to a transfer until its date has come | Stops a bank with a fast clock in normal times, although an hour's lead is promised to work |
| Hold a bank's first such transfer until a store has a note of it | A running cluster would wait for a store |
| **Remember each debited bank's lead for a week, and doubt its dates by that much** | One comparison for each transfer, and a row for each such bank. A bank whose clock was lately fast waits for its mark, or for as long as its lead |

The lead belongs to the debited bank, so that the operator's clock stops only the banks that it sent for, and no bank can stop another.

What stays is a clock that first runs fast inside the lost entries. In one history, a bank's clock jumps ten minutes ahead in the last second, its transfer is refused, and a retry arrives once that date has passed. In the other,
the clock is right, and the bank makes that transfer ten minutes later as a new payment. The kept log and the request are the same, and the second must be paid at once. Even then the invoice is paid twice only if the
replacement slips past in the same way, since step 1 otherwise finds the failure paid.

### Leads that only a plan can know

Level 6 records no leads, and a restore forgets those in the entries that it cuts off.

| Option | Result |
|---|---|
| Doubt every bank's dates by an hour when a plan raises the level | Stops every bank after the first restore of an upgraded ledger |
| Use the longest lead that level 6 keeps for its ID window | It is one number for all banks, and never lapses. One wrong clock, years ago, would stop them all |
| Let the restored replicas note leads while they replay | They start from different checkpoints, so their states would differ |
| **The plan reads the log, and logs each sender's lead** | Built. It reads the given-up entries anyway. Of the kept log it reads 4 GiB, which is five minutes at 150,000 a second, or all of a small ledger |

A week of kept log would be 8 TB at that rate, so a bank that sent nothing in those minutes is missed. The plan has no accounts, so the operator's lead counts for every bank.
The record is a `GaveUp` entry with a reserved hash, as for undone restrictions. A new kind of control would have changed the API and four clients, and 0.6.0's readers could not show it.

Three more ways were weighed for a lead that no source has, and none was built:

| Option | Why not |
|---|---|
| Until its mark, trust only a date that is within seconds of its arrival | A retry loop arrives in that moment too, and a bank with a slow clock or a queue would stop |
| Remember that an unmarked bank has sent a date that is ahead since the opening | It helps only if the clock is still fast, and a fenced request is not logged, so each replica would know something else |
| Delay a bank's first fast transfer until a store has its lead, unless the stores are down | Entries are lost for long only while the stores are down, which is the case that it leaves out |

## Cost

- After an ordinary restore, undated IDs and posts of older holds wait for two marks. A silent bank's holds can expire unposted.
- After an unproven tail or an undo, each bank stops until it and the operator are marked. So does a bank that joins later, once.
  A plan that salvages unsealed disks often has such a tail, because a disk records its commit point late. Sealing enough of them avoids it.
- The opening reads every open hold once, while the ledger is closed.
- A ledger that has been restored decodes each request once more in the frontend. None of these was timed.
