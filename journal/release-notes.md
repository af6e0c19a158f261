# The full notes of each release

[The changelog](../CHANGELOG.md) keeps only the steps that still matter. These are its notes in full, as they stood before it was shortened, when level 6 was unreleased.
Some commands and flags that the older notes name have since been removed. They still apply to the release that they describe.

## Unreleased

Wire versions 13 and 14, level 6. It runs beside 0.5.0, and can be rolled back until the level is raised to 6.

### Steps for the upgrade to level 6

- **First run 0.5.0, and raise the level to 5.** This release serves no lower level: `start` refuses such a directory, and `--max-level` takes only 5 or 6. A stopped cluster or an archive of any level can be migrated instead.
- Upgrade the replicas one at a time, and then raise the level.
- **If the ledger began before 0.5.0, publish the receipt keys again after the raise.** Each replica replaces a key that 0.4.0 wrote, since an old copy of its data directory may have it.
  `mendlog status` says beforehand which will. No new receipt verifies until banks have the new keys, and earlier receipts need the earlier list.
- **If a member has ever been replaced, publish the receipt keys again.** The list now has comments that keep an old proof from displacing a later key.
- **Scrape `/metrics` with a monitor's certificate, and not an auditor's.** A replica that is out of touch with its cluster may have missed a denial, so it now shows its status and console only to an operator. A monitor keeps the metrics of `--http`.
- **`recover` and `restore` always raise the ledger to level 6,** and then leave it closed. To get a ledger that 0.5.0 can run, use 0.5.0's commands on sources from before the raise.
- Load `deploy/alerts.yml` again. `MendlogUpgradeUnfinished` replaces the three alerts `MendlogLevelBelow3` to `MendlogLevelBelow5`.

### Migrating from another system

- From level 6, `mendlog load` fills a new ledger with history that keeps its times, and `mendlog reconcile` compares the balances.
- On a ledger that has been loaded, an entry's `time` can be earlier than that of the account or control before it. Exports have a new column, `loaded_at`.

### Go

- There is a Go client. It needs replicas of this release.

### Machines and members

- From level 6, a member is one machine, known by the directory of its founding file. A copy of its files stops, with exit code 2. A new data disk still needs no command.
- **Before you upgrade,** check that this directory is writable and persistent, and that `stat --format=%w` shows a birth time there. A replica refuses to start without one. Give every voter a founding file, or none.
- A new machine can no longer take a dead member's number. Replace the member with one command, `mendlog member replace OLD=NEW@HOST:PORT`, which now also works with three seats. The successor may have the dead member's address.
- Members cannot be changed between the upgrade and the raise to level 6. Finish any change first.
- `member replace` no longer counts a replica whose disk has stopped acknowledging.
- The log has a new kind of entry, `Machines`, and `mendlog member list` and the status show machine IDs.

### Anchors and cold starts

A start of the whole cluster now writes a record to most of its anchors, which are the stores and an optional third bucket.

| Change | What to do |
|---|---|
| `mendlog waive-store` is gone | Give every replica a third anchor with `--anchor URL`, so that a start needs only one store. If one of two stores is destroyed, run `mendlog anchor drop URL`. If the only one is, run `mendlog recover` |
| `mendlog accept-move` is gone, and copied directories no longer serve | Move a stopped cluster with a plan. With an archive and no founding files, change `--peers` and `--listen` by a rolling restart |
| A store that is full or read-only is no answer at a start. Nor is one at another URL | Change a store's URL by a rolling restart. Exempt `mendlog-anchor/` from expiry rules, and never put it back from a backup |
| An emptied store, of one or two, is filled again but does not count as an anchor | Run the `mendlog anchor drop` that the status names |
| If the whole cluster stops before most replicas have served under this release, it does not start on it | Start every replica on 0.5.0, and upgrade them one at a time. A cluster of one with an archive is upgraded by `mendlog recover`. `mendlog dev` with its own archive needs neither |
| From level 6, another log in a store halts a running cluster. The raise is refused while a store is `forked` or failing | Replace or drop such a store before the raise |

### Recovery and restore

- **`mendlog seal` proves that an old replica has stopped,** in place of `--gone`. Seal every machine that you can reach before a recovery or a restore.
  From level 6, with founding files, only four sealed disks show that no payment is lost. Without them the plan warns, refuses `--yes` and leaves the ledger closed.
- A confirmed plan fences the anchors, and is refused if the old cluster has been started since the plan was read. If a store is gone, give the third anchor with `--anchor`.
- **`--gone` takes members' numbers,** and no longer seats. After a replacement, give the successor's number.
- For a ledger with founding files, run `restore --history all` on each replica's own machine, with its `--config`.
- **`restore --never-started` is gone.** Leave it out: the anchors show whether the new cluster has started.
- **After a restore, a fence refuses every transfer that may be older than it,** so that a queued retry of a forgotten refusal is not paid. Change each bank's procedure to name the new incarnation when it sends again.
  Random IDs are refused until then, or until `mendlog limits set --reconciled`. The same holds after a migration, and after any recovery that leaves the ledger closed.
