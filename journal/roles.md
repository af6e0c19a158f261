# Less than total power

The only clients were the operator and the banks. So a warehouse loader, a regulator and the console's browser each needed the key that
moves anyone's money. An operator's transfer did not say which certificate sent it, and nothing needed a second person.

## Holders

| Option | Verdict |
|---|---|
| A scope in a second URI, or in an extension | Rejected. The level 3 release ignores an unknown extension, and would take an auditor for the operator |
| A list of rights in the log | Rejected. A replica that is behind, or has no quorum, could not answer even the status |
| New spellings of the holder in the one URI | Chosen. The old parser accepts only its three spellings |

I ran bd276b04 against seven new certificates, and it refused each in the handshake. In a mixed cluster with an old primary, the unnamed operator paid
through the new replica, a named one got `FAILED_PRECONDITION`, and the state hashes agreed.

`Caller` stays as it was: it is the *view*, and the namespace of IDs. Giving each operator its own namespace would let Bob pay again what Alice had paid.
`Holder` decides the calls, in one table. A replica with an unlisted RPC panics at its start, so any test of real processes finds the omission.
`operator-readonly` is refused as a name, since whoever issues it expects the opposite of what it would give.

Restricted holders have a bank's limits, each for itself. Sharing the bank's would let a read-only key evict the gateway's connections.
Sharing the operator's would let a monitor fill the replica.

Two things went wrong when the refusal moved from the handlers to the request's headers:

- The answer came before the body was read, so the stream was reset, and `curl` sometimes reported error 92 in place of it. That made two tests flaky on a busy machine.
  A forbidden request that states its length is now read to its end first.
- The Rust client had never seen a stream refused, and called the payment's outcome unknown. It now says `Denied` for a request that was sent only on that stream.

## Authors

The author is written with the request's label: on its first entry, and on the first of each block. Writing it on every entry, as for controls, would have more than doubled
a transfer. It adds 20 bytes to a label without a name, and 28 for `alice`. A bank's entry has no new bytes, and costs a few more branches.
The leaf of an operator's entry grows by 42 bytes. These are counts from the layout: **I did not time the change.**

The author is attached where every call passes, so a new handler cannot omit it. Below level 4 the frontend strips it from transfers as it forwards them, because an old primary would reject the message.
A frontend that has not yet heard of the raise therefore logs an unnamed operator's transfer without its serial number. Closing that gap would cost every such write a read index below level 4.
A named operator's write does wait for that read, so it never loses its name.

## Two people

| Option | Verdict |
|---|---|
| Log a hash, and pass the contents in a file | Rejected. The approver could not list what waits, and the log would not show what was refused |
| Both people send the same request | Rejected. The first refusal would have to leave its ID unused, which is decided after IDs are claimed. A refusal that later runs would also break the clients' promise |
| Enforce it in the server | Rejected. A replica that is behind would not know of the rule |
| A step in the author: propose, or approve a position | Chosen |

A proposal is an ordinary request, so every kind of operation, and an attachment, can be proposed with no new encoding. The decoder prepares its entries as doing nothing, and the ID index never sees them.
The approving replica reads them back from the log and sends them again. The ledger keeps about 100 bytes for each proposal, and compares a hash of the operations. That hash leaves out attachments, which the replica is trusted to copy.

Ways round the rule that I looked for, and what closes each:

| One person could | So |
|---|---|
| Use a second certificate, or the shared one | Names are compared, and both steps need one |
| Lift the rule | That is covered |
| Close the cycle, which resets every net debit | That is covered |
| Open an account with an overdraft, or in a currency with no cap | All the operator's new accounts are covered |
| Release a bank's holds | That is covered, though suspending is not |
| Allow a leaver's key again, or approve what a stolen key had proposed | Allowing is covered, and a denial withdraws its subject's proposals |
| Restore to just before a withdrawal | A restore closes all proposals |

The CA's key and the replicas' machines remain. A logged list of approvers would not help against the first, since that key can also issue a bank's certificate.

I first meant to refuse a whole request of controls if any needed approval. But the planner and the loss checker read `Open` from the log without its outcome, so only the covered controls are refused.
The list of proposals first went by the replica's clock. A test showed that the log's time does not follow a jump of the clocks, so the list could have hidden a proposal that was still open. It now goes by the last entry's time.

## The console and Go

The console calls the API itself, so the table of rights decides what it shows. A page's call is let through only if it is a read and the browser marks it `same-origin`.

`go_package` cannot name a path that Go can fetch, because the project has no public address, and a domain that it does not own could serve anyone's code.
The manual has a recipe that generates the package inside the user's module instead. I followed it once, and made a call.
