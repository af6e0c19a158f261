// The check of `mendlog export`. The files that it wrote during the faults are compared with the log, row by row.

package main

import (
	"bufio"
	"encoding/csv"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"blackbox/api"
)

// A Row is the columns of an exported entry that are compared.
type Row struct {
	cycle, position, time, sender, debit, credit, amount, moved uint64
	kind, id, hold                                              string
	outcome                                                     api.Outcome
}

// Exported has the rows that the replay has yet to reach.
type Exported struct {
	followed, ofCycle <-chan Row // ofCycle is nil if the open cycle was not exported
	cycle             uint64
	opening           []int64 // each account's balance when that cycle began
	lastFollowed      uint64
}

// readTable calls each for every row of a CSV file, with a function that gives a column by its name.
func readTable(path string, each func(column func(string) string)) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	defer file.Close()
	reader, places := csv.NewReader(bufio.NewReaderSize(file, 1<<20)), map[string]int{}
	reader.ReuseRecord = true
	cells, err := reader.Read()
	for place, name := range cells {
		places[name] = place
	}
	column := func(name string) string { return cells[places[name]] }
	for err == nil {
		if cells, err = reader.Read(); err == io.EOF {
			return nil
		} else if err == nil {
			each(column)
		}
	}
	return err
}

// readRows sends the entries of some files, in order. A file that cannot be read gives a row that matches no entry.
func readRows(paths ...string) <-chan Row {
	rows := make(chan Row, 10_000)
	go func() {
		defer close(rows)
		for _, path := range paths {
			err := readTable(path, func(column func(string) string) {
				number := func(name string) uint64 { return must(strconv.ParseUint(column(name), 10, 64)) }
				rows <- Row{
					cycle: number("cycle"), position: number("position"), time: uint64(must(time.Parse(time.RFC3339Nano, column("time"))).UnixNano()),
					sender: number("sender_bank"), debit: number("debit_account"), credit: number("credit_account"), amount: number("amount"),
					moved: number("moved"), kind: column("kind"), id: column("id"), hold: column("hold_id"), outcome: exportedOutcomes[column("outcome")],
				}
			})
			if err != nil {
				rows <- Row{kind: fmt.Sprint(path, ": ", err)}
			}
		}
	}()
	return rows
}

var exportedOutcomes = func() map[string]api.Outcome {
	outcomes := map[string]api.Outcome{}
	for name, number := range api.Outcome_value {
		outcomes[strings.ToLower(strings.TrimPrefix(name, "OUTCOME_"))] = api.Outcome(number)
	}
	return outcomes
}()

var exportedKinds = map[api.TransferKind]string{
	api.TransferKind_TRANSFER_KIND_IMMEDIATE: "pay", api.TransferKind_TRANSFER_KIND_HOLD: "hold", api.TransferKind_TRANSFER_KIND_POST: "post",
	api.TransferKind_TRANSFER_KIND_VOID: "void", api.TransferKind_TRANSFER_KIND_EXPIRE: "expire", api.TransferKind_TRANSFER_KIND_RETURN: "return", noteKind: "note",
}

func rowOf(entry *api.Entry, cycle uint64) Row {
	t := entry.TransferOrNote()
	row := Row{
		cycle: cycle, position: entry.Position, time: entry.Time, sender: uint64(entry.SenderBank), outcome: entry.Outcome, kind: exportedKinds[t.GetKind()],
		debit: t.GetDebitAccount(), credit: t.GetCreditAccount(), amount: t.GetAmount(), id: t.GetId(), hold: t.GetHoldId(),
	}
	switch {
	case entry.Operation == nil:
		row.kind = "placeholder"
	case entry.GetAccount() != nil:
		row.kind = "account"
	case entry.GetControl() != nil:
		row.kind = "control"
	case t.Funding:
		row.kind = "fund"
	}
	if t != nil && entry.Outcome == accepted && movesMoney(t) {
		row.moved = t.Amount
	}
	return row
}

func (r *Replay) cycleFile(name string) string {
	return filepath.Join(r.exports, fmt.Sprint("cycle-", r.exported.cycle), name)
}