- A plan's incarnation is drawn when you confirm it, so plans from copies of the same sources make different ones. A plan that is only shown has none: give `--confirm` its token.
- Without an archive, one run of `restore` must fill the directories of all the replicas. Move each to its machine afterwards.
- **A replica with a founding file does not start on a directory that a plan wrote on another machine,** if that plan left the ledger needing no store, and the old disks do not show this to be its member's machine. Run `mendlog recover` on each replica's own machine, with its `--config`.
- `archive verify` marks an epoch `NOT READ`, and no longer `DAMAGED`, if its only fault is an object that the store would not give. It still exits with 1.
- **A restore downloads its checkpoint once.** The plan says how much each machine copies, and a machine with no room for that refuses. A plan no longer reads a large checkpoint, so give `--thorough` if a plan alone must show that it is intact.
- After a restore onto old backups of the stores, those stores alone can restore the ledger at once.

### Transfer IDs

- From level 6, a sender can name a payment by its ID and its message's original date, with `named_by_date` or `--original-date`. Such payments count toward no limit.
- **`id-with-date` is gone,** and the raise clears it. A bank that had it sets `named_by_date` on the transfers that it already dates. Replicas reject that field until the raise.
- **Before the raise, read `mendlog status`.** It names the senders whose random IDs a lower level has forgotten, or will. From level 6 their undated IDs get `ID_UNVERIFIABLE`, instead of being paid twice.
  The commands and `mendlog import` go on working. A program must send `named_by_date` once the level is raised, or `id_checked` after `CheckTransfers`. Until it does, run `mendlog limits set --bank N --unverifiable-ids 1` straight after the raise. Upgrade clients first, since older ones do not know that outcome.
- **If the ledger has forgotten history from below level 4, raise it with `mendlog level raise 6`,** and open it with `mendlog open`. The commands check that history first. A raise through the API is refused, and after an opening through the API, version 7 IDs are refused until the check.
- A bank gets the same outcome for an ID that the operator used below level 5, or without TLS. It used to get `DUPLICATE_ID`, or be paid again.
- Other random IDs share one budget of 2 billion, with a reserve of a million for each sender. It applies without an archive too, so raise `total-undated-ids` if such a ledger has more. A limit of `undated-ids` that you have set stays in force.
- From level 6 a duplicate is final, even if it has a later date than its ID's first use. A leg that the operator is refused as a duplicate can no longer be sent by its bank under that ID. `mendlog import` takes a `named_by_date` column, and an export's `entries` table has one more, at its end.
- **Upgrade the operator's clients before the raise.** From level 6 its look-up of its own IDs gets `FAILED_PRECONDITION` if it would give several banks' legs of one payment, unless the request sets `several_legs`.
  Clients of 0.4.0 misread that answer. Those of 0.5.0 then report an unknown outcome when the operator repeats a second leg.
- On a ledger that has forgotten history from below level 4, `mendlog level raise 6` and `mendlog open` read that history, and so take longer.
- `not_in_window` also lists an ID whose only entry is `TOO_OLD`.
- Checkpoints no longer wait for a merge of kept IDs. There are two new alerts, `MendlogCheckpointLate` and `MendlogUndatedIdsRunningOut`.
- Java's `Transfer` record has one more component, `namedByDate`.

### Settlement

- From level 6, a closed cycle can count against the caps until it is settled. An existing ledger is unchanged until you run `mendlog limits set --default --unsettled-cycles 30`.
  Then add `mendlog cycle settle` to the day's procedure. Older clients leave the debts out when they work out a bank's headroom.
- From level 6, a transfer can move up to an amount, and the operator can recover money from a frozen account. Older programs read such a sweep as a payment of what it moved.
  An export's `entries` table has the new columns `up_to` and `despite_freeze`. Java's `Transfer` has two more components and its `Receipt` one more, and Rust's structs have the same fields.
- `mendlog bank show` has one more column, `UNSETTLED`. Java's records `Positions.Bank` and `Positions.Position` have one more component each.

### Repeats, feeds and clients

- A write's answer has `repeats`, which says what became of each transfer that is a duplicate or too old. `CheckTransfers` says the same and logs nothing.
- **Upgrade the replicas before the clients and the command.** Until one replica runs this release, a new client reports a repeat as an unknown outcome, and `pay --id` and a second run of `import` send nothing. The clients no longer support 0.4.0's replicas.
- The clients give a payment that is repeated after the ID window its first outcome. `TooOld` now means that it has never run. Rust's `Owners` is gone: use `earlier_receipts`.
- Transfers can be sent with binary IDs, and a feed can be read in a compact form at half the size. The clients use both by themselves.
- Above 300,000 entries a second, a feed may lag up to 31 ms more. Followers that are catching up share up to 256 MiB of decoded history, and the tail takes half the memory that it did.
- If one host name stands for several replicas, the command and the Rust client try its addresses in turn, so a replica that hangs no longer stops them.
- `mendlog find` and `SearchLog` find transfers by reference, account and amount. `mendlog export --at TIME` writes every balance as of a moment. Both work at level 5 too.
- `GetLogPage` reads a feed without a stream, and `ReadLog` works as plain JSON. `GetIncarnation` gives the position from which to resume after a restore.
- Replicas refuse every line of an `import` command from before 0.4.0. A gRPC program that sends no `user-agent` and has version 8 IDs looks the same, and must set `long_references`.

### Setting up

- `mendlog init` writes every machine's certificates and settings from a short description, and each machine then needs one command, with no `format`. It can write Kubernetes manifests, and `deploy/` has a Containerfile.
- Line ends and quotes are dropped from the `AWS_` variables. A `credentials=` file may have `export`, single quotes and comments. A key that is still unusable is named.
- A `file://` store whose file system has no hard links says so, and a data directory whose file system reports no size is no longer taken to be full.

### Checks

