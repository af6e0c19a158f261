# What every client must do. README.md describes the format.

# These steps begin each case. Bank 1 has accounts 1 and 4, and only account 1 can be overdrawn.
setup:
  - create_accounts:
      - {id: 1, bank: 1, currency: GBP, overdraft_limit: 1000000}
      - {id: 2, bank: 2, currency: GBP}
      - {id: 3, bank: 3, currency: GBP}
      - {id: 4, bank: 1, currency: GBP}
      - {id: 5, bank: 2, currency: EUR}
    save: opened

outcomes_without_a_case:
  unspecified: It marks a placeholder, and is never a write's outcome.
  hold_id_in_use: Its case needed level 4, which no replica serves.

cases:
  - name: a payment is made, found and shown on a statement
    steps:
      - as: bank-1
        pay: {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 250, reference: Café 88}
        save: paid
      - accounts: [2, 99, 1]
        expect:
          - {id: 2, bank: 2, currency: GBP, balance: 250, held: 0}
          - {id: 1, bank: 1, overdraft_limit: 1000000, balance: -250}
      - as: bank-2
        transfers: {ids: [$id-a, $id-unused]}
        expect:
          not_in_window: []
          entries:
            - &entry
              position: $paid.position
              sender_bank: 1
              outcome: accepted
              transfer:
                {id: $id-a, kind: immediate, debit: 1, credit: 2, amount: 250, reference: Café 88, created_at: $now}
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 7}, save: second}
      - as: bank-2
        statement: {account: 2, limit: 1}
        expect: {account: {balance: 257}, entries: [{position: $second.position}]}
      - as: bank-2
        statement: {account: 2, before: $second.position}
        expect: {entries: [*entry]}
      - {as: bank-3, statement: {account: 2}, expect: {error: not_found}}

  - name: the largest numbers survive
    steps:
      - create_accounts:
          - {id: 18446744073709551615, bank: 4294967295, currency: GBP, overdraft_limit: 9223372036854775807}
      - pay: {debit: 18446744073709551615, credit: 2, amount: 9223372036854775807}
      - accounts: [18446744073709551615, 2]
        expect:
          - {id: 18446744073709551615, bank: 4294967295, balance: -9223372036854775807}
          - {balance: 9223372036854775807}
      - {pay: {debit: 1, credit: 2, amount: 1}, expect: {error: refused, outcome: overflow}}

  - name: a post and a void keep the hold's reference
    steps:
      - as: bank-1
        submit:
          - &first {id: $id-a, debit: 1, credit: 2, amount: 100, hold_seconds: 600, reference: Invoice 1}
          - &second {id: $id-b, debit: 1, credit: 2, amount: 20, hold_seconds: 600, reference: Invoice 2}
          - &third {id: $id-c, debit: 1, credit: 2, amount: 3, hold_seconds: 600, reference: Invoice 3}
      - {accounts: [1], expect: [{balance: 0, held: 123}]}
      - as: bank-2
        submit:
          - {post: *first, amount: 80}
          - {void: *second}
          - {post: *third, amount: 3, reference: Another}
      - as: bank-2
        statement: {account: 2, limit: 4}
        expect:
          account: {balance: 83}
          entries:
            - transfer: {kind: post, hold_id: $id-c, reference: Another}
            - transfer: {kind: void, hold_id: $id-b, amount: 20, reference: Invoice 2}
            - transfer: {kind: post, hold_id: $id-a, amount: 80, reference: Invoice 1}
            - transfer: {kind: hold, id: $id-c, timeout_seconds: 600, created_at: null}

  - name: a payment of any kind carries its message, and so does a note
    steps:
      - as: bank-1
        submit:
          - &held {id: $id-a, debit: 1, credit: 2, amount: 100, hold_seconds: 600, attachment: $longest}
          - &unwanted {id: $id-b, debit: 1, credit: 2, amount: 20, hold_seconds: 600}
      - {as: bank-2, pay: {id: $id-post, post: *held, amount: 100, attachment: cG9zdA==}, save: posted}
      - as: bank-2
        submit:
          - {void: *unwanted, attachment: dm9pZA==}
          - {return: $posted.position, amount: 5, attachment: cmV0dXJu}
      - as: bank-1
        pay: &note {id: $id-note, note: true, debit: 1, credit: 2, attachment: $longest, reference: &wide 💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷💷}
        save: noted
      - {as: bank-1, submit: [*note], expect: [{outcome: accepted, earlier: true, position: $noted.position}]}
      - {as: bank-1, pay: {<<: *note, attachment: b3RoZXI=}, expect: {error: id_conflict}}
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 1, attachment: $too-long}, expect: {error: invalid}}
      - as: bank-3
        submit: [{id: $id-refused, debit: 3, credit: 2, amount: 1, attachment: c2VjcmV0}]
        expect: [insufficient_funds]
      - {as: bank-3, transfers: {ids: [$id-refused]}, expect: {entries: [{transfer: {attachment: c2VjcmV0}}]}}
      - as: bank-2
        feed: {after: $opened.4.position}
        expect:
          entries:
            - transfer: {kind: hold, attachment: $longest}
            - transfer: {kind: hold, attachment: null}
            - &answer {transfer: {kind: post, attachment: cG9zdA==}}
            - transfer: {kind: void, attachment: dm9pZA==}
            - transfer: {kind: return, attachment: cmV0dXJu}
            - &delivered {outcome: accepted, transfer: {kind: note, amount: 0, attachment: $longest, reference: *wide}}
            - &repeated {outcome: duplicate_id, transfer: {kind: note, attachment: null, reference: *wide}}
            - *repeated
            - {outcome: counterparty_unavailable, transfer: {attachment: null}}
      - as: bank-2
        statement: {account: 2, limit: 1}
        expect: {account: {balance: 95}, entries: [{transfer: {kind: return, attachment: cmV0dXJu}}]}
      - save_keys: keys
      - {as: bank-2, signed_receipt: {id: $id-note, sender: 1}, save: receipt}
      - {verify: {keys: $keys, receipt: $receipt}, expect: {entry: *delivered}}
      - {verify: {keys: $keys, receipt: $receipt, payment: true}, expect: {error: not_verified}}
      - {as: bank-2, signed_receipt: {id: $id-post}, save: receipt}
      - {verify: {keys: $keys, receipt: $receipt, payment: true}, expect: {entry: *answer}}

  - name: more attachments than one request or one answer holds are sent, found and sent again
    steps:
      - as: bank-1
        pay_concurrently: &messages {repeat: 400, item: {id: $id-$nth, debit: 1, credit: 2, amount: 1, attachment: $longest}}
        expect: {repeat: 400, item: {error: null}}
      - {as: bank-1, submit: *messages, expect: {error: invalid, message: {matching: "1,?600,?000 bytes"}}}
      - as: bank-2
        transfers: {ids: {repeat: 400, item: $id-$nth}}
        expect: {entries: {repeat: 400, item: {omitted_attachment: null, transfer: {id: $id-$nth, attachment: $longest}}}}
      - as: bank-1
        submit: {<<: *messages, repeat: 379}
        expect: {repeat: 379, item: {outcome: accepted, earlier: true}}
      - as: bank-1
        submit: {repeat: 400, item: {id: $id-$nth, debit: 1, credit: 2, amount: 1}}
        expect: {repeat: 400, item: duplicate_id}
      - {accounts: [2], expect: [{balance: 400}]}

  - name: each refusal has its own outcome
    steps:
      - as: bank-2
        pay: {debit: 2, credit: 1, amount: 1}
        expect: {error: refused, outcome: insufficient_funds}
      - {as: bank-1, pay: &hold {id: $id-hold, debit: 1, credit: 2, amount: 10, hold_seconds: 600}}
      - as: bank-1
        submit:
          - {debit: 1, credit: 99, amount: 1}
          - {debit: 2, credit: 1, amount: 1}
          - {debit: 1, credit: 5, amount: 1}
          - {post: *hold, amount: 11}
          - {void: {id: $id-unused, debit: 1, credit: 2, amount: 1, hold_seconds: 600}}
          - {debit: 1, credit: 2, amount: 1, linked: true}
          - {debit: 4, credit: 2, amount: 1}
          - {debit: 1, credit: 2, amount: 1}
        expect:
          - account_not_found
          - not_permitted
          - currency_mismatch
          - hold_mismatch
          - hold_not_open
          - chain_failed
          - insufficient_funds
          - accepted
      - {create_accounts: [{id: 1, bank: 1, currency: GBP}], expect: [duplicate_id]}
      - as: bank-1
        pay: {id: $id-future, created_at: 4102444800000000000, debit: 1, credit: 2, amount: 1}
        expect: {error: too_old}
      - {accounts: [2], expect: [{balance: 1}]}

  - name: a malformed call runs nothing, and fails no other call
    steps:
      - pay_concurrently:
          - {debit: 1, credit: 2, amount: 1}
          - {debit: 1, credit: 1, amount: 1}
          - {debit: 1, credit: 2, amount: 0}
          - {debit: 1, credit: 2, amount: 1, reference: éééééééééééééééééééééééééééééééééééé}
          - {debit: 1, credit: 2, amount: 1, hold_seconds: 2592001}
          - {debit: 1, credit: 2, amount: 1, linked: true}
          - {debit: 1, credit: 2, amount: 2}
        expect: [{error: null}, &invalid {error: invalid}, *invalid, *invalid, *invalid, *invalid, {error: null}]
      - {submit: [], expect: *invalid}
      - {submit: [{debit: 1, credit: 2, amount: 4}, {debit: 0, credit: 2, amount: 1}], expect: *invalid}
      - {create_accounts: [{id: 9, bank: 1, currency: gbp}], expect: *invalid}
      - {accounts: [], expect: *invalid}
      - {accounts: [2], expect: [{balance: 3}]}

  - name: after a crash, the same transfer gets its first outcome
    steps:
      - as: bank-1
        submit:
          - &paid {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 5}
          - &refused {id: $id-b, created_at: $now, debit: 4, credit: 2, amount: 5}
          - &head {id: $id-c, debit: 1, credit: 2, amount: 10, linked: true}
          - &tail {id: $id-d, debit: 1, credit: 2, amount: 20}
        expect: [{earlier: false}, insufficient_funds, accepted, accepted]
        save: first
      - {as: restarted, connect: {holder: bank-1}}
      - as: restarted
        submit: [*paid, *refused, *head, *tail, {debit: 1, credit: 4, amount: 5}]
        expect:
          - {outcome: accepted, earlier: true, position: $first.0.position}
          - {outcome: insufficient_funds, earlier: true, position: $first.1.position}
          - {outcome: accepted, earlier: true}
          - {outcome: accepted, earlier: true}
          - {outcome: accepted, earlier: false}
      - as: restarted
        pay_concurrently:
          - {id: $id-a, debit: 1, credit: 2, amount: 5}
          - {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 6}
          - *refused
        expect:
          - {position: $first.0.position}
          - {error: id_conflict}
          - {error: refused, outcome: insufficient_funds, position: $first.1.position}
      # A chain that shares one transfer with an accepted chain must not look partly accepted.
      - as: restarted
        submit: [*head, {debit: 1, credit: 2, amount: 40}]
        expect: [duplicate_id, chain_failed]
      - {accounts: [2], expect: [{balance: 35}]}

  - name: each sender has its own transfer IDs
    steps:
      - {as: bank-1, pay: {id: $id-a, debit: 1, credit: 2, amount: 5}}
      - {pay: {debit: 1, credit: 3, amount: 6}}
      - {pay: {id: $id-a, debit: 3, credit: 2, amount: 6}}
      - as: bank-2
        transfers: {ids: [$id-a]}
        expect: {entries: [{sender_bank: 1}, {sender_bank: null}]}
        save: found
      - {as: bank-2, transfers: {ids: [$id-a], sender: own}, expect: {entries: []}}
      - {as: bank-2, transfers: {ids: [$id-a], sender: 1}, expect: {entries: [{transfer: {amount: 5}}]}}
      - {as: bank-2, transfers: {ids: [$id-a], sender: operator}, expect: {entries: [{transfer: {amount: 6}}]}}
      - {as: bank-2, transfers: {ids: [$id-a], sender: 1, until: 1000}, expect: {entries: []}}
      - {as: bank-2, transfers: {ids: [$id-a], sender: 1, since: 4102444800000000000}, expect: {entries: []}}
      - {as: bank-2, transfers: {ids: [$id-a], sender: 1, since: $found.entries.0.time}, expect: {entries: [{}]}}

  - name: limits are set by the operator alone, and a rate limit only slows a client
    steps:
      - as: bank-1
        apply_controls: [{kind: set_limit, bank: 1, limit: open_holds, value: 5}]
        expect: {error: denied}
      - apply_controls:
          - {kind: set_limit, bank: 1, limit: open_holds, value: 1}
          - {kind: set_limit, bank: 1, limit: transfers_per_second, value: 100}
      - as: bank-1
        submit: {repeat: 2, item: {debit: 1, credit: 2, amount: 1, hold_seconds: 600}}
        expect: [accepted, too_many_holds]
      - as: bank-1
        limits: {}
        expect: [{bank: 1, open_holds: 1, limits: {open_holds: {value: 1, is_set: true}}}]
      - {as: bank-1, limits: {bank: 2}, expect: {error: denied}}
      - {as: bank-1, submit: {repeat: 90, item: {debit: 1, credit: 2, amount: 1}}}
      - {as: bank-1, pay_concurrently: {repeat: 40, item: {debit: 1, credit: 2, amount: 1}}}
      - {accounts: [2], expect: [{balance: 130}]}
      - apply_controls: [{kind: set_limit, bank: 1, limit: open_holds}]
      - {limits: {bank: 1}, expect: [{limits: {open_holds: {value: 2000000, is_set: false}}}]}

  - name: a holder that only reads is told plainly that its payment did not run
    steps:
      - {as: auditor, pay: {debit: 1, credit: 2, amount: 1}, expect: {error: denied}}
      - {as: bank-1-readonly, pay: {debit: 1, credit: 2, amount: 1}, expect: {error: denied}}
      - {as: monitor, accounts: [1], expect: {error: denied}}
      - {as: monitor, feed: {}, expect: {error: denied}}
      - {as: auditor, accounts: [1, 2], expect: [{balance: 0}, {balance: 0}]}
      - {as: bank-1-readonly, accounts: [1, 2], expect: [{id: 1}]}

  - name: under the two-person rule, one operator proposes and another approves
    steps:
      - {as: operator-alice, apply_controls: [{kind: require_approval, required: true}]}
      - {submit: [{debit: 1, credit: 2, amount: 1}], expect: [needs_approval]}
      - as: operator-alice
        propose: {transfers: [{id: $id-a, debit: 1, credit: 2, amount: 2}, {debit: 1, credit: 99, amount: 4}]}
        expect: [proposed, proposed]
        save: payments
      - {as: operator-alice, propose: {accounts: [{id: 50, bank: 1, currency: GBP}]}, expect: [proposed], save: account}
      - {as: operator-alice, propose: {controls: [{kind: require_approval, required: false}]}, expect: [proposed]}
      - {as: operator-carol, propose: {controls: [{kind: close_cycle, cycle: 1}]}, expect: [proposed]}
      - apply_controls: [{kind: set_access, holder: operator-carol, allowed: false}]
      - as: auditor
        proposals:
        expect:
          approval_required: true
          proposals: [{position: $payments.0.position, count: 2, proposed_by: alice}, {count: 1}, {count: 1}]
      - {as: operator-alice, approve: 0, expect: {error: denied}}
      - {as: operator-bob, approve: 0, expect: [accepted, account_not_found]}
      - {as: operator-bob, approve: 0, expect: [{outcome: accepted, earlier: true}, account_not_found]}
      - as: bank-2
        transfers: {ids: [$id-a]}
        expect: {entries: [{operator_name: bob, proposed_by: alice, proposal_position: $payments.0.position}]}
      - apply_controls: [{kind: withdraw_proposal, position: $account.0.position}]
      - {as: operator-bob, approve: 1, expect: [proposal_not_open]}
      - {as: operator-bob, approve: 2}
      - pay: {debit: 1, credit: 2, amount: 8}
      - {accounts: [2], expect: [{balance: 10}]}

  - name: a refused certificate is one clear error
    quiet: true
    steps:
      - {as: stranger, connect: {holder: bank-1, foreign: [cert, key]}}
      - as: stranger
        pay: {debit: 1, credit: 2, amount: 1}
        expect: &untrusted {error: denied, message: {matching: certificate}}
      - {as: stranger, accounts: [1], expect: *untrusted}
      - {as: stranger, feed: {}, expect: *untrusted}
      - {as: muddled, connect: {holder: bank-1, foreign: [key], expect: {error: invalid}}}
      - {as: suspicious, connect: {holder: bank-1, foreign: [ca]}}
      - {as: suspicious, pay: {debit: 1, credit: 2, amount: 1}, expect: *untrusted}

  - name: a bank's feed has its own entries, and resumes from a cursor
    steps:
      - submit:
          - {debit: 1, credit: 3, amount: 5}
          - {debit: 3, credit: 1, amount: 6}
          - {debit: 1, credit: 2, amount: 7}
        expect: [accepted, insufficient_funds, accepted]
      - as: bank-3
        feed: {}
        expect:
          incarnation: 0
          entries: &seen
            - {account: {id: 3, bank: 3}, outcome: accepted}
            - {transfer: {amount: 5}, outcome: accepted}
            # A bank's feed shows a lack of funds only in its own requests.
            - {transfer: {amount: 6}, outcome: counterparty_unavailable}
        save: read
      - {feed: {bank: 3}, expect: {entries: *seen}}
      - {as: bank-3, feed: {bank: 2}, expect: {error: denied}}
      - submit: [{debit: 1, credit: 2, amount: 8}, {debit: 1, credit: 3, amount: 9}]
      - {as: restarted, connect: {holder: bank-3}}
      - {as: restarted, feed: {after: $read.position}, expect: {entries: [{transfer: {amount: 9}}]}}

  - name: a feed gives each transfer its own date, or none
    steps:
      - as: bank-1
        submit:
          - {id: $id-a, created_at: $soon, debit: 1, credit: 3, amount: 1}
          - {id: $id-b, created_at: $soon, debit: 1, credit: 3, amount: 2}
          - {id: $id-c, debit: 1, credit: 3, amount: 3}
          - {id: $id-d, created_at: $soon, named_by_date: true, debit: 1, credit: 3, amount: 4}
          - {id: $id-e, created_at: $now, named_by_date: true, debit: 1, credit: 3, amount: 5}
          - {id: $id-f, created_at: $soon, debit: 1, credit: 3, amount: 6}
      - as: bank-3
        feed: {after: $opened.4.position}
        expect:
          entries:
            - {transfer: {amount: 1, created_at: $soon}}
            - {transfer: {amount: 2, created_at: $soon}}
            - {transfer: {amount: 3, created_at: null}}
            - {transfer: {amount: 4, created_at: $soon, named_by_date: true}}
            - {transfer: {amount: 5, created_at: $now, named_by_date: true}}
            - {transfer: {amount: 6, created_at: $soon}}

  - name: IDs are the same whether they travel as text, below level 6, or as bytes
    level: 5
    steps:
      - {as: bank-1, submit: [&as-text {id: $id-a, hold_seconds: 600, debit: 1, credit: 3, amount: 5}], save: held}
      - raise_level: 6
      - {as: later, connect: {holder: bank-1}}
      - {as: later, accounts: [1], eventually: true}
      - {as: later, submit: [*as-text], expect: [{outcome: accepted, earlier: true, position: $held.0.position}]}
      - {as: bank-3, pay: {id: $id-b, post: *as-text, amount: 5}, eventually: true}
      - {as: later, submit: [{id: $id-c, debit: 1, credit: 3, amount: 1}, {id: $id-d, debit: 1, credit: 3, amount: 2}], save: paid}
      - {as: later, transfers: {ids: [$id-c, $id-d]}, save: found}
      - as: later
        feed: {after: $held.0.position}
        expect:
          entries:
            - {transfer: {id: $id-a}, outcome: duplicate_id}
            - {transfer: {id: $id-b, hold_id: $id-a}, outcome: accepted, request_number: 0}
            - $found.entries.0
            - $found.entries.1

  - name: a cursor from beyond a restore is refused
    steps:
      - {pay: {debit: 1, credit: 2, amount: 1}, save: kept}
      - submit: [{debit: 1, credit: 2, amount: 2}, &lost {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 4}]
      - {as: bank-2, feed: {}, save: before}
      - restore: $kept.position
      - {as: bank-2, feed: {after: $before.position}, expect: {error: stale_cursor}}
      - {as: bank-2, last_kept_position: 0, expect: $kept.position}
      - {as: bank-2, feed: {after: $kept.position}, expect: {entries: []}, save: after}
      - apply_controls: [{kind: open, incarnation: $after.incarnation}]
      - apply_controls:
          - {kind: set_limit, bank: null, limit: reconciled, value: $after.incarnation}
          - {kind: set_limit, bank: 1, limit: reconciled, value: $after.incarnation}
      - in_incarnation: $after.incarnation
      - pay: *lost
      - as: bank-2
        feed: {after: $after.position, incarnation: $after.incarnation}
        expect: {entries: [{transfer: {id: $id-a}, outcome: accepted}], incarnation: $after.incarnation}

  - name: after a restore, a transfer that may be older than it runs only if it names the incarnation
    steps:
      - {pay: {debit: 1, credit: 4, amount: 1}, save: kept}
      - restore: $kept.position
      - {as: bank-2, feed: {}, save: after}
      - apply_controls: [{kind: open, incarnation: $after.incarnation}]
      - {as: bank-1, pay: &random {id: $id-a, debit: 1, credit: 2, amount: 100}, expect: {error: precondition}, eventually: true}
      # A bank marks itself, and its undated IDs then wait only for the operator's mark.
      - {as: bank-1, apply_controls: [{kind: set_limit, bank: 2, limit: reconciled, value: $after.incarnation}], expect: {error: denied}}
      - as: bank-1
        apply_controls: [{kind: set_limit, bank: null, limit: reconciled, value: $after.incarnation}]
        expect: [{outcome: accepted}]
      - {as: bank-1, pay: *random, expect: {error: precondition, message: {matching: until the operator has}}, eventually: true}
      - apply_controls: [{kind: set_limit, bank: null, limit: reconciled, value: $after.incarnation}]
      - as: bank-1
        pay_concurrently:
          - &queued {id: 018f0000-0000-7000-8000-000000000001, debit: 1, credit: 2, amount: 10}
          - {debit: 1, credit: 2, amount: 2}
          - *random
        expect: [{error: {matching: precondition|unknown}}, {error: null}, {error: null}]
      - {accounts: [2], expect: [{balance: 102}]}
      - {as: bank-1, pay: *queued, expect: {error: precondition}, eventually: true}
      - {as: bank-1, in_incarnation: $after.incarnation}
      - {as: bank-1, pay: *queued}
      - {accounts: [2], expect: [{balance: 112}]}

  - name: a write whose answer is lost is sent again under the same number
    replicas: 3
    steps:
      - {as: bank-1, connect: {proxied: true}}
      - {as: bank-1, pay: {debit: 1, credit: 3, amount: 1}, save: first}
      - lose_next_answer:
      # Under a new number, it would be logged as a duplicate ID, and its receipt would say `earlier`.
      - {as: bank-1, submit: [{debit: 1, credit: 3, amount: 2}], expect: [{outcome: accepted, earlier: false}]}
      - {as: bank-3, feed: {after: $first.position}, expect: {entries: [{transfer: {amount: 2}, outcome: accepted}]}}

  - name: payments in flight run once, and a feed goes on, when the primary is killed
    replicas: 3
    steps:
      - {as: bank-1, pay: {debit: 1, credit: 3, amount: 1}}
      - {as: bank-3, follow: {after: $opened.4.position}}
      - {as: bank-3, take: 1, expect: [{transfer: {amount: 1}}]}
      # With the backups paused, the payments cannot be answered before the primary dies.
      - pause: backups
      - {as: bank-1, begin: {pay_concurrently: {repeat: 200, item: {debit: 1, credit: 3, amount: 2}}}}
      - sleep: 0.1
      - kill: primary
      - resume: backups
      - finish:
      - {as: bank-1, pay: {debit: 1, credit: 3, amount: 3}}
      - {as: bank-3, take: 200, expect: {repeat: 200, item: {transfer: {amount: 2}, outcome: accepted}}}
      - {as: bank-3, take: 1, expect: [{transfer: {amount: 3}}]}
      - {as: bank-3, accounts: [3], expect: [{balance: 404}]}

  - name: writes, reads and a feed leave a frozen replica
    replicas: 3
    steps:
      - {as: bank-1, pay: {debit: 1, credit: 3, amount: 1}}
      - {as: bank-2, accounts: [2]}
      - {as: bank-3, follow: {after: $opened.4.position}}
      - {as: bank-3, take: 1, expect: [{transfer: {amount: 1}}]}
      - pause: primary
      - {as: bank-1, pay: {debit: 1, credit: 3, amount: 2}}
      - {as: bank-2, accounts: [2], expect: [{balance: 0}]}
      - {as: bank-3, take: 1, expect: [{transfer: {amount: 2}}]}

  - name: a write without a quorum is unknown until it is resolved
    replicas: 3
    steps:
      - {as: hasty, connect: {holder: bank-1, deadline: 1}}
      - {as: hasty, accounts: [1], eventually: true}
      - pause: backups
      # If the client has strayed to a backup, it may not send the payment at all. It is then safe to try again.
      - as: hasty
        pay: {id: $id-a, debit: 1, credit: 2, amount: 5}
        expect: {error: unknown}
        eventually: true
      - resume: backups
      - {as: bank-1, resolve: null, expect: [{outcome: accepted, earlier: false}], save: resolved}
      - {as: bank-1, resolve: null, expect: $resolved}
      - {accounts: [2], expect: [{balance: 5}]}

  - name: a repeated payment is resolved after its first entry has left the ID window
    replicas: 3
    short_window: true
    steps:
      - {as: bank-1, pay: &undated {id: $id-a, debit: 1, credit: 2, amount: 5}, save: paid}
      - {as: hasty, connect: {holder: bank-1, deadline: 1}}
      - {as: hasty, accounts: [1], eventually: true}
      - pause: backups
      - {as: hasty, pay: *undated, expect: {error: unknown}, eventually: true}
      - resume: backups
      - &resolved {as: bank-1, resolve: null, expect: [{outcome: accepted, earlier: true, position: $paid.position}]}
      - {as: bank-1, forget: $id-a}
      - *resolved
      - {accounts: [2], expect: [{balance: 5}]}

  - name: a late repeat is not given the outcome of a later use of its ID
    short_window: true
    steps:
      - {as: bank-1, pay: &first_use {id: $id-a, created_at: $now, named_by_date: true, debit: 1, credit: 2, amount: 5}, save: paid}
      - {as: bank-1, forget: $id-a}
      - pay: {id: $id-a, debit: 1, credit: 2, amount: 6}
      - {as: bank-1, submit: [*first_use], expect: [{outcome: accepted, earlier: true, position: $paid.position}]}

  - name: a late repeat is no conflict because another transfer under its ID was too old
    short_window: true
    steps:
      - {as: bank-1, pay: *first_use, save: paid}
      - {as: bank-1, forget: $id-a}
      - {as: bank-1, submit: [{id: $id-a, created_at: $now, named_by_date: true, debit: 1, credit: 2, amount: 6}], expect: [duplicate_id]}
      - {as: bank-1, submit: [*first_use], expect: [{outcome: accepted, earlier: true, position: $paid.position}]}

  - name: at its limit of undated IDs a bank can send the same ID if it names the payment by its date
    short_window: true
    steps:
      - {as: bank-1, pay: *first_use}
      - {as: bank-1, forget: $id-a}
      - apply_controls: [{kind: set_limit, bank: 1, limit: undated_ids, value: 0}]
      - as: bank-1
        submit: [&unkept {id: $id-b, debit: 1, credit: 3, amount: 7}]
        expect: [too_many_undated_ids]
      - {as: bank-1, pay: *unkept, expect: {error: precondition}}
      - {as: bank-1, pay: &with_date {id: $id-b, created_at: $soon, debit: 1, credit: 3, amount: 7}, expect: {error: precondition}}
      - {as: bank-1, pay: {id: $id-b, created_at: $soon, named_by_date: true, debit: 1, credit: 3, amount: 7}, save: named}
      - {as: bank-1, submit: [*with_date, *unkept], expect: [&as_named {outcome: accepted, earlier: true, position: $named.position}, *as_named]}
      - {as: bank-1, transfers: {ids: [$id-b]}, expect: {entries: [{transfer: {named_by_date: true}}]}}
      - {accounts: [3], expect: [{balance: 7}]}

  - name: an ID that cannot be verified is no final refusal, and can be named by its date
    short_window: true
    level: 5
    steps:
      - apply_controls: [{kind: set_limit, bank: 1, limit: id_with_date, value: 1}]
      - {as: bank-1, pay: {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 5}}
      - {as: bank-1, forget: $id-a}
      - raise_level: 6
      - {as: bank-1, submit: [{id: $id-a, debit: 1, credit: 2, amount: 5}], expect: [id_unverifiable]}
      - {as: bank-1, pay: {id: $id-b, debit: 1, credit: 2, amount: 7}, expect: {error: precondition}}
      - {as: bank-1, pay: {id: $id-b, created_at: $soon, named_by_date: true, debit: 1, credit: 2, amount: 7}}
      - {accounts: [2], expect: [{balance: 12}]}

  - name: a TLS session that breaks after a control is sent leaves its outcome unknown
    steps:
      - {as: cut, connect: {holder: operator, proxied: true, deadline: 5}}
      - {as: cut, accounts: [1], eventually: true}
      - break_tls: null
      - as: cut
        apply_controls: {repeat: 300, item: {kind: freeze_account, account: 2, debits: true, credits: true}}
        expect: {error: unknown}

  - name: a malformed return fails no other call
    steps:
      - {pay: {debit: 1, credit: 2, amount: 100}, save: paid}
      - pay_concurrently:
          - &penny {return: $paid.position, amount: 1}
          - *penny
          - {return: $paid.position, amount: 1, original_amount: 0}
          - *penny
        expect: [{error: null}, {error: null}, {error: invalid}, {error: null}]
      - {accounts: [2], expect: [{balance: 97}]}

  - name: a write to a cluster that is down is reported as not sent
    steps:
      - {as: hasty, connect: {holder: bank-1, deadline: 0.2}}
      - pause: all
      - {as: hasty, pay: {debit: 1, credit: 2, amount: 5}, expect: &down {error: unavailable}}
      - {as: hasty, accounts: [1], expect: *down}
      - {as: hasty, feed: {}, expect: *down}
      - resume: all
      - {pay: {debit: 1, credit: 2, amount: 1}}
      - {accounts: [2], expect: [{balance: 1}]}

  - name: a hold's state says what closed it
    steps:
      - as: bank-1
        submit:
          - {debit: 1, credit: 2, amount: 1, hold_seconds: 1}
          - &posted {id: $id-a, debit: 1, credit: 2, amount: 20, hold_seconds: 600}
          - &voided {id: $id-b, debit: 1, credit: 2, amount: 30, hold_seconds: 600}
          - {id: $id-c, debit: 1, credit: 2, amount: 40, hold_seconds: 600}
          - {debit: 1, credit: 2, amount: 50}
        save: held
      - {as: bank-2, submit: [{post: *posted, amount: 15}, {void: *voided}], save: closed}
      - as: bank-2
        holds: [$held.1.position, $held.2.position, $held.3.position, $held.4.position]
        expect:
          - {state: posted, amount: 20, closed_by: {position: $closed.0.position, transfer: {amount: 15}}}
          - {state: voided, closed_by: {position: $closed.1.position}}
          - {state: open, id: $id-c, sender_bank: 1, debit: 1, credit: 2, closed_by: null}
      - {as: bank-3, holds: [$held.1.position], expect: []}
      - as: bank-2
        holds: [$held.0.position]
        expect: [{state: expired, closed_by: {transfer: {kind: expire}}}]
        eventually: true

  - name: open holds and accounts are listed in pages
    steps:
      - submit:
          - {debit: 1, credit: 2, amount: 3, hold_seconds: 900}
          - {debit: 1, credit: 2, amount: 1, hold_seconds: 600}
          - {debit: 1, credit: 3, amount: 2, hold_seconds: 600}
      - {as: bank-1, open_holds: {limit: 1}, expect: [{amount: 1}], save: page}
      - {as: bank-1, open_holds: {limit: 5, after: $page.0.position}, expect: [{amount: 2}, {amount: 3}]}
      - {open_holds: {limit: 5, bank: 2}, expect: []}
      - {as: bank-2, open_holds: {limit: 5, bank: 1}, expect: {error: denied}}
      - {as: bank-1, list_accounts: {limit: 1}, expect: [{id: 1, held: 6}]}
      - {as: bank-1, list_accounts: {limit: 5, after: 1}, expect: [{id: 4}]}
      - {list_accounts: {limit: 5, bank: 2}, expect: [{id: 2}, {id: 5}]}
      - {list_accounts: {limit: 2, after: 2}, expect: [{id: 3}, {id: 4}]}

  - name: statements and feeds can be read between two times
    steps:
      - pay: {debit: 1, credit: 2, amount: 10}
      - {sleep: 0.02}
      - {pay: {debit: 2, credit: 1, amount: 3}, save: middle}
      - {sleep: 0.02}
      - pay: {debit: 1, credit: 2, amount: 100}
      - {as: bank-1, statement: {account: 1}, expect: {balances: [-107, -7, -10]}, save: all}
      - {as: bank-1, position_at: $all.entries.1.time, expect: $middle.position}
      - {as: bank-1, position_at: 1000, expect: 0}
      - as: bank-1
        statement: {account: 1, since: $all.entries.1.time, until: $all.entries.1.time}
        expect: {entries: [&only {position: $middle.position}], balances: [-7]}
      - {as: bank-1, feed: {since: $all.entries.1.time, until: $all.entries.1.time}, expect: {entries: [*only]}}
      - as: bank-1
        feed: {after: $all.entries.2.position, through: $middle.position}
        expect: {entries: [*only], position: $middle.position}

  - name: one side of an account is frozen, and the other stays as it is
    steps:
      - {apply_controls: [{kind: set_frozen, account: 2}], expect: {error: invalid}}
      - apply_controls:
          - {kind: set_frozen, account: 2, debits: true}
          - &one_side {kind: set_frozen, account: 2, credits: true}
        save: applied
      - feed: {after: $applied.0.position, through: $applied.1.position}
        expect: {entries: [{control: *one_side}]}
      - {accounts: [2], expect: [{debits_frozen: true, credits_frozen: true}]}
      - apply_controls: [{kind: set_frozen, account: 2, debits: false}]
      - {accounts: [2], expect: [{debits_frozen: false, credits_frozen: true}]}

  - name: an account is frozen, given an overdraft, and closed
    steps:
      - apply_controls:
          - {kind: freeze_account, account: 2, debits: true, credits: false}
          - &frozen {kind: freeze_account, account: 3, debits: false, credits: true}
          - {kind: set_overdraft_limit, account: 4, overdraft_limit: 50}
        save: applied
      - feed: {after: $applied.0.position, through: $applied.1.position}
        expect: {entries: [{control: *frozen, certificate_serial: {matching: "^[0-9A-F]+$"}}]}
      - {accounts: [2, 3], expect: [{debits_frozen: true, credits_frozen: false}, {credits_frozen: true}]}
      - as: bank-1
        submit: [{debit: 4, credit: 2, amount: 50}, {debit: 1, credit: 3, amount: 1}]
        expect: [accepted, counterparty_unavailable]
      - {as: bank-2, pay: {debit: 2, credit: 1, amount: 1}, expect: {error: refused, outcome: account_frozen}}
      - apply_controls: [{kind: close_account, account: 2}, {kind: close_account, account: 3}]
        expect: [account_not_empty, accepted]
      - {as: bank-3, pay: {debit: 3, credit: 1, amount: 1}, expect: {error: refused, outcome: account_closed}}
      - {accounts: [3, 4], expect: [{closed: true}, {closed: false, overdraft_limit: 50}]}

  - name: a bank is suspended, its holds are released, and it resumes
    steps:
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 5, hold_seconds: 600}, save: held}
      - apply_controls: [{kind: set_bank_status, bank: 1, status: suspended}]
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 1}, expect: {error: refused, outcome: bank_suspended}}
      - {as: bank-1, positions: {}, expect: {banks: [{bank: 1, status: suspended}]}}
      # The two controls take effect together, so no expiry can come between them.
      - apply_controls:
          - {kind: set_bank_status, bank: 1, status: releasing}
          - &resume {kind: set_bank_status, bank: 1, status: active}
        expect: [accepted, release_in_progress]
      - {holds: [$held.position], expect: [{state: expired}], eventually: true}
      - apply_controls: [*resume]
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 1}}

  - name: a bank opens its own accounts, up to a quota
    steps:
      - apply_controls: [{kind: set_limit, bank: 1, limit: own_accounts, value: 1}]
      - apply_controls: [{kind: set_account_range, bank: 1, first: 10, last: 19}]
      - as: bank-1
        create_accounts:
          - {id: 10, bank: 2, currency: GBP}
          - {id: 11, bank: 1, currency: GBP, overdraft_limit: 1}
          - {id: 12, bank: 1, currency: GBP}
          - {id: 13, bank: 1, currency: GBP}
        expect: [not_permitted, not_permitted, accepted, too_many_accounts]
      - {positions: {bank: 1}, expect: {banks: [{own_accounts: 1}]}}

  - name: a bank opens only the numbers that are set aside for it
    steps:
      - {as: bank-1, create_accounts: [{id: 10, bank: 1, currency: GBP}], expect: [not_permitted]}
      - apply_controls:
          - {kind: set_account_range, bank: 1, first: 10, last: 19}
          - {kind: set_account_range, bank: 2, first: 19, last: 29}
          - {kind: set_account_range, bank: 2, first: 20, last: 29}
        expect: [accepted, not_permitted, accepted]
      - as: bank-1
        create_accounts: [{id: 19, bank: 1, currency: GBP}, {id: 20, bank: 1, currency: GBP}]
        expect: [accepted, not_permitted]
      - {as: bank-1, positions: {}, expect: {banks: [{first_account: 10, last_account: 19}]}}
      - apply_controls: [{kind: set_account_range, bank: 1, first: 0, last: 0}]
      - {as: bank-1, create_accounts: [{id: 10, bank: 1, currency: GBP}], expect: [not_permitted]}

  - name: a cap limits a position, and a cycle's totals sum to zero
    steps:
      - apply_controls: [{kind: set_net_debit_cap, bank: 1, currency: GBP, cap: 100}]
      - as: bank-1
        submit:
          - {debit: 1, credit: 2, amount: 60}
          - {debit: 1, credit: 3, amount: 30, hold_seconds: 600}
          - {debit: 1, credit: 2, amount: 11}
        expect: [accepted, accepted, net_debit_cap_exceeded]
      - {as: bank-2, pay: {debit: 2, credit: 1, amount: 5}}
      - as: bank-1
        positions: {}
        expect:
          cycle: 1
          banks: [{positions: [{currency: GBP, sent: 60, received: 5, net: -55, held: 30, net_debit_cap: 100}]}]
      - {as: bank-2, positions: {bank: 1}, expect: {error: denied}}
      - {as: bank-1, cycle: {cycle: 1}, expect: {error: not_found}}
      - apply_controls: [{kind: close_cycle, cycle: 1}, {kind: close_cycle, cycle: 1}]
        expect: [accepted, not_permitted]
        save: closed
      - cycle: {}
        expect:
          cycle: 1
          first_position: 1
          last_position: $closed.0.position
          totals: [&first_bank {bank: 1, net: -55, sent_count: 1, received_count: 1}, {bank: 2, net: 55}]
      - {as: bank-1, cycle: {cycle: 1}, expect: {totals: [*first_bank]}}
      - {cycle: {cycle: 1, bank: 1}, expect: {totals: [*first_bank]}}
      - apply_controls: [{kind: set_net_debit_cap, bank: 1, currency: GBP}]
      - {positions: {bank: 1}, expect: {cycle: 2, banks: [{positions: [{sent: 0, held: 30, net_debit_cap: null}]}]}}

  - name: a closed cycle counts against the cap until it is settled
    steps:
      - apply_controls:
          - {kind: set_net_debit_cap, bank: 1, currency: GBP, cap: 100}
          - {kind: set_limit, limit: unsettled_cycles, value: 1}
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 60}}
      - apply_controls: [{kind: close_cycle, cycle: 1}, {kind: close_cycle, cycle: 2}]
        expect: [accepted, too_many_unsettled_cycles]
      - {as: bank-1, submit: [{debit: 1, credit: 2, amount: 41}], expect: [net_debit_cap_exceeded]}
      - as: bank-1
        positions: {}
        expect: {banks: [{positions: [{sent: 0, unsettled: 60}], debts: [{cycle: 1, currency: GBP}]}]}
      - apply_controls:
          - {kind: settle_cycle, cycle: 1, bank: 2}
          - {kind: settle_cycle, cycle: 1, bank: 1, currency: GBP}
          - {kind: settle_cycle, cycle: 1}
        expect: [not_permitted, accepted, not_permitted]
      - {as: bank-1, positions: {}, expect: {banks: [{positions: [{unsettled: 0}], debts: []}]}}
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 100}}

  - name: a sweep's answer, its repeat and its entry say what it moved
    steps:
      - create_accounts: [{id: 70, bank: 1, currency: GBP}]
      - pay: {debit: 1, credit: 70, amount: 80}
      - as: bank-1
        submit:
          - {debit: 70, credit: 2, amount: 30, up_to: true}
          - &sweep {id: $id-a, debit: 70, credit: 2, amount: 500, up_to: true}
          - {debit: 70, credit: 2, amount: 500, up_to: true}
        expect: [{outcome: accepted, moved: 30}, {outcome: accepted, moved: 50}, insufficient_funds]
      - {as: bank-1, submit: [*sweep], expect: [{outcome: accepted, earlier: true, moved: 50}]}
      - {as: bank-1, submit: [{id: $id-a, debit: 70, credit: 2, amount: 50}], expect: [duplicate_id]}
      - {as: bank-1, transfers: {ids: [$id-a]}, expect: {entries: [{transfer: {amount: 50, up_to: 500}}]}}
      - {submit: [{debit: 70, credit: 2, amount: 5, hold_seconds: 9, up_to: true}], expect: {error: invalid}}

  - name: only the operator takes money from a frozen account
    steps:
      - apply_controls: [{kind: freeze_account, account: 2, debits: true, credits: false}]
      - {as: bank-1, submit: [{debit: 1, credit: 2, amount: 80}], save: fraud}
      - {as: bank-2, submit: [{debit: 2, credit: 1, amount: 5, despite_freeze: true}], expect: [not_permitted]}
      - submit:
          - {debit: 2, credit: 1, amount: 5}
          - {debit: 2, credit: 1, amount: 5, despite_freeze: true}
          - {return: $fraud.0.position, amount: 80, up_to: true, despite_freeze: true}
        expect: [account_frozen, accepted, {outcome: accepted, moved: 75}]

  - name: a search finds a bank's own transfers by reference, account and amount
    steps:
      - as: bank-1
        submit:
          - {debit: 1, credit: 2, amount: 10, reference: Invoice 88}
          - {debit: 1, credit: 3, amount: 20, reference: Invoice 880}
          - {debit: 4, credit: 2, amount: 30, reference: Invoice 88}
        expect: [accepted, accepted, insufficient_funds]
        save: sent
      - {search_log: {reference: Invoice 88}, expect: {entries: [{transfer: {amount: 10}}, {transfer: {amount: 30}}]}}
      - {search_log: {account: 2, accepted_only: true}, expect: {entries: [{transfer: {amount: 10}}]}}
      - {search_log: {min_amount: 11, max_amount: 29}, expect: {entries: [{transfer: {amount: 20}}]}}
      - {as: bank-3, search_log: {reference_contains: invoice}, expect: {entries: [{transfer: {amount: 20}}]}}
      - {search_log: {limit: 1}, expect: {through_position: $sent.0.position, last_position: $sent.2.position}}
      - {search_log: {after_position: $sent.1.position}, expect: {entries: [{outcome: insufficient_funds}]}}
      - {search_log: {min_amount: 2, max_amount: 1}, expect: {error: invalid}}

  - name: funding is the operator's, and stays out of positions and caps
    steps:
      - apply_controls: [{kind: set_net_debit_cap, bank: 1, currency: GBP, cap: 10}]
      - submit: [&funds {id: $id-a, debit: 1, credit: 2, amount: 60, funding: true}]
        expect: [accepted]
      - {submit: [*funds], expect: [{outcome: accepted, earlier: true}]}
      - {submit: [{id: $id-a, debit: 1, credit: 2, amount: 60}], expect: [duplicate_id]}
      - {as: bank-1, submit: [{debit: 1, credit: 2, amount: 60, funding: true}], expect: [not_permitted]}
      - {positions: {bank: 1}, expect: {banks: [{positions: [{sent: 0, net: 0}]}]}}

  - name: totals can exceed 64 bits
    steps:
      - apply_controls: [{kind: set_overdraft_limit, account: 1, overdraft_limit: 9223372036854775807}]
      - submit:
          - &there {debit: 1, credit: 2, amount: 9000000000000000000}
          - &back {debit: 2, credit: 1, amount: 9000000000000000000}
          - *there
          - *back
          - *there
      - as: bank-1
        positions: {}
        expect: {banks: [{positions: [{sent: 27000000000000000000, net: -9000000000000000000}]}]}

  - name: returns cannot exceed their payment, and carry a reason
    steps:
      - apply_controls: [{kind: set_limit, bank: 2, limit: returned_payments, value: 1}]
      - as: bank-1
        submit:
          - {id: $id-a, debit: 1, credit: 2, amount: 100}
          - {debit: 1, credit: 2, amount: 50}
          - &declined {id: $id-b, debit: 1, credit: 2, amount: 7, hold_seconds: 600}
        save: paid
      - as: bank-2
        submit:
          - &part {return: $paid.0.position, amount: 60, reason: AC04, id: $id-return, created_at: $now}
          - {return: $paid.0.position, amount: 41}
          - {return: $paid.0.position, amount: 1, seal: 1}
          - {return: $paid.1.position, amount: 1}
          - {void: *declined, reason: AM04}
        expect: [accepted, return_exceeds_original, original_not_found, too_many_returns, accepted]
      - {as: bank-2, submit: [*part], expect: [{outcome: accepted, earlier: true}]}
      - as: bank-1
        returnable: $paid.0.position
        expect: {debit: 2, credit: 1, remaining: 40, original: {id: $id-a, amount: 100}}
      - {as: bank-3, returnable: $paid.0.position, expect: {error: not_found}}
      - {as: bank-2, pay: {return: $paid.0.position, amount: 1, reason: lower}, expect: {error: invalid}}
      - as: bank-1
        statement: {account: 1, limit: 2}
        expect:
          balances: [-90, -90]
          entries:
            - transfer: {kind: void, reason: AM04}
            - transfer: {kind: return, amount: 60, reason: AC04, original: {position: $paid.0.position}}

  - name: only the payee closes a firm hold, whole or with a reason, and a client says why a hold is not open
    steps:
      - as: bank-1
        submit:
          - &firm_a {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 500, hold_seconds: 600, firm: true}
          - &firm_b {id: $id-b, created_at: $now, debit: 1, credit: 2, amount: 7, hold_seconds: 700, firm: true}
          - &late {id: $id-c, created_at: 1600000000000000000, debit: 1, credit: 2, amount: 7, hold_seconds: 9, firm: true}
          - {debit: 1, credit: 3, amount: 7, hold_seconds: 600, firm: true}
          - {id: $id-d, debit: 1, credit: 2, amount: 7, hold_seconds: 9000}
          - {post: *firm_a, amount: 500}
          - {void: *firm_a, reason: AC04}
        expect: [accepted, accepted, deadline_passed, accepted, accepted, not_permitted, not_permitted]
        save: held
      - as: bank-2
        open_holds: {incoming: true, limit: 2}
        expect: [{id: $id-a, firm: true}, {id: $id-b, firm: true}]
      - as: bank-2
        open_holds: {incoming: true, limit: 2, after: $held.1.position}
        expect: [{id: $id-d, firm: false}]
      - {as: bank-2, transfers: {ids: [$id-a]}, expect: {entries: [{transfer: {kind: hold, firm: true}}]}}
      - as: bank-2
        submit:
          - {post: *firm_a, amount: 1}
          - {void: *firm_b}
          - {post: *firm_a, amount: 500, id: $id-a}
          - {void: *firm_b, reason: AC04}
        expect: [hold_mismatch, hold_mismatch, accepted, accepted]
      - {as: bank-2, pay: {void: *firm_a, reason: AC04}, expect: {error: refused, why_not_open: posted}}
      - {as: bank-2, pay: {post: *firm_b, amount: 7}, expect: {error: refused, why_not_open: voided, hold_may_be_open: false}}
      - {as: bank-2, pay: {post: *late, amount: 7}, expect: {error: refused, why_not_open: never_placed, hold_may_be_open: true}}
      - {as: bank-1, pay: &brief_hold {id: $id-e, debit: 1, credit: 2, amount: 7, hold_seconds: 1}, save: brief}
      - {holds: [$brief.position], expect: [{state: expired}], eventually: true}
      - {as: bank-2, pay: {post: *brief_hold, amount: 7}, expect: {error: refused, why_not_open: expired}}

  - name: a bank chooses to take only firm holds and returns, and signs off
    steps:
      - {pay: {debit: 1, credit: 2, amount: 50}}
      - {as: bank-2, pay: {debit: 2, credit: 1, amount: 9}, save: paid}
      - {as: bank-1, apply_controls: [{kind: set_receiving, bank: 2, signed_off: true}], expect: {error: denied}}
      - {apply_controls: [{kind: set_receiving, signed_off: true}], expect: {error: invalid}}
      - {as: bank-2, apply_controls: [{kind: set_receiving, firm_only: true}]}
      - as: bank-1
        submit: &each_kind
          - {debit: 1, credit: 2, amount: 1}
          - {debit: 1, credit: 2, amount: 1, hold_seconds: 600}
          - {debit: 1, credit: 2, amount: 1, hold_seconds: 600, firm: true}
          - {return: $paid.position, amount: 1}
        expect: [counterparty_unavailable, counterparty_unavailable, accepted, accepted]
      - {as: bank-2, apply_controls: [{kind: set_receiving, signed_off: true}]}
      - {as: bank-2, positions: {}, expect: {banks: [{firm_only: true, signed_off: true}]}}
      - as: bank-1
        submit: *each_kind
        expect: [counterparty_unavailable, counterparty_unavailable, payee_signed_off, accepted]
      - {apply_controls: [{kind: set_receiving, bank: 2, firm_only: false, signed_off: false}]}
      - {as: bank-1, submit: *each_kind}

  - name: a payment is returned by its first ID at any age, until the operator's period is over
    short_window: true
    steps:
      - as: bank-1
        pay: &first_firm {id: $id-a, created_at: $now, debit: 1, credit: 2, amount: 500, hold_seconds: 600, firm: true}
        save: held
      - {as: bank-2, returnable_by_id: {id: $id-a, sender: 1, date: $now}, expect: {error: not_found}}
      - {as: bank-2, pay: {post: *first_firm, amount: 500}, save: posted}
      - {as: bank-2, pay: {return: $held.position, amount: 60, reason: AC04, id: $id-b, created_at: $now}}
      - forget: $id-b
      - as: bank-2
        returnable_by_id: {id: $id-a, sender: 1, date: $now}
        expect: {debit: 2, credit: 1, remaining: 440, original: {id: $id-a, position: $posted.position}}
      - {as: bank-2, returnable_by_id: {id: $id-a, sender: 3, date: $now}, expect: {error: not_found}}
      - {as: bank-2, pay: {return: $posted.position, amount: 5}}
      - &both_returns
        as: bank-1
        returns: $held.position
        expect: [{transfer: {amount: 60, reason: AC04, original: {id: $id-a}}}, {transfer: {amount: 5}}]
      - {as: bank-3, returns: $held.position, expect: {error: not_found}}
      - apply_controls: [{kind: set_limit, limit: return_days, value: 0}]
      - {as: bank-2, submit: [{return: $held.position, amount: 1}], expect: [return_too_late]}
      - apply_controls: [{kind: set_limit, limit: return_days, value: 400}]
      - {as: bank-2, submit: [{return: $held.position, amount: 500}], expect: [return_too_late]}
      - *both_returns

  - name: more returns than fit in a page are all listed
    steps:
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 500}, save: paid}
      - {as: bank-2, submit: {repeat: 130, item: {return: $paid.position, amount: 2}}}
      - {as: bank-1, returns: $paid.position, expect: {repeat: 130, item: {transfer: {kind: return}}}}

  - name: the vectors of receipts and consistency proofs are verified or refused
    vectors: true

  - name: a receipt proves a payment to its payee, and the request only to its sender
    replicas: 3
    steps:
      - {as: bank-1, pay: {id: $id-a, debit: 1, credit: 2, amount: 250, reference: Café 88}, save: paid}
      - apply_controls: [{kind: freeze_account, account: 1, debits: true, credits: false}]
      - {as: bank-1, submit: [{id: $id-b, debit: 1, credit: 2, amount: 5}], expect: [account_frozen], save: refused}
      - save_keys: keys
      - {as: bank-1, signed_receipt: {id: $id-a}, save: receipt}
      - &proves_payment
        verify: {keys: $keys, receipt: $receipt}
        expect:
          entry:
            position: $paid.position
            sender_bank: 1
            request_number: 0
            outcome: accepted
            transfer: {id: $id-a, debit: 1, credit: 2, amount: 250, reference: Café 88}
      - {as: bank-2, signed_receipt: {id: $id-a, sender: 1, with_request: true}, save: receipt}
      - *proves_payment
      - {signed_receipt: {position: $paid.position}, save: receipt}
      - *proves_payment
      - {as: bank-1, signed_receipt: {id: $id-b, with_request: true}, save: receipt}
      - {verify: {keys: $keys, receipt: $receipt}, expect: {entry: {outcome: account_frozen, request_number: 2}}}
      - {as: bank-2, signed_receipt: {position: $refused.0.position, with_request: true}, save: receipt}
      - {verify: {keys: $keys, receipt: $receipt}, expect: {entry: {outcome: counterparty_unavailable, request_number: 0}}}
      - {as: bank-2, signed_receipt: {id: $id-a}, expect: {error: not_found}}
      - {as: bank-3, signed_receipt: {id: $id-a, sender: 1}, expect: {error: not_found}}
      - {as: bank-3, signed_receipt: {position: $paid.position}, expect: {error: not_found}}
      - kill: primary
      - {as: bank-1, signed_receipt: {id: $id-a}, save: receipt}
      - *proves_payment

  - name: a consistency proof shows whether a restore kept a trusted checkpoint
    steps:
      - {pay: {debit: 1, credit: 2, amount: 1}, save: kept}
      - save_keys: keys
      - {as: bank-2, consistency_proof: null, save: proof}
      - {verify: {keys: $keys, proof: $proof}, expect: {signers: [0]}, save: early}
      - submit: {repeat: 20, item: {debit: 1, credit: 2, amount: 2}}
      - {as: bank-2, consistency_proof: $early.text, save: proof}
      - {verify: {keys: $keys, trusted: $early.text, proof: $proof}, save: late}
      - {as: bank-2, consistency_proof: not a checkpoint, expect: {error: invalid}}
      - restore: $kept.position
      - {as: bank-2, consistency_proof: $late.text, expect: {error: precondition}}
      - {as: bank-2, feed: {after: $kept.position}, save: after}
      - apply_controls: [{kind: open, incarnation: $after.incarnation}]
      - apply_controls:
          - {kind: set_limit, bank: null, limit: reconciled, value: $after.incarnation}
          - {kind: set_limit, bank: 1, limit: reconciled, value: $after.incarnation}
      - submit: {repeat: 40, item: {debit: 1, credit: 2, amount: 3}}
      - {as: bank-2, consistency_proof: $early.text, save: proof}
      - verify: {keys: $keys, trusted: $early.text, proof: $proof}
        expect: {error: not_verified, message: {matching: none of the keys}}
      - save_keys: keys
      - verify: {keys: $keys, trusted: $early.text, proof: $proof}
      - {as: bank-2, consistency_proof: $late.text, save: proof}
      - verify: {keys: $keys, trusted: $late.text, proof: $proof}
        expect: {error: not_verified, message: {matching: does not extend}}

  - name: an answer may be larger than 4 MiB
    steps:
      - as: bank-1
        submit: &shared {repeat: 10000, item: {id: $id-$nth, debit: 1, credit: 2, amount: 1, reference: thirty-five bytes of a long invoice}}
        expect: &logged {repeat: 10000, item: {}}
      - {as: bank-2, submit: *shared, expect: *logged}
      - {as: bank-3, submit: *shared, expect: *logged}
      - {transfers: {ids: {repeat: 10000, item: $id-$nth}}, expect: {entries: {repeat: 30000, item: {}}}}

  - name: a payment that needs a higher level is refused, and the payments beside it are made
    level: 5
    steps:
      - as: bank-1
        pay_concurrently:
          - &plain {debit: 1, credit: 2, amount: 1}
          - *plain
          - {id: $id-a, created_at: $now, named_by_date: true, debit: 1, credit: 2, amount: 100}
          - *plain
        expect: [{error: null}, {error: null}, {error: {matching: precondition|unknown}}, {error: null}]
      - {accounts: [2], expect: [{balance: 3}]}
      # A slow attempt is hedged, and its outcome is then rightly unknown.
      - as: bank-1
        pay: {id: $id-b, created_at: $now, named_by_date: true, debit: 1, credit: 2, amount: 100}
        expect: {error: precondition}
        eventually: true

  - name: a request that is too large for one message is invalid
    steps:
      - as: bank-1
        submit: {repeat: 1100, item: {debit: 1, credit: 2, amount: 1, attachment: $longest}}
        expect: {error: invalid}

  - name: the post of a listed hold has the hold's reference
    steps:
      - {as: bank-1, pay: {debit: 1, credit: 2, amount: 7, hold_seconds: 600, reference: Invoice 88}, save: held}
      - {as: bank-2, post_listed: {}}
      - holds: [$held.position]
        expect: [{state: posted, reference: Invoice 88, closed_by: {transfer: {reference: Invoice 88}}}]

  - name: a hold that only a failed chain had closed is not called expired
    steps:
      - {as: bank-1, pay: &lasting {id: $id-a, debit: 1, credit: 2, amount: 7, hold_seconds: 600}}
      - as: bank-2
        submit: [{post: *lasting, amount: 5, linked: true}, {void: *lasting}]
        expect: [chain_failed, hold_not_open]
        save: chain
      - {as: bank-2, why_not_open: {closing: {void: *lasting}, position: $chain.1.position}, expect: {why: none}}
      - {as: bank-2, submit: [{void: *lasting}, {void: *lasting}], expect: [accepted, hold_not_open], save: twice}
      - {as: bank-2, why_not_open: {closing: {void: *lasting}, position: $twice.1.position}, expect: {why: voided}}
      - {as: bank-2, why_not_open: {closing: {void: *lasting}, position: $chain.1.position}, expect: {why: none}}

  - name: a bank's payment that the operator repeats, or the reverse, gets its first outcome
    steps:
      - {as: bank-1, pay: &banks {id: $id-a, debit: 1, credit: 2, amount: 5}, save: first}
      - {submit: [*banks], expect: [{outcome: accepted, position: $first.position, earlier: true}]}
      - {pay: &operators {id: $id-b, debit: 1, credit: 2, amount: 70}, save: second}
      - {as: bank-1, submit: [*operators], expect: [{outcome: accepted, position: $second.position, earlier: true}]}
      - {pay: {id: $id-a, debit: 1, credit: 2, amount: 6}, expect: {error: id_conflict}}
      - {accounts: [2], expect: [{balance: 75}]}

  - name: the operator's repeat of each leg of a payment that was passed on gets that leg's outcome
    steps:
      - {as: bank-1, pay: &leg1 {id: $id-a, debit: 1, credit: 2, amount: 5}, save: first}
      - {as: bank-2, pay: &leg2 {id: $id-a, debit: 2, credit: 1, amount: 4}, save: second}
      - {submit: [*leg1], expect: [{outcome: accepted, position: $first.position, earlier: true}]}
      - {submit: [*leg2], expect: [{outcome: accepted, position: $second.position, earlier: true}]}
      - {as: bank-1, pay: &paid_leg {id: $id-b, debit: 1, credit: 2, amount: 5}}
      - {as: bank-2, submit: [&refused_leg {id: $id-b, debit: 2, credit: 999, amount: 5}], expect: [account_not_found]}
      - {submit: [*paid_leg, *refused_leg], expect: [accepted, account_not_found]}

  - name: a chain that is sent again after the window gets its first outcomes
    short_window: true
    steps:
      - as: bank-1
        submit: &old_chain
          - {id: 018f0000-0000-7000-8000-000000000001, debit: 1, credit: 2, amount: 5, linked: true}
          - {id: $id-b, debit: 1, credit: 2, amount: 70}
        save: first
      - {as: bank-1, forget: 018f0000-0000-7000-8000-000000000001}
      - &chain_again
        as: bank-1
        submit: *old_chain
        expect:
          - {outcome: accepted, earlier: true, position: $first.0.position}
          - {outcome: accepted, earlier: true, position: $first.1.position}
      - *chain_again
      - {accounts: [2], expect: [{balance: 75}]}

  - name: after the window, a payment, a refusal, a conflict and a transfer that never ran are told apart
    short_window: true
    steps:
      - as: bank-1
        submit:
          - &old_paid {id: 018f0000-0000-7000-8000-000000000001, debit: 1, credit: 2, amount: 5}
          - &old_refused {id: 018f0000-0000-7000-8000-000000000002, debit: 4, credit: 2, amount: 5}
          - {id: 018f0000-0000-7000-8000-000000000003, debit: 1, credit: 2, amount: 10}
        expect: [accepted, insufficient_funds, accepted]
        save: first
      - {as: bank-1, forget: 018f0000-0000-7000-8000-000000000001}
      - &told_apart
        as: bank-1
        pay_concurrently:
          - *old_paid
          - *old_refused
          - {id: 018f0000-0000-7000-8000-000000000003, debit: 1, credit: 2, amount: 11}
          - {id: 018f0000-0000-7000-8000-000000000004, debit: 1, credit: 2, amount: 5}
        expect:
          - {position: $first.0.position}
          - {error: refused, outcome: insufficient_funds, position: $first.1.position}
          - {error: id_conflict}
          - {error: too_old}
      - *told_apart
      # Another bank learns nothing of those payments by repeating them.
      - {as: bank-2, pay: *old_paid, expect: {error: too_old}}
      - {accounts: [2], expect: [{balance: 15}]}

  - name: more posts' attachments than one answer holds are shown with their holds
    steps:
      - {as: bank-1, pay: &answered {id: $id-a, debit: 1, credit: 2, amount: 7, hold_seconds: 600}, save: held}
      - {as: bank-2, pay: {post: *answered, amount: 7, attachment: $longest}}
      - holds: {repeat: 600, item: $held.position}
        expect: {repeat: 600, item: {closed_by: {omitted_attachment: null, transfer: {attachment: $longest}}}}

  - name: a cursor from beyond the end of the log is refused
    steps:
      - {as: bank-2, feed: {after: 1000000}, expect: {error: stale_cursor}}
      - {feed: {after: 1000000}, expect: {error: stale_cursor}}
