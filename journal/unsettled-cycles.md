# Counting a closed cycle against the cap until it is settled

**The problem.** A close reset every position, and so freed every cap, although no money had moved at the central bank. In a
trial, a bank that was capped at 100 paid 100 in each of several cycles. If it had then failed, it would have owed several caps.

**The design.** The limit `unsettled-cycles` turns each net debit at a close into a debt. `SettleCycle` removes debts. A
position keeps the sum of its debts, so the check of a cap gains one addition, and only for a bank that has a cap.

| Question | Chosen | Also considered |
|---|---|---|
| How it is turned on | One cluster-wide limit, which is also the bound. 0 means that a close settles | A control for the mode, and a fixed bound. That is a new kind of entry in four clients, and an operator who meets the bound could do nothing. A limit already has the two-person rule, and a warning when a restore undoes it |
| Does a net credit offset a debt? | No | Netting over all unsettled cycles. Cycles settle one at a time, so settling the credit's cycle would then *raise* the bank's exposure past its cap, and a settlement could not be refused for that |
| What one record covers | A cycle, optionally one bank, and optionally one currency | Whole cycles only. One defaulter would then tie up every other bank's cap. Currencies settle at different central banks, at different hours |
| Part of a debt | Not offered | An amount in the control. A second run would then free the cap twice, so it would need an ID |
| At the bound | The close is refused, and the cycle stays open | Merging old debts, which loses the cycle that a settlement names. Refusing payments, which stops the main job for a bookkeeping lapse |
| A record that covers no debt | `NOT_PERMITTED`, as for a second close | Accepting it, which would confirm a mistyped bank |
| Setting the limit to 0 | Debts stay | Forgiving them, which makes a limit do what only a settlement should |

**Holds.** From level 3 a hold must fit in the cap without the help of what the bank has received, because it may be posted
after a close. Debts join that test. So `debts + held + max(0, net debit)` never passes a cap that was not lowered, and a close
only moves the third term into the first. `crates/sim/src/check/caps.rs` adds this up from the log, without the ledger's rule.

**The bound of 100.** Every checkpoint lists all debts, at about 12 bytes each. If half of 9,000 banks are debtors in each
cycle, that is 5 MB in each currency. This is arithmetic, and was not measured. A cycle counts only while it has a debt,
so a defaulter's old cycle takes one place and blocks nothing.

**A trap in the command.** `cycle settle --except 17`, typed for 71, would free the cap of the one bank that has not paid. So the
command refuses an exception that has no debt in that cycle.