- `mendlog status` and the console begin with a verdict, and with what a restore would lose. **A script that reads the table must skip two more lines.** The exit codes are unchanged, and the JSON has only gained `verdict`.
- `mendlog compare` checks the archive or a drill against the running cluster, and `mendlog check-upgrade` checks a cluster before an upgrade.
- `mendlog scrub` and `mendlog receipt keys` fail if a load balancer may have hidden replicas from them. **Add `--partial` to a script that means only some replicas,** if it reaches them through a proxy or NAT, has a bank's certificate, or runs before they are upgraded.

### Other changes

- **A replica keeps room for ten hours of new history,** so that payments outlast a store's outage. On a tight disk it therefore deletes archived history sooner than `--keep` says. `--outage-room 0s` gives the old rule.
- An idle ledger makes a tenth as many requests to its stores, and `--archive-scrub-rate` limits what the scrub downloads.
- A replica that is catching up leaves payments their processors, disks and links, and a rebuild from a distant site is faster. The new metric `mendlog_voting` shows when it counts again.
- The archive keeps up with a million entries a second in a store whose puts take 150 ms, by overlapping puts under such a load.
- The log goes first on a slow disk. Maintenance is spread evenly and yields within a bound, look-ups read less, and new metrics show the disk's traffic.
- From the first epoch that begins at level 6, the ID index and the segment indexes take less than half as much of the disk's time. A data directory and a store then have tables of a new kind, `keys`.
- From level 6, batches cross between sites in about a third fewer bytes. Each such connection takes up to 23 MB more memory at both ends.
- From level 6, transfers are logged in a shorter form, which saves 4 to 17 bytes each. A segment or an epoch of the same size holds that many more.
- **`mendlog import` has no `--never-imported`,** since a false word could pay a line twice. Take it out of scripts, and give a longer `--deadline` if the import asks for one.
- A write gets `UNAVAILABLE` instead of `DATA_LOSS` while a replica that may have the entry has yet to read its disk. So does a retry whose own entries are intact.
- `mendlog verify` checks a directory's notes, and `mendlog scrub` also mends those that went bad while the replica was stopped.
- A store that asks for fewer calls is reported as `throttled`, and no longer as having unreadable objects. A store's `ca=` file is read again without a restart.
- `mendlog bank cap`, `suspend` and the like, `limits set --bank` and `access deny` refuse a bank or a currency that has no account. Add `--in-advance` to scripts that mean it.
- `mendlog statement` with `--until` or `--before` shows the balance then, and not the present one. Its JSON has a new `closing_balance`.
- **Upgrade the example gateways after the raise to level 6,** since they now name each payment by its UETR and date.
- The example gateways read messages in envelopes, and in the other forms that the schemas allow.
- A slow disk that every majority needs no longer causes view changes. Payments go on at its pace, and the status names it.

## 0.5.0

Wire versions 12 and 13, level 5. It runs beside 0.4.0, and can be rolled back until the level is raised to 5. From an earlier release, upgrade to 0.4.0 first.

### Steps for the upgrade

1. **Upgrade every copy of the `mendlog` command.** Replicas stop the level 3 release's `import` under a name that has run, and 0.4.0's offline commands refuse level 5.
2. **If the ledger was ever recovered or restored, run `mendlog archive verify`.** Entries in a store that nobody gave up now halt a cold start.
3. **With TLS, keep the founding file's directory writable, lasting and off the data volume.** Each machine keeps a watermark there, and the cluster does not
   start on disks that lack it. Copy the founding file to new machines: without any, a cold start needs every seat.
4. Upgrade the replicas one at a time. If `mendlog status` calls a store that you use dropped, run `mendlog archive drop URL --cancel`.
   **Do not count on a rollback if the members have ever changed:** 0.4.0 can then take a sound checkpoint for damaged, and never catch up. Upgrade that replica again.
5. **Raise `undated-ids` for the senders that `mendlog status` names.** From level 5 every random ID is kept for good, with or without a date, and counts toward
   that limit of a million. A hundred lines of `mendlog import` count as one. After the raise you may instead run `mendlog limits set --bank N --id-with-date 1`.
6. **Upgrade the operator's clients and commands before the raise.** From level 5 its look-up of its own ID can give several banks' entries. The clients of 0.4.0 can then call a refusal a conflict,
   or return another bank's payment. Upgrade a bank's clients before you give it `id-with-date`: an old one can give a late repeat the refusal of a later use of its ID.
7. **Raise the level to 5 soon.** Until then the ID window grows, if it has random IDs with dates or entries from below level 4.

### What level 5 changes

- A random ID is never paid again under a new date.
- `accept-loss` covers only what is missing when it is given. If you have ever used it, run `mendlog archive verify` after the raise, and give it again for each epoch with damaged objects.
- A bank and the operator share the IDs of transfers from that bank's accounts, so a retry by the other gets the first outcome.
  No bank can use an ID that the operator used before the raise, except for a post or a void.
- A chain that meets the limit of undated IDs uses up none of its IDs.
- A restore to a position or a time logs again the refusals that it cuts off, so that their IDs stay used.
- A denied operator's request neither proposes nor approves, and an approval is tied to its attachments.

### Changes to programs and runbooks