// checkExported compares the entries of a request, which the model has just run, with their rows.
func (r *Replay) checkExported(entries []*api.Entry) {
	if r.exports == "" {
		return
	}
	e := &r.exported
	if e.followed == nil {
		e.followed = readRows(must(filepath.Glob(filepath.Join(r.exports, "log", "entries-*.csv")))...)
		r.beginExportedCycle()
	}
	for _, entry := range entries {
		want := rowOf(entry, e.cycle)
		if row, hasMore := <-e.followed; hasMore {
			if e.lastFollowed = entry.Position; row != want {
				r.Break(Exports, "the follower wrote %+v for %+v", row, want)
			}
		}
		if e.ofCycle != nil {
			if row := <-e.ofCycle; row != want {
				r.Break(Exports, "a cycle's export has %+v for %+v", row, want)
			}
		}
		if entry.GetControl().GetCloseCycle() != nil && entry.Outcome == accepted {
			if e.ofCycle != nil {
				r.checkExportedClose()
			}
			r.beginExportedCycle()
		}
	}
}

func (r *Replay) beginExportedCycle() {
	e := &r.exported
	e.cycle, e.ofCycle, e.opening = e.cycle+1, nil, nil
	if _, err := os.Stat(r.cycleFile("")); err == nil {
		e.ofCycle = readRows(r.cycleFile("entries.csv"))
		for _, account := range r.model.opened {
			e.opening = append(e.opening, account.Balance)
		}
	}
}

// checkExportedClose compares the balances and totals of the cycle that has just closed with the model.
func (r *Replay) checkExportedClose() {
	e := &r.exported
	r.Count(cyclesCompared, 1)
	if row, hasMore := <-e.ofCycle; hasMore {
		r.Break(Exports, "cycle %d goes on after its close, with %+v", e.cycle, row)
	}
	balances, totals := map[string]bool{}, map[string]bool{}
	opening := append(e.opening, make([]int64, len(r.model.opened)-len(e.opening))...)
	for nth, account := range r.model.opened {
		balances[fmt.Sprintln(account.terms.Id, account.terms.Bank, account.terms.Currency, opening[nth], account.Balance)] = true
	}
	for _, t := range r.model.scheme.cycles[e.cycle-1].Totals {
		totals[fmt.Sprintln(t.Bank, t.Currency, t.Sent, t.Received, t.Net, t.SentCount, t.ReceivedCount)] = true
	}
	r.checkTable("balances.csv", balances, "account", "bank", "currency", "opening_balance", "balance")
	r.checkTable("totals.csv", totals, "bank", "currency", "sent", "received", "net", "sent_count", "received_count")
}

// checkTable checks that some columns of a table have exactly the wanted lines, in any order.
func (r *Replay) checkTable(name string, wanted map[string]bool, columns ...string) {
	err := readTable(r.cycleFile(name), func(column func(string) string) {
		var cells []any
		for _, name := range columns {
			cells = append(cells, column(name))
		}
		line := fmt.Sprintln(cells...)
		if !wanted[line] {
			r.Break(Exports, "%s has the wrong or repeated row %v", r.cycleFile(name), cells)
		}
		delete(wanted, line)
	})
	if err != nil || len(wanted) > 0 {
		r.Break(Exports, "%s lacks %d rows, with the error %v", r.cycleFile(name), len(wanted), err)
	}
}

const cyclesCompared = "exports: cycles compared"

// checkExportsEnd checks that the follower got as far as the load did and no further than the log, and that every
// exported cycle was compared.
func (r *Replay) checkExportsEnd() {
	if r.exported.followed == nil {
		return
	}
	r.Count("exports: the follower's rows compared", int(r.exported.lastFollowed))
	if row, hasMore := <-r.exported.followed; hasMore && row.position != r.position+1 {
		r.Break(Exports, "the follower wrote %+v after position %d", row, r.position)
	}
	loadEnd := r.End()
	for _, call := range r.calls {
		if call.Closing {
			loadEnd = min(loadEnd, r.ShownBefore(call.Sent))
		}
	}
	if r.exported.lastFollowed < loadEnd {
		r.Break(Exports, "the follower stops at %d, and the load at %d", r.exported.lastFollowed, loadEnd)
	}
	if cycles := len(must(filepath.Glob(filepath.Join(r.exports, "cycle-*")))); cycles == 0 || cycles != r.figures[cyclesCompared] {
		r.Break(Exports, "%d cycles were exported, and the log closes %d of them", cycles, r.figures[cyclesCompared])
	}
}
