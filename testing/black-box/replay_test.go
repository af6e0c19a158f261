package main

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"blackbox/api"
)

// The operator's hold is voided, and a bank places another under the same ID and accounts, which expires. The first
// hold's deadline must not excuse a second expiry.
func TestAHoldWhoseNameWasUsedBeforeCannotExpireTwice(t *testing.T) {
	var log []*api.Entry
	add := func(second uint64, sender uint32, entry *api.Entry) {
		entry.Position, entry.Time, entry.SenderBank, entry.Outcome = uint64(len(log)+1), second*uint64(time.Second), sender, accepted
		if !isExpiry(entry) {
			entry.ClientId, entry.RequestNumber = newID(), 1
		}
		log = append(log, entry)
	}
	transfer := func(t *api.Transfer) *api.Entry {
		t.DebitAccount, t.CreditAccount, t.Amount = 1, 2, 5
		return &api.Entry{Operation: &api.Entry_Transfer{Transfer: t}}
	}
	broken := func() map[Guarantee]int {
		history, verdict := NewHistory(nil), NewVerdict()
		history.observations = []observation{{at: int64(time.Minute), position: uint64(len(log))}}
		checkLog(history, func(yield func([]*api.Entry, error) bool) { yield(log, nil) }, new(Signed), Given{}, verdict)
		return verdict.broken
	}
	for account := range uint64(2) {
		add(1, operator, &api.Entry{Operation: &api.Entry_Account{Account: &api.Account{Id: account + 1, Bank: 1, Currency: "XTS", OverdraftLimit: 10}}})
	}
	id := newID()
	add(2, operator, transfer(&api.Transfer{Id: id, Kind: api.TransferKind_TRANSFER_KIND_HOLD, TimeoutSeconds: 1}))
	add(2, operator, transfer(&api.Transfer{Id: newID(), Kind: api.TransferKind_TRANSFER_KIND_VOID, HoldId: id}))
	add(3, 1, transfer(&api.Transfer{Id: id, Kind: api.TransferKind_TRANSFER_KIND_HOLD, TimeoutSeconds: 1}))
	add(5, operator, transfer(&api.Transfer{Kind: api.TransferKind_TRANSFER_KIND_EXPIRE, HoldId: id}))
	if found := broken(); len(found) > 0 {
		t.Fatalf("a correct log breaks %v", found)
	}

	add(5, operator, transfer(&api.Transfer{Kind: api.TransferKind_TRANSFER_KIND_EXPIRE, HoldId: id}))
	log[len(log)-1].Outcome = api.Outcome_OUTCOME_HOLD_NOT_OPEN
	if broken()[Expiry] == 0 {
		t.Fatal("the second expiry was not noticed")
	}
}

// A payment to account 2 is refused, since that does not exist. Bank 2 then gets the account, and looks the payment up.
func TestABankIsNotShownATransferFromBeforeItsAccountWasOpened(t *testing.T) {
	open := func(id uint64) *api.Entry {
		return &api.Entry{Outcome: accepted, Operation: &api.Entry_Account{Account: &api.Account{Id: id, Bank: uint32(id), Currency: "XTS"}}}
	}
	payment := &api.Transfer{Id: newID(), DebitAccount: 1, CreditAccount: 2, Amount: 5}
	log := []*api.Entry{open(1), {Outcome: api.Outcome_OUTCOME_ACCOUNT_NOT_FOUND, Operation: &api.Entry_Transfer{Transfer: payment}}, open(2)}
	for i, entry := range log {
		entry.Position, entry.Time, entry.ClientId, entry.RequestNumber = uint64(i+1), 1, newID(), 1
	}
	lookUp := &Call{
		Method: GetTransfers, Replica: 1, Caller: 2, Sent: 10, Done: 20,
		Request: encode(&api.GetTransfersRequest{Ids: []string{payment.Id}, SenderBank: proto.Uint32(operator)}),
		Reply:   encode(&api.GetTransfersResponse{Position: 3, Entries: []*api.Entry{shownTo(2, log[1])}}),
	}
	verdict := NewVerdict()
	checkLog(NewHistory([]*Call{lookUp}), func(yield func([]*api.Entry, error) bool) { yield(log, nil) }, new(Signed), Given{}, verdict)
	if verdict.broken[Ordered] != 1 {
		t.Errorf("the leak was not noticed: %v", verdict.examples)
	}
}