| What changed | What to do |
|---|---|
| `accept-disks` is gone | Follow the halt's advice, which is a plan by `recover` or `restore`. Give it every store |
| Every plan needs `--gone`, and one that may have lost anything leaves the ledger closed | Give what the plan names, and then run `mendlog open`, which names any restrictions that were undone |
| A stopped cluster with an archive waits if most of it starts at other addresses or on other machines. So does a copy with a copy of the store | Run `mendlog accept-move` |
| A restored or recovered cluster waits for the stores that its plan was given | Start it with those, and replace them afterwards. Give `--history all` when the plan is shown too |
| A plan needs a dropped store while the log has its record | Give the store, or `--gone URL` |
| `--id` and every approval also search the archive for the other sender's use of the ID | Keep a store in reach |
| The last store cannot be dropped once an epoch is archived | Add its replacement first |
| A store that was waived, added, emptied or moved is compared with the log before it takes uploads | Drop a `forked` store before you change its URL |
| An earlier `accept-loss` no longer excuses the proof of a drop | Give it again during the drop, if a warning asks |
| `scrub` fails unless a replica is serving, and a running standby that is still old refuses a raise | Scrub once the cluster is up, and upgrade standbys too |
| A restarted replica catches up before it acknowledges | Run `mendlog status --wait` before you stop another |
| A cold start of three or five replicas no longer drops a damaged last block | Put it back, or run `mendlog accept-log` if no disk was rolled back |
| A restart no longer confirms a forward step of the clocks | Run `mendlog accept-time` |
| On a restored or recovered ledger, `import --take-over` ignores a bare position | Give the `POSITION@INCARNATION` that the refusal names |
| On a restored or recovered ledger, `approval grant` and `approval withdraw` need `--incarnation` | Take it from `approval show`, or `approval list --json` |
| `member add` refuses a seated or retired member | Do not repeat it after `member replace` |
| A list with a restored log's receipt keys refuses receipts of other origins | Keep old keys in a list of their own |
| Replicas refuse unknown protobuf fields, and a message over 4 MiB gets `INVALID_ARGUMENT` | Send only the fields of their release |
| A return is checked against the logged payment, so it waits for the archive if that is pruned | Upgrade the clients. In your own, send returns apart from other payments |
| A `Hold` has a `reference`, which its post or void gets, and `reference_unavailable` | In Java, the record has two more components |
| The Rust and Java clients send holds, posts and other payments in separate requests | Concurrent calls have no order, so wait for a hold before you post it, or `submit` both together |
| A feed refuses a cursor beyond the end of the log | To follow only new entries, give `since` |
| An `http://` store off loopback is refused | **Before the upgrade,** use `https://`, or set `AWS_ALLOW_HTTP=true` for replicas and commands |
| An S3 store that ignores `If-None-Match` gets no uploads | If `mendlog status` says so, replace the store before you upgrade more replicas |
| With one store, `restore` copies all history to the disks | If that would not fit, give `--prune-with-one-store` or `--history recent` |
| `status --wait` fails while two backups cannot reach each other | Mend that link before you stop a replica |
| An expired root CA is not trusted | **Before the upgrade,** change the CA if yours has expired |
| With TLS, `--http` shows no cap or headroom | Scrape those on the client port, with a monitor's certificate |
| A receipt needs one signer whose key is its seat's last in the list | Upgrade the verifiers, and keep the list in order. Fetch a receipt again once all its signers are replaced |
| With TLS and level 4, a replica replaces a receipt key that is in its data directory | Publish the keys after that raise. If 0.4.0 made it, stop each replica in turn, delete its `.receipt-key`, and publish the new key |
| A replica that has yet to catch up after a start shows banks no positions, sizes, peers or stores in its status | Ask another replica |
| `import` stops if a paid line's `id` was dropped or replaced | Give a new file with an `id` column a new `--name`, or none |
| `import` stops if only the reference of a refused line has changed, and exits with 5 at the limit of undated IDs | Pay a refused line under a new name |
| `status --wait` fails while some clients would refuse a replica's certificate | **Before the upgrade,** issue again any for which a replica logs `CertificateUnfitForClients`. To drop a host, renew and restart one replica at a time |
| A running replica no longer takes another receipt key from its PEM file | Restart it after you change the key |
| `import` refuses a reference that could be part of the amount before it, such as `417` or `12 High Street` | Quote it, or use semicolons |
| The example gateways check each message against the ledger, and send one message under a UETR | Give the payee each payer's BIC, keep `sent/`, `told/`, `given-up/`, `sign-offs/` and `finished`, put only IBANs and `#` comments in `customers.txt`, and give a corrected payment a new UETR |
| The example payee no longer signs off a bank that has several open accounts | Run `mendlog bank sign-off` when you stop its last gateway |

The journal has a page for each bug that is fixed.

## 0.4.0

Wire versions 11 and 12, level 4. It runs beside the level 3 release, and can be rolled back until the level is raised to 4.
From an earlier release, upgrade to the level 3 release first.

### Before you upgrade

1. **Upgrade every program that reads the operator's feed,** including the `mendlog` command. Earlier Rust clients stop at a control that they do not know.
   A client of your own must read past unknown controls and outcomes too.
2. **Send the banks their changes.** Most apply to the operator's own payments too.
3. **Make the operator's changes** to your scripts and runbooks, and load the new `deploy/alerts.yml`.
4. **With TLS, let each replica write its founding file and receipt key.** They go beside `--tls-key` unless you set `--founding-file`.
   The previous sample systemd unit forbids that. So run `install -d -m 700 -o mendlog /etc/mendlog/state`, add these lines under `[Service]`, and run `systemctl daemon-reload`:

   ```ini
   ReadWritePaths=/etc/mendlog/state
   Environment=MENDLOG_FOUNDING_FILE=/etc/mendlog/state/replica.founding
   ```

