# A review of standbys and replacing members

A model that did not write the code made this review, at 0f14b97f. It read the rules and the code, and then acted as an operator who makes ordinary mistakes.
**It formed two clusters, and had a staging copy stop all six real voters.** With right disks and no restore, it lost no payment and got no stale read.
This page gives the findings before any fix.

## What broke

Tests marked *real* ran processes with TLS, and with an archive unless the row says otherwise. The rest ran in the simulator. Each copy had its own addresses,
and on real processes its own CA and archive.

| | Steps | Result | Cause |
|---|---|---|---|
| F1, real | A move of four members is rehearsed on a copy. The four new machines get real certificates, keep their disks, and are started before `member add` | All six real voters exit, and four say that their disks are no longer needed. An archive halts the copy. With none it serves: a balance of 100 reads 7 | The four form a view, and a caught-up peer's roster is believed with no check of its lineage |
| F8, real | 4 and 5 are replaced while down. 0 and 1 fail. With no archive, the lost site runs `restore --salvage 4 5 --gone 0,1` | Two clusters take payments, although the operator's word was true | The retired disks stand for stopped seats. With a shared archive the restore is refused |
| F2, real | One replica hears a copy's disk for 4 s in a cold start. That disk is then wiped | All six keep the copy's addresses. `member add` succeeds, but its address is ignored | A provisional claim's addresses are kept and passed on if their revision is higher |
| F5 | Two disks are full during one `member add`. Their replicas restart, and two others fail | Reads stop. They go on without the change, or without the restart | A full disk never stores the roster, so it never catches up |
| F3, real | One voter is down during three forced replacements. Later only it and the three successors are up | Four right disks do not serve, and the status says to reconnect them | It has no address for them, and takes addresses only from members that have echoed it |
| F7 | A standby's machine has a copy's disk on which it holds a seat | It never stops itself, and later holds up a cold start of six right disks. The status names it | Their places differ, so their logs are never compared |
| F6 | The power fails in a replacement. A leaver campaigns before it hears that it is retired | It never catches up as a standby, and says that no view has formed | It has promised a later view, and a standby's refusal is dropped |
| F9, real | `recover` is given two retired disks, four empty ones and the archive | The retired members vote again, and the plan does not say so. Nothing is lost | The roster comes from superblocks, and not from the kept log |
| F4, real | A founder is removed while down. The others restart with the new `--peers`, and it returns | It runs on, although the manual says that it exits | No member has its address any more |
| F10, both | A copy from level 3 is upgraded and replaces members. One of its disks starts on a real standby's machine | The running cluster uses its roster for a moment, and reports a sound replica as forked. On real processes a view change followed, and payments went on | The roster names no cold start, and environments are not weighed |

| | Test |
|---|---|
| F1 | `standbys_that_were_not_wiped_after_a_rehearsal_unseat_nobody` |
| F2 | `a_copys_addresses_leave_with_its_disk` |
| F3 | `a_voter_that_was_down_finds_the_successors` |
| F4 | `a_removed_founder_exits_whenever_it_returns` |
| F5 | `reads_go_on_beside_full_disks_that_missed_a_change_and_restart` |
| F6 | `a_lost_site_that_campaigned_before_it_heard_catches_up_as_standbys` |
| F7 | `a_copys_disk_on_a_standby_stops_itself`, `a_copys_disk_on_a_standby_holds_up_no_cold_start_of_six_right_disks` |
| F8 | `a_restore_from_the_lost_sites_disks_makes_no_second_cluster` |
| F9 | `a_recovery_seats_no_member_that_its_log_has_retired` |
| F10 | `a_disk_of_a_copy_from_before_the_upgrade_stops_no_running_cluster` |

## What held

| Promise | Attempt |
|---|---|
| A retired member never votes | A paused primary and its neighbour were replaced, and woke beside two wiped disks, or a wiped and an old one. That side answered no write or read |
| No acknowledged payment is lost | A power cut at 40 moments of a double replacement, with the leavers and successors starting first |
| A standby's reads are linearizable | Six standbys woke beside a deposed primary, with near and with distant sites. None answered |
| A standby counts for nothing and slows no commit | Six with clocks two hours fast, and slow or stalled disks, beside four voters. 200 commits took less than a tenth longer |
| A standby supplies repairs | It had an entry's only intact copy in a cold start |
| Any four serve | A voter that missed three replacements was the fourth of a cold start, given the addresses. Reads went on after a cold start of full successors |
| A copy does not disturb a running cluster | One copy's disk on a standby, with a failover, or a voter that had lost its lineage. A voter with such a disk was replaced |
| The same, real | A running copy with the real CA dialed the real standby while that served and was seated. F1's four did no harm if they had the plain `--peers` and started after `member add` |
| Answers stay right under load, real | 3,000 transfers a second for 50 s, with feeds and reads on two standbys. Two paused members were replaced, two more killed and one wiped, all ten killed 0.3 s into a `member replace`, and both standbys seated. `mendlog bench` checked 150,241 answers, the balances and four feeds: none failed or was wrong |

## The simulator's checks

Runs without spares are as strict after 7400883c, 1b5c224d and c8b6754b as before. Each new set of voters is then every replica, the set of standbys is empty, and the random draws are the same.

One implicit check has gone. The end of a run used to panic if a replica was down, and now skips it. Every replica has just been started there, and an added assertion
held on 80 fresh seeds, so it would cost nothing to keep. The check of `DivergedPeer` also takes a place for a machine's number, which is wrong only after a replacement.

The simulator has no addresses and runs one cluster at a time, so its seeds could not have found F1 to F4 or F8.

## Not tried

- The goals at 150,000 transfers a second, and clusters of four or five seats.
- `receipt add-keys` was only read. A list keeps retired keys with no last position, so four retired machines' keys should still be able to sign a new receipt. The manual says to erase a retired disk, but its key is kept elsewhere.
