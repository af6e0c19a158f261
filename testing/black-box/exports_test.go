package main

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"blackbox/api"
)

func TestOnlyATrueExportPasses(t *testing.T) {
	const id = "7f1c9d1e-5b0a-4c57-9a63-2f8e4d6b1a90"
	const payment = "1,3,1970-01-01T00:00:01Z,pay,accepted," + id + ",0,1,2,5,5,\n"
	const closing = "1,4,1970-01-01T00:00:01Z,control,accepted,,0,0,0,0,0,\n"
	const entries = "cycle,position,time,kind,outcome,id,sender_bank,debit_account,credit_account,amount,moved,hold_id\n" +
		"1,1,1970-01-01T00:00:01Z,account,accepted,,0,0,0,0,0,\n1,2,1970-01-01T00:00:01Z,account,accepted,,0,0,0,0,0,\n" + payment + closing
	files := map[string]string{
		"log/entries-1.csv":    entries,
		"cycle-1/entries.csv":  entries,
		"cycle-1/balances.csv": "account,bank,currency,opening_balance,balance\n1,1,XTS,0,-5\n2,2,XTS,0,5\n",
		"cycle-1/totals.csv":   "bank,currency,sent,received,net,sent_count,received_count\n1,XTS,5,0,-5,1,0\n2,XTS,0,5,5,0,1\n",
	}
	log := []*api.Entry{
		{Operation: &api.Entry_Account{Account: &api.Account{Id: 1, Bank: 1, Currency: "XTS", OverdraftLimit: 5}}},
		{Operation: &api.Entry_Account{Account: &api.Account{Id: 2, Bank: 2, Currency: "XTS"}}},
		{Operation: &api.Entry_Transfer{Transfer: &api.Transfer{Id: id, DebitAccount: 1, CreditAccount: 2, Amount: 5}}},
		{Operation: &api.Entry_Control{Control: &api.Control{Kind: &api.Control_CloseCycle{CloseCycle: &api.CloseCycle{Cycle: 1}}}}},
	}
	for i, entry := range log {
		entry.Position, entry.Time, entry.Outcome, entry.ClientId, entry.RequestNumber = uint64(i+1), 1e9, accepted, newID(), 1
	}
	for _, change := range []struct{ file, from, to string }{
		{},
		{"log/entries-1.csv", payment, ""},
		{"log/entries-1.csv", payment, payment + payment},
		{"log/entries-1.csv", closing, ""},
		{"log/entries-1.csv", closing, closing + closing},
		{"log/entries-1.csv", ",5,5,", ",5,0,"},
		{"cycle-1/entries.csv", closing, ""},
		{"cycle-1/entries.csv", closing, closing + payment},
		{"cycle-1/balances.csv", "0,-5", "0,-4"},
		{"cycle-1/balances.csv", "2,2,XTS,0,5\n", ""},
		{"cycle-1/totals.csv", "-5,1,0", "-5,2,0"},
	} {
		directory := t.TempDir()
		for name, text := range files {
			if name == change.file {
				text = strings.Replace(text, change.from, change.to, 1)
			}
			path := filepath.Join(directory, name)
			must(0, os.MkdirAll(filepath.Dir(path), 0o700))
			must(0, os.WriteFile(path, []byte(text), 0o600))
		}
		history, verdict := NewHistory(nil), NewVerdict()
		history.observations = []observation{{at: 2e9, position: uint64(len(log))}}
		checkLog(history, func(yield func([]*api.Entry, error) bool) { yield(log, nil) }, new(Signed), Given{exports: directory}, verdict)
		if verdict.broken[Exports] > 0 != (change.file != "") || verdict.broken[Rules] > 0 {
			t.Errorf("%+v gives %v", change, verdict.examples)
		}
	}
}