5. **Check your set-up against this table.** Until the raise, give new settings in more `Environment=` lines: the level 3 release ignores those,
   but refuses a flag or a key that it does not know.

   | If | Do | Otherwise |
   |---|---|---|
   | You have TLS and no archive | Set `MENDLOG_ALLOW_NO_ARCHIVE=true` | The replica does not start |
   | You have TLS and one store | Add a second store, or set `MENDLOG_PRUNE_WITH_ONE_STORE=true` | `status --wait` fails, no history is deleted, and the disks fill |
   | An S3 store refuses SHA-256 checksums | Add `checksum=off` to its URL as you upgrade each replica, and take it out to roll back | Uploads fail |
   | `HTTPS_PROXY` or `ALL_PROXY` is set, and a store must be reached directly | List its host in `NO_PROXY` | Calls go to the proxy |
   | A replica has `--max-level` below 3 | Restart it without that flag | It cannot talk to this release |
   | `mendlog status` reports a `--deny-list` as unusable | Fix it | Below level 4, or in a cluster of one, the replica does not start |
   | A recovery or a restore is under way | Finish it with the release that began it | Saved surveys must be made again |
   | You are moving to the Debian package | After installing it, remove `/usr/local/bin/mendlog`, and change `ExecStart` in your unit to `/usr/bin/mendlog` | The replica goes on running the old binary |

Then upgrade the replicas one at a time.
A ledger below level 3 is raised to 3 unasked, unless a bank has a cap or has opened an account itself. In that case follow the steps for level 3.

### Raising to level 4

Until the raise, the ledger can pay an undated transfer again after the ID window, post a hold late, or serve a denied bank. The status and an alert say so.

1. Check that the feed's readers have been upgraded, and that the banks have made the changes marked *level 4* below.
   Nobody may still use a `mendlog import` from before level 3: its runs after the raise would not be recognised once their files are altered.
   If banks use random IDs, give the replicas more memory: 32 GiB in place of 24. From level 4 such an ID takes 2.5 bytes instead of 2, and a version 7 ID almost none.
2. Run `mendlog level raise 4`. This cannot be undone.
3. If a sender still makes many undated transfers, raise its limit at once with `mendlog limits set --undated-ids`.
4. Check `mendlog access list`. Every bank and serial number in any replica's `--deny-list` is now denied at all of them.
5. If a copy of a data directory has ever left your control, replace that replica's receipt key. Otherwise the public keys stay the same.

### What banks must change

| If you | Do | Because |
|---|---|---|
| Send transfers with neither a version 7 ID nor `created_at` (*level 4*) | Add one of the two | With an archive, a sender gets `TOO_MANY_UNDATED_IDS` after its first million. Older clients report an unknown outcome |
| Use IDs that can look like version 7, such as counters or 128 random bits (*level 4*) | Use proper UUIDs | An ID whose own date is before the ID window gets `TOO_OLD` |
| Place holds (*level 4*) | Give them timeouts that allow for outages | A post at or after the deadline gets `HOLD_NOT_OPEN`, even if the expiry has not been logged |
| Verify receipts of refusals, holds or accounts | Use `receipt verify-entry`, `verify_entry` or `verifyEntry` | `receipt verify`, `verify_receipt` and `verifyReceipt` succeed only if money moved |
| Verify checkpoints with `receipt verify` | Use `receipt verify-checkpoint`, which also takes `--trusted` | The same |
| Act on other senders' refusals | Expect `COUNTERPARTY_UNAVAILABLE` in place of `INSUFFICIENT_FUNDS`, `OVERFLOW` and `TOO_MANY_HOLDS` | Those showed another bank's position. Only the sender and the operator get a receipt for such an entry from before level 4. Feeds also leave out other senders' refused attempts to open your accounts |
| Give `--id` to `pay`, `hold`, `post`, `void` or `return` | Give the `--deadline` that the message names | They search the archive for an earlier use, including all history from before level 4, whatever `--created-at` says. If that would take too long, they exit with 6 and send nothing |
| Script `mendlog return ID` | Give `--sender` | It asks for that if a posted hold and another sender's payment both have the ID |
| Script `mendlog lookup` | Handle exit code 6, which means that it cannot tell | It searches the archive by itself, and exits with 4 only if there is no such transfer at any age |
| Put `amount = 25.00` or `name = 2027.10` in a settings file | Write a whole number, or use quotes. To repeat that import, write `"2027.1"`, which is how its name was read | A number that TOML would change is refused |
| Store other banks' references (*level 4*) | Make room for 140 bytes, and upgrade a Rust or Java client that posts or voids holds | A sender that sets `long_references` may use 35 characters of any size. Earlier clients refuse to copy a hold's if it has over 35 bytes |
| Match on a transfer's kind in Rust or Java, or give all the fields of a `Transfer` or of Java's `Entry` | Handle the kind `Note`, the fields `attachment` and `omittedAttachment`, and `Entry`'s three for operators' names and proposals | Notes are in feeds. Earlier clients show them as entries with no operation |
| Add up your feed to check a cycle's totals (*level 4*) | Leave out transfers that have `funding`, and upgrade `mendlog cycle export` | Funding moves money, but is in no total |
| Construct the Rust or Java client's `Transfer`, `Hold` or bank state, or Rust's `Receipt`, field by field | Add the new fields, or use the methods that make transfers | They say whether a hold is firm or a transfer is funding, what a bank takes, and why a hold was not open |
| Post part of a hold, or void one with no reason (*level 4*) | Post a firm hold whole, or void it with a reason | Any bank can place a firm hold in your favour, and anything else then gets `HOLD_MISMATCH` |
| Pay other banks (*level 4*) | Be ready to pay by a firm hold | A bank that takes only those, or has signed off, gives other payments `COUNTERPARTY_UNAVAILABLE` |
| Keep receipt keys (*level 4*) | Run `mendlog receipt add-keys` when the operator replaces a member | Its successor signs with a new key |
| Resume a feed, return by `--position` or verify receipts after the operator's `mendlog recover` | As after a restore, give the feed its incarnation and the return its payment's ID. After either, replace your list of receipt keys instead of adding to it | Every recovery now begins a new incarnation |
| Use the Rust or Java client | Handle the new variants of `Control`, `Outcome` and `Limit`, and Rust's new error `SearchTooLong` | An exhaustive match needs them. `BankLimits` and Rust's `Found` also have a new field each |