func TestDatesAreAllowedOnlyForSlowClocks(t *testing.T) {
	const now = 10 * time.Hour
	for _, it := range []struct {
		lag, ahead time.Duration
		level      uint32
		isRight    bool
	}{
		{time.Hour, 10 * time.Minute, 3, true},
		{time.Hour, 10 * time.Minute, 2, false},
		{time.Hour, 11 * time.Minute, 3, false},
		{0, 10 * time.Minute, 3, false},
		{0, 2 * time.Hour, 3, false},
	} {
		r := &Replay{History: &History{observations: []observation{{at: int64(now), position: 1}}}, Verdict: NewVerdict(), model: NewModel(1, it.level)}
		control := &api.Control{Kind: &api.Control_AllowDates{AllowDates: &api.AllowDates{Until: uint64(now + it.ahead)}}}
		r.checkAllowance(&api.Entry{Position: 1, Time: uint64(now - it.lag), Operation: &api.Entry_Control{Control: control}})
		if len(r.broken) == 0 != it.isRight {
			t.Errorf("%+v breaks %v", it, r.broken)
		}
	}
}

// Replica 0 is restarted at 50 with another release.
func TestOnlyTheOldReleasesOwnAnswersAreExcused(t *testing.T) {
	for _, it := range []struct {
		before, after         string
		connected, sent, done int64
		isExcused             bool
	}{
		{"previous", "current", 10, 20, 30, true},
		{"previous", "current", 10, 40, 60, true},
		{"previous", "current", 10, 40, 1e10, true},
		{"previous", "current", 55, 40, 60, false},
		{"previous", "current", 55, 60, 70, false},
		{"current", "previous", 10, 20, 30, false},
		{"current", "previous", 10, 40, 60, false},
		{"current", "previous", 55, 40, 60, true},
		{"current", "previous", 55, 60, 70, true},
		{"current", "current", 55, 40, 60, false},
	} {
		starts := Faults{{at: 1, kind: it.before}, {at: 15, kind: "previous", replica: 1}, {at: 50, kind: it.after}}
		r := &Replay{Given: Given{releases: starts}}
		if r.mayBePrevious(&Call{Connected: it.connected, Sent: it.sent, Done: it.done}) != it.isExcused {
			t.Errorf("%+v is judged wrongly", it)
		}
	}
}

// From level 5, a bank's look-up of its own IDs finds the operator's transfer from its account.
func TestABankSharesAnIDThatOnlyTheOperatorHasSent(t *testing.T) {
	for level, want := range map[uint32][]uint64{finalityLevel: nil, keptIDsLevel: {3}} {
		id := newID()
		log := []*api.Entry{
			{Operation: &api.Entry_Account{Account: &api.Account{Id: 1, Bank: 1, Currency: "XTS", OverdraftLimit: 9}}},
			{Operation: &api.Entry_Account{Account: &api.Account{Id: 2, Bank: 2, Currency: "XTS"}}},
			{Operation: &api.Entry_Transfer{Transfer: &api.Transfer{Id: id, DebitAccount: 1, CreditAccount: 2, Amount: 5}}},
		}
		r := &Replay{model: NewModel(3, level), History: &History{members: map[uint32]bool{1: true, 2: true}}}
		for i, entry := range log {
			entry.Position, entry.CertificateSerial = uint64(i+1), "01"
			r.model.Run(r.model.index.add(log[i : i+1]))
		}
		for bank, want := range map[uint32][]uint64{1: want, 2: nil} {
			if got := r.model.Owners(SentID{bank, idOf(id)}); !slices.Equal(got, want) {
				t.Errorf("at level %d, bank %d's ID belongs to %v", level, bank, got)
			}
		}
		if got := r.everyOwner(idOf(id)); !slices.Equal(got, []uint64{3}) {
			t.Errorf("at level %d, the ID's owners are %v", level, got)
		}
	}
}

func TestTheOperatorsLookUpFindsTheBanksTransferThatItRepeated(t *testing.T) {
	paid := &api.Entry_Transfer{Transfer: &api.Transfer{Id: newID(), DebitAccount: 1, CreditAccount: 2, Amount: 5}}
	log := []*api.Entry{
		{Position: 1, Operation: &api.Entry_Account{Account: &api.Account{Id: 1, Bank: 1, Currency: "XTS"}}},
		{Position: 2, Operation: paid, SenderBank: 1},
		{Position: 3, Operation: paid, CertificateSerial: "01"},
	}
	for level, want := range map[uint32]uint64{finalityLevel: 3, keptIDsLevel: 2} {
		r := &Replay{model: NewModel(3, level), History: new(History)}
		r.members = map[uint32]bool{1: true}
		for i := range log {
			r.model.Run(r.model.index.add(log[i : i+1]))
		}
		got, _, _ := r.lookUp(operator, &api.GetTransfersRequest{Ids: []string{paid.Transfer.Id}})
		if !slices.Equal(got, []uint64{want}) {
			t.Errorf("at level %d, it finds %v", level, got)
		}
	}
}
