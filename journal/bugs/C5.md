# C5: after the ID window, `import`'s advice pays the whole file again

**Status:** fixed

**How it showed.** A line was corrected a day later, and got `TOO_OLD` with the advice to check its date. With the current date,
the 100 other lines were paid again. After that advice was mended, a file that was given a later date was still paid again. After a
search for the import's marker and eight lines was added, one old line among many new ones was, if the file had no marker. And `--new` skipped even that search.

**Cause.** The archive was not searched for a line that is dated inside the window.

**Fix.** `import` searches all history for every dated line that it does not find paid in the window, and stops before it sends anything if one has
run under an earlier date, or if the search fails. Nothing less is proof: a line with its own ID may have run in any file, and an earlier release leaves no marker.

That search is too slow for a large ledger, so `--new` lets the user say that no line has been sent before. It is checked for up to 10 s, newest history first, by a
search for eight evenly spaced lines and for the *marker*, a refused transfer whose ID is made from `--name`, and which every run logs before its lines. If any is
found, every line is searched for after all. If the check does not finish, a warning says how far back it got. A false `--new` that this check misses still pays twice,
as a later date does in every client.

**Test.** `one_old_line_of_a_file_with_no_marker_is_not_paid_again_under_a_new_date`, `a_file_that_has_left_the_window_is_not_paid_again_under_a_new_date`,
`one_old_line_among_many_new_ones_is_not_paid_again_under_a_new_date`, `a_file_that_left_no_marker_is_not_paid_again_under_a_new_date`,
`without_the_archive_an_old_name_stops_and_a_new_name_is_paid`, `a_refusal_in_the_window_does_not_hide_a_payment_before_it`,
`an_import_that_is_corrected_after_the_window_is_not_paid_again_under_a_new_date`

**Cost.** One more entry in the log for each named import. Once the window has moved, a dated file costs a look-up for each line in each archived epoch: 10,000 lines took
about 18 s, against 1 s, with a few small epochs in a local store. At the planned load a day has 18 epochs, so at an estimated four round trips of 20 ms each, a line costs 1.4 s for each day
of history. A large ledger's daily files therefore need `--new`, as does any dated file while the archive is down, and then wait up to 10 s. By that estimate the check reaches back
a week for the marker and a day for the lines. A run with a later `--created-at` than the first is refused.

**Review.** Its author ran it against a replica of the level 2 release, with a file that that release had imported.
A reviewer ran it on 4.2 million archived entries, where 2,000 new lines took 5 s. An old line was found in a later request's lines too, and both planted bugs are caught. A false `--new` with no name
paid one old line among 53 new ones again, with no warning. The README now says so. Stopping when the check cannot finish would make every dated file wait for the archive.