For `mendlog import`:

- **Upgrade the command at both the bank and the operator.** A line that both import is then paid once, and only the one who began a file can finish it.
  The operator's imports put up to three refused voids in the feed of each bank that they debit, and one more for each line with an `id`.
  With TLS, such a line takes two entries, and two undated IDs if it has no date.
- **Have your exports quote references that are two or three digits, or that contain a quote.** That changes no correct line's ID.
  A comma that may belong to the amount, as in `1,3,25,000`, is refused, and so are stray quotes and a row of totals.
- **Keep paid lines in the file, or give each batch its own `--name`.** It exits with 2 if a new line resembles a paid one that the file no longer has.
- **Finish an interrupted file before you edit it,** or give the `--take-over` that the message names.
- **On a long history, give the `--deadline` that it asks for.** A new name is searched for in all history from before level 4. So is each `id`, so prefer `--name` for a large new file.
  `--new` no longer shortens that search; it makes a run from before the ID window an error.
- **Give `--never-imported` for a new name, if the import asks for it.** It otherwise reads the debited accounts' statements from before level 4.

### What operators must change

**In scripts.** Take removed flags out of settings files too, where an unknown key stops every command.

| Before | Now |
|---|---|
| `cycle close`, and Python's `close_cycle`, with no number | Give the cycle's number, so that a second run cannot close another cycle |
| Removing a line from `--deny-list` | From level 4, remove it everywhere, and then run `mendlog access allow` |
| Taking a store out of `--archive` | From level 4, run `mendlog archive drop URL` first. Otherwise the replicas warn, and delete no history |
| `restore --yes`, for a plan that may lose entries. That includes every real restore from the archive alone, without an archive, with `--from-incarnation`, or below level 4 | Take `token` from `--json`, and give it to `--confirm`. The incarnation's number works too |
| `recover --no-archive` | `--gone URL` for each store that cannot be read. A ledger with no archive needs no flag |
| `recover --unchecked` | The `--branch` that the refusal lists. A branch is named by its last block |
| `restore --stop-old-cluster` | Stop the replicas. Both commands refuse unless four of six are named, as in `--gone 2,3,4,5`, or have run on this machine in the directories that you give |
| `restore` or `recover` with a copy of a store, or with another URL for it | Add `--gone` with the URL that the replicas used |
| `restore --quick-search`, `--read-history`, `--allow-unread-history` | Leave them out, and run `archive verify` afterwards |
| `verdict`, `dropped`, `left_out`, `missing_blocks` and `nothing_acknowledged_is_lost` in a plan's JSON | `given_up`, `may_lose_entries` and `old_disks_tolerated` |
| `incarnations_with_later_entries` in `archive verify --json` | A line with `deliberate` for each loss |

**In runbooks,** for whoever is on call:

| What has changed | Do |
|---|---|
| A start of the whole cluster waits if a store has not answered, even at a new cluster's first start, or contradicts the disks, or has not confirmed where a majority listens | Read A start that waits. No restart or timer ends the wait, but `waive-store` or `accept-disks` does |
| It waits if a disk seems old or a copy's, and after a restart if one disk of three is empty, or two of five | Read about `accept-log`. Stopping that replica, or deleting `environment-*`, may no longer be enough |
| It waits if the clocks have moved on by over a day. In a running cluster, such a leap stops only holds and their expiry | Read about `accept-time` |
| `recover` and `restore` make the same plan, with a token. Both read every store that the disks have noted, and refuse a rehearsal's disks. No replica starts again on a directory that was given to `--salvage` | Rehearse the new steps |
| `recover` keeps entries that only the archive has, tells the old cluster to stop, and always logs `Restored` | Give it a key that can write. Afterwards, send the banks new receipt keys |
| A restored ledger stays closed while a store does not answer, or holds entries that the plan did not list | Run the `mendlog open --confirm` that it names. To open a rehearsal, start it without `--archive` |
| `archive verify` exits with 1 if a store holds entries that nobody gave up, such as a rehearsal's, or those that a `recover --no-archive` dropped | Replace that store |
| A store that has lost history is `incomplete`, and `status --wait` fails until it has been filled again | Allow for one more listing call a second from each replica to each store |
| With TLS, a replica refuses the disk of any ledger but the one in its founding file | Copy that file to every new machine |
| With TLS, a receipt key that the replica made moves beside the founding file, and is erased from the data directory at level 4. With `--insecure`, changing `--peers` changes the keys | Keep `/etc/mendlog/state` out of any copy of the cluster |
| Data directories gain the files `lineage-*`, `commit-records` from level 4, and after a lost superblock `unknown-*` and `aside-*` | Copy them with the others |
| A running replica refuses a renewed certificate that clients would refuse, and warns if a renewal drops a host | Renew with every host. To change to an Ed25519 key, restart the replica |
| `mendlog_certificate_expiry_timestamp_seconds` covers the intermediates and the issuing CA | Expect its alert sooner |
| With `--bank-metrics` or `--insecure`, the `--http` port shows each bank's cap and headroom. The sample settings serve it only on the loopback address | Check who can reach it |

### Added

For banks:

- From level 4, a transfer with a version 7 ID or with no date is never paid twice, even after the ID window. The clients and commands make version 7 IDs,
  and never add a date to an undated transfer that is sent again.
- From level 4, instant payments, attachments and notes, and references of 35 characters of any size.
  Example gateways use them to exchange ISO 20022 messages.
- A bank can list the open holds in its favour, learn why a hold was not open, and return a payment by its hold's ID. From level 4, it can list a payment's returns.
- The three clients send a copy of a slow write to a second replica, and move there if it is faster. A replica that falls behind the others answers `UNAVAILABLE` at once.
- From level 4, a failover does not wait for a replica that is still catching up, unless its disk was empty.
- The Python client works through an HTTPS proxy and with a subordinate CA. It and the Rust client take answers of up to 64 MiB. A bank can call through HAProxy in HTTP mode.
- CSV files may have semicolons, tabs, capitals in the header and empty rows. They, settings and PEM files may have a byte order mark or be UTF-16.
  Lists may have spaces, and times may use the other ISO 8601 spellings.

For operators:

- From level 4, standbys, and `mendlog member`, which replaces members while the cluster serves.
- Certificates with less power: `auditor`, `monitor` and `bank-N-readonly`. The level 3 release refuses these and named operators, and takes their lines in a `--deny-list` for mistakes.
- From level 4, named operators, the two-person rule, denials in the log, funding, and the limits `return-days` and `attachment-bytes-per-second`.
- `mendlog export`, which writes a cycle's entries and closing balances as Parquet or CSV, or follows the log into files.
- The console looks payments up, and shows sites, positions, caps and proposals. `deploy/grafana.json` is a dashboard. A write that takes over 500 ms is logged with where its time went.
- A distant or starved primary is replaced. `mendlog hand-over` and `--prefer-primary` choose the primary.
- S3 buckets can have Object Lock, and can be reached through a proxy. One unreadable object is read around and written again. Each archived byte is normally downloaded three times, where it was eight.
- Replicas with different user IDs can share a directory store that has their group and the mode `2770`. In an existing store, give every directory that group and mode, and let the group read every file.
- `make package` builds a .deb, a wheel and a jar. `mendlog bench` has `--readers` and `--read-addresses`.

Speed and scale:

- Batches and posts are applied over twice as fast, and a payment between sites takes a round trip less. From level 4, the rate hardly falls as the ID window fills. See performance.md.
- From level 4, checkpoints hold only what has changed, and a restart takes seconds. The log has 2^49 positions, and the archive leaves out the padding of mostly empty blocks.
- `--statement-index`, with which a replica serves ten times as many statements from its disk. An earlier release ignores its `statements-…` files, so delete them after a rollback.
- Client threads, the banks' memory pool and the limit on connections follow the machine. A full replica refuses a new connection, and no longer closes another caller's.
- Replicas make a third connection to each peer, on the same port, for heartbeats and acks. They use BBR if the kernel allows it.

## The level 3 release

Wire versions 10 and 11, level 3. It runs beside the level 2 release, and can be rolled back until the level is raised.
From 0.1.0, upgrade to the level 2 release first, or stop every replica before you start any with this one.

### Before you upgrade from level 2

1. **Upgrade every program that reads the operator's feed.** Earlier Rust clients stop at the new controls: a bank's range of accounts, and `AllowDates`.
2. After a power cut under an earlier release, start that release once. Otherwise a replica whose newest superblock may be lost starts as empty.
3. Leave over 32 MiB free above `--reserve`, for the new `overflow` file. A disk with less counts as full.
4. Check your deadlines and latency alerts. **Every write takes one more round trip and one more flush,** or 10 to 20 ms between sites that are 10 ms apart.
   A request with a hold takes another round trip, and up to 200 ms more while most replicas still run the previous release.
5. In the systemd unit, take a shared archive directory out of `RequiresMountsFor`, and let the replica read `/proc/sys/kernel/random/boot_id`.
6. If a replica shares its machine's memory, set `--max-window-entries` as you upgrade it.
7. Correct two `--archive` URLs that lead to one store, or no history is deleted. Allow for six more downloads of the ledger from each store.
8. Give every copy of the cluster its own addresses or its own CA. Let every replica rejoin between two changes of those.
9. Load the new `deploy/alerts.yml`.

Let every replica catch up during the upgrade. After a recovery or a salvage without a proof, do not roll back until the banks' feeds have resumed.

### Raising to level 3

1. Check that each net debit cap covers the bank's open holds, whatever it has received. With a cap of 0, a bank can place no hold for another bank.
2. Run `mendlog level raise 3`.
3. Run `mendlog bank range` for each bank that opens its own accounts. It may open only those numbers.

From then on, reads continue on full disks through any restart, and dated payments are served while two clocks of four are up to a day slow.
Banks get `RESOURCE_EXHAUSTED` as the ID window nears what the smallest replica's memory has room for, which is at least 10 billion entries.

### Changes for banks

- **After a restore, never send again a payment that was refused.** Follow the recipe. After a recovery without a proof, look a payment up again before you return it, since its seal may be new.
- Retry every call that timed out. A cold start or a recovery may keep an unacknowledged payment that it used to drop.
- **Upgrade the Python client:** after `close()`, it could report a payment that had run as never sent. It now refuses a query's time in seconds, milliseconds or microseconds.
  The Java client refuses an address that gRPC cannot dial, such as a name with an underscore.
- Expect `RESOURCE_EXHAUSTED` beyond about 5,000 repeated old IDs or 150,000 refused transfers a second, and when a late retry or a read of the archive waits too long for its turn.
- `import` exits with 7, and not 3, if it accepted only some transfers. A command that has written and cannot print its result exits with 5.
- `import` refuses a last line with no line ending, an unclosed quote, a later date for lines that have run, and edits that make one line look like another.
  If an earlier release ran a file that was cut short or had a stray quote, it paid that line with a wrong reference: check the statement, and take the line out before you run the repaired file.
- `import` searches the archive for every line of a dated file, so give `--new` for one that has never run. With `--name` it logs one refused transfer as its marker.
- `post`, `void` and `return` need `--sender` if two senders have used the ID. With TLS they always do once history has left the ID window: `--sender own` for your own.
  On a restored ledger, `return --position` also needs the payment's ID.
- Commands read a time's offset from UTC, and print times to the nanosecond, also in `cycle export`.
- A look-up no longer shows refused transfers from before the account was the bank's own.
- Keep the receipt keys of a cluster of one in a list of their own.

### Changes for operators

- `receipt keys` needs every address to answer, and `--cluster-of-one` for one replica. Without TLS, give it every replica's address.
- `status --wait` fails on a warning, and while a replica is below `--reserve`, finishes no write, or is not heard by the primary. `scrub` fails while a replica has yet to fetch part of the ledger.
- A replica believes a forward step of its clock of over a minute only if two peers confirm it. If nearly all clocks must step that far, restart two replicas afterwards.
- After a restart, a cluster of three needs all its replicas to form a view, and a cluster of five needs four. If one has lost its superblock and the header of its last block, run `mendlog recover`.
- A cold start refuses a disk whose log lacks what a majority holds, and waits if the best log was written with other `--peers` or another CA. A cluster that starts with less than its store holds serves nothing.
- A replica whose peers have pruned past it and restarted may wait for the archive. It can also be given an empty directory.
- No history is deleted while a store is `duplicate`, `unshared` or `forked`, or is being read back after losing its identity. An unusable `ca=` file no longer stops a start.
- `archive repair` recomputes a lost index, as a backup now does by itself. `archive identify` makes a store restorable after it has lost its identity.
- Data directories gain `overflow`, `ballast` and several small files. Copy them with the others. `superseded-N` marks a directory that a restore has replaced, which `start` and `recover` refuse.
- `recover` reads the archive, and refuses to give up archived entries or disks that it cannot compare. A plan with no proof needs `--archive` or `--no-archive`, and logs `Restored`. Save new surveys.
- `restore` refuses while an old replica answers: stop them all, or give `--stop-old-cluster`. `--yes` refuses more plans, which then need `--confirm`.
  With over 4 GiB of history, add `--allow-unread-history` to scripts.
- `restore` and `archive verify` fail if the stores hold two logs, and `--branch` chooses one. That search can take days for a year's history, so time it in a rehearsal. `restore --quick-search` shortens it.

## The level 2 release

Wire versions 9 and 10, level 2. It runs beside 0.1.0, and can be rolled back until the level is raised.

From level 2, every entry has a signed receipt. Each replica makes a key for signing, unless `--receipt-key` names one.

### Changes for banks at level 2

- The Python client needs the `cryptography` package, and refuses a `created_at` that is in seconds, milliseconds or microseconds.
- The Python and Java clients report `FAILED_PRECONDITION` as `Precondition`, except on a feed, where it is still `StaleCursor`.
- A search of the archive stops when its call ends, and goes on where it stopped when the same search is sent again. One that matches over 40,000 entries gets `INVALID_ARGUMENT`.
- A bank that makes over 2,000 invalid calls a second at one replica is read more slowly there.
- A gRPC error's text is cut to 512 bytes, and `grpc-status-details-bin` is no longer sent. A string in a JSON request must have under 2 KiB.
- `GetStatus` shows only the operator the archive's addresses and errors.

### Changes for operators at level 2

- A replica exits with 1 when another replica's directory is mounted at its `--data`, and does not start with a limit of under 256 open files.
- A disk that is short of inodes, or over a quota, counts as full.
- `mendlog restore` refuses to go on if the archive is still growing, and warns of `--replicas 1` without `--rehearsal`.
- `mendlog level raise` refuses a level below the ledger's.

## 0.1.0

Wire version 9, level 1. The first stable release: every later one reads its disks and archives, and the next one runs beside it in one cluster.

- Replicas negotiate a wire version, and the ledger has a level, which `mendlog level raise` raises.
- `mendlog status`, the metrics and the console show each replica's wire versions and offered level, and the ledger's level.
- `mendlog status --wait` tells when it is safe to restart the next replica.
- Directories and archives from development builds, of format version 5 or earlier, cannot be read.
